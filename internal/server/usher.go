package server

import "sync"

// An usher wakes the writers that have answers to send, in order, and a few at a time. Each that has woken wakes the next.
//
// Go runs goroutines in the order in which they were woken. If a batch woke its thousands of writers at once, the workers
// for the next batch would wait behind them all. This way the writers have a few processors, and any others that are idle.
type usher struct {
	mu      sync.Mutex
	free    int // how many more may have been woken, and have yet to run
	waiting []sleeper
	first   int // of those; the ones before it have had their turns
}

func newUsher(cores int) *usher { return &usher{free: max(cores/3, 4)} }

// A sleeper is a writer's two ways to be woken. Only turn has no buffer.
type sleeper struct{ turn, wake chan struct{} }

// call has a writer woken soon.
func (u *usher) call(s sleeper) {
	u.mu.Lock()
	u.waiting = append(u.waiting, s)
	free := u.free > 0
	if free {
		u.free--
	}
	u.mu.Unlock()
	if free {
		u.passOn()
	}
}

// passOn gives a turn to the next writer that is asleep, which must call it in turn. One that is not may be stuck in a write.
func (u *usher) passOn() {
	for s := u.next(); s.turn != nil; s = u.next() {
		select {
		case s.turn <- struct{}{}:
			return
		default:
			signal(s.wake)
		}
	}
}

// next returns the writer that has waited longest. If there is none, the turn is free again.
func (u *usher) next() (s sleeper) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.first == len(u.waiting) {
		u.free++
		return s
	}
	s, u.waiting[u.first] = u.waiting[u.first], sleeper{}
	if u.first++; 2*u.first >= len(u.waiting) {
		rest := copy(u.waiting, u.waiting[u.first:])
		clear(u.waiting[rest:])
		u.waiting, u.first = u.waiting[:rest], 0
	}
	return s
}
