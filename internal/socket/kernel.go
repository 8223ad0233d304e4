package socket

import (
	"errors"
	"math"
	"time"
)

// kernel is what a Poller needs of the system.
type kernel interface {
	// watch begins to report on a socket, by a descriptor of its own.
	watch(socket uintptr) (fd int, err error)
	forget(fd int)
	// listen says whether news of the sockets makes the kernel ready.
	listen(on bool)
	// setTimer makes it ready after some time, or never if that is 0, in place of the last time.
	setTimer(after time.Duration)
	ready() bool
	// each calls f whenever it may have become ready, until f is done.
	each(f func() (done bool))
	// poll appends what has changed, since the last call.
	poll([]event) []event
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

func newTimerOnly() *timerOnly { return &timerOnly{timer: time.NewTimer(math.MaxInt64)} }

func (*timerOnly) watch(uintptr) (int, error) { return 0, errors.ErrUnsupported }
func (*timerOnly) forget(int)                 {}
func (*timerOnly) listen(bool)                {}
func (*timerOnly) poll([]event) []event       { return nil }
func (k *timerOnly) close()                   { k.timer.Stop() }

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
