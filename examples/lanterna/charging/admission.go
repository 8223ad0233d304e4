package charging

import (
	"container/list"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Limits say when the gateway is too busy to take another request. New sessions and events are
// refused at half of either, so that running sessions can still report what they have used.
type Limits struct {
	// Pending counts the requests that wait for the cluster. Peers that have few of them
	// may overdraw it by an eighth, so that one peer cannot shut out the rest.
	Pending int
	Wait    time.Duration // of the peer's own request that has waited longest
}

// admission knows the requests that wait for the cluster, and decides whether another may join them.
type admission struct {
	limits Limits
	long   atomic.Int64 // how many of them are long

	mu     sync.Mutex
	peers  map[string]*list.List // of *place, oldest first. None is empty
	total  int
	closed bool
}

// A place is that of a request which waits.
type place struct {
	peer    string
	since   time.Time
	element *list.Element
	long    bool
	behind  int // how many others were waiting when it came
}

// enter returns a request's place, to be given to leave, or nil if it is refused.
func (a *admission) enter(peer string, kind Kind, now time.Time) *place {
	limits := a.limits
	if kind == Initial || kind == Event {
		limits = Limits{(limits.Pending + 1) / 2, limits.Wait / 2}
	}
	p := &place{peer: strings.ToLower(peer), since: now}
	a.mu.Lock()
	defer a.mu.Unlock()
	own := a.peers[p.peer]
	if own == nil {
		own = list.New()
	}
	if spare := limits.Pending / 8; own.Len() < spare {
		limits.Pending = a.limits.Pending + spare
	}
	if a.closed || a.total >= limits.Pending || own.Len() > 0 && now.Sub(own.Front().Value.(*place).since) >= limits.Wait {
		return nil
	}
	if a.peers == nil {
		a.peers = map[string]*list.List{}
	}
	a.peers[p.peer], p.element = own, own.PushBack(p)
	p.behind = a.total
	a.total++
	return p
}

// enterLong is enter for a long request. One takes up to eight times the memory of another, so few may wait.
func (a *admission) enterLong(peer string, kind Kind, now time.Time) *place {
	if a.long.Add(1) <= int64(1+a.limits.Pending/64) {
		if p := a.enter(peer, kind, now); p != nil {
			p.long = true
			return p
		}
	}
	a.long.Add(-1)
	return nil
}

// renew lets a request wait afresh, so that one which is sent again and again does not keep all others out.
func (a *admission) renew(p *place, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	p.since = now
	a.peers[p.peer].MoveToBack(p.element)
}

func (a *admission) leave(p *place) {
	if p.long {
		a.long.Add(-1)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.total--
	own := a.peers[p.peer]
	if own.Remove(p.element); own.Len() == 0 {
		delete(a.peers, p.peer)
	}
}

func (a *admission) pending() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.total
}

// close refuses all further requests.
func (a *admission) close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closed = true
}
