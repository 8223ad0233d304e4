package diameter

import (
	"net"
	"net/netip"
	"slices"
	"sync"
)

// mostStrangers bounds the connections that have yet to exchange capabilities. Each holds a file and a buffer.
const mostStrangers = 256

// lobby holds those connections. When it is full, the oldest of the address
// that has most makes way, so that idle strangers cannot keep a peer out.
type lobby struct {
	mu      sync.Mutex
	waiting []stranger // oldest first
}

type stranger struct {
	socket net.Conn
	from   netip.Addr
}

func (l *lobby) enter(socket net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting = append(l.waiting, stranger{socket, addressOf(socket.RemoteAddr())}); len(l.waiting) <= mostStrangers {
		return
	}
	counts, oldest := map[netip.Addr]int{}, len(l.waiting)-1
	for i, s := range slices.Backward(l.waiting) {
		if counts[s.from]++; counts[s.from] >= counts[l.waiting[oldest].from] {
			oldest = i
		}
	}
	go l.waiting[oldest].socket.Close() // which may wait, under TLS
	l.waiting = slices.Delete(l.waiting, oldest, oldest+1)
}

func (l *lobby) leave(socket net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = slices.DeleteFunc(l.waiting, func(s stranger) bool { return s.socket == socket })
}
