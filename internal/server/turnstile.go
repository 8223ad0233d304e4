package server

import (
	"runtime"
	"sync/atomic"
	"time"

	"example.com/rulebook/internal/size"
)

// A turnstile lets only a few handshakes compute at once, and everything else run in between.
// A flood whose connections are closed dials again, and no name can pay for a handshake until it is over.
// It is engaged only during such a flood, since it would slow down a crowd of sound clients that come to a busy replica.
type turnstile struct {
	inside chan struct{}
	until  atomic.Pointer[time.Time]
}

func newTurnstile() *turnstile { return &turnstile{inside: make(chan struct{}, size.Cores())} }

func (t *turnstile) engage() { t.until.Store(new(time.Now().Add(mostOwed + overdraft))) }

// enter reports whether the caller must leave.
func (t *turnstile) enter() bool {
	if until := t.until.Load(); until == nil || time.Now().After(*until) {
		return false
	}
	t.inside <- struct{}{}
	runtime.Gosched()
	return true
}

func (t *turnstile) leave() { <-t.inside }
