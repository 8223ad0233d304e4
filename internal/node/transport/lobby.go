package transport

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/rulebook/internal/cluster"
)

const (
	// maxWaiting bounds the connections that have yet to prove themselves.
	maxWaiting = 256
	// votersShare is how many of them a voter's host may have before they count against it. It covers one voter's attempts within a handshakeLimit.
	votersShare = 16
)

// lobby holds the connections that are still shaking hands. When it is full, the oldest of the host that has most makes way.
// So one stranger cannot keep a distant peer out. Nor can many keep out a voter, since its host has a share of its own.
type lobby struct {
	mu         sync.Mutex
	waiting    []visitor
	voters     [cluster.MaxVoters + 1]netip.Addr // by number: where each last answered a call
	complained time.Time
}

type visitor struct {
	*conn
	host netip.Addr
}

func addressOf(c *conn) netip.Addr {
	from, _ := c.socket.RemoteAddr().(*net.TCPAddr)
	return from.AddrPort().Addr().Unmap()
}

// expect notes a voter's address, from a connection that this replica has made to it.
func (l *lobby) expect(voter int, c *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.voters[voter] = addressOf(c)
}

func (l *lobby) enter(c *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == maxWaiting {
		at := l.greediest()
		l.waiting[at].abandon()
		l.waiting = slices.Delete(l.waiting, at, at+1)
	}
	host := addressOf(c)
	if host.Is6() && !slices.Contains(l.voters[:], host) {
		host = netip.PrefixFrom(host, 64).Masked().Addr() // one machine has all of these
	}
	l.waiting = append(l.waiting, visitor{c, host})
}

// greediest returns the place of the oldest connection of the host that has most.
func (l *lobby) greediest() (at int) {
	held := make(map[netip.Addr]int, maxWaiting)
	for _, host := range l.voters {
		held[host] = -votersShare
	}
	for _, v := range l.waiting {
		held[v.host]++
	}
	for i, v := range l.waiting {
		if held[v.host] > held[l.waiting[at].host] {
			at = i
		}
	}
	return at
}

func (l *lobby) leave(c *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = slices.DeleteFunc(l.waiting, func(v visitor) bool { return v.conn == c })
}
