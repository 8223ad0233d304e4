package socket

import (
	"errors"
	"time"
)

// kernel is what a Poller needs of the system.
type kernel interface {
	// watch begins to report on a socket, by a descriptor of its own.
	watch(kind Kind, socket uintptr) (fd int, err error)
	forget(kind Kind, fd int)
	// listen says whether news of one kind makes the kernel ready.
	listen(kind Kind, on bool)
	// setTimer makes it ready after some time, or never if that is 0, in place of the last time.
	setTimer(after time.Duration)
	ready() bool
	// each calls f whenever it may have become ready, until f is done.
	each(f func() (done bool))
	// poll appends what has changed among one kind, since the last call.
	poll(Kind, []event) []event
	close()
}

type event struct {
	fd                         int
	readable, writable, hungUp bool
}

// timerOnly is the kernel where there is no epoll. It watches nothing, so each reader keeps its own goroutine.
type timerOnly struct {
	timer *time.Timer
	rang  bool
}

func newTimerOnly() *timerOnly { return &timerOnly{timer: time.NewTimer(0)} }

func (*timerOnly) watch(Kind, uintptr) (int, error) { return 0, errors.ErrUnsupported }
func (*timerOnly) forget(Kind, int)                 {}
func (*timerOnly) listen(Kind, bool)                {}
func (*timerOnly) poll(Kind, []event) []event       { return nil }
func (k *timerOnly) close()                         { k.timer.Stop() }

func (k *timerOnly) setTimer(after time.Duration) {
	if k.timer.Stop(); after > 0 {
		k.timer.Reset(after)
	}
}

func (k *timerOnly) ready() (rang bool) {
	rang, k.rang = k.rang, false
	return rang
}

func (k *timerOnly) each(f func() (done bool)) {
	for !f() {
		<-k.timer.C
		k.rang = true
	}
}
