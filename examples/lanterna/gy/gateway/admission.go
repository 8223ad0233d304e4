package gateway

import (
	"container/list"
	"sync"
	"time"

	"example.com/rulebook/examples/lanterna/gy/credit"
)

// Limits say when the gateway is too busy to take another request. New sessions and events are
// refused at half of either, so that running sessions can still report what they have used.
type Limits struct {
	Pending int           // requests that wait for the cluster
	Wait    time.Duration // of the one that has waited longest
}

// admission knows the requests that wait for the cluster, and decides whether another may join them.
type admission struct {
	limits Limits

	mu       sync.Mutex
	arrivals list.List // of time.Time, oldest first
	closed   bool
}

// enter returns a request's place, to be given to leave, or nil if it is refused.
func (a *admission) enter(kind credit.Kind, now time.Time) *list.Element {
	limits := a.limits
	if kind == credit.Initial || kind == credit.Event {
		limits = Limits{(limits.Pending + 1) / 2, limits.Wait / 2}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	oldest := a.arrivals.Front()
	if a.closed || a.arrivals.Len() >= limits.Pending || oldest != nil && now.Sub(oldest.Value.(time.Time)) >= limits.Wait {
		return nil
	}
	return a.arrivals.PushBack(now)
}

// renew lets a request wait afresh, so that one which is sent again and again does not keep all others out.
func (a *admission) renew(place *list.Element, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	place.Value = now
	a.arrivals.MoveToBack(place)
}

func (a *admission) leave(place *list.Element) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.arrivals.Remove(place)
}

func (a *admission) pending() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.arrivals.Len()
}

// close refuses all further requests.
func (a *admission) close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closed = true
}
