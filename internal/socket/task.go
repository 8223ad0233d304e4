package socket

import (
	"iter"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// guestTime is how long a goroutine runs tasks as its guests, before the rest get goroutines of their own.
	guestTime = 500 * time.Microsecond
	// mostGuests is about as many as take that long. Beyond it, more goroutines share them.
	usualGuests = 48
)

// Trial names the variant.
var Trial = os.Getenv("TRIAL")

var mostGuests = map[bool]int{true: 10, false: usualGuests}[Trial == "shared"]

// A Task is ordinary blocking code, such as a connection's reader, that needs no thread woken for it.
//
// It is a coroutine. Whoever wakes it may run it as a guest, from one Wait to the next. A guest holds up its host,
// so it must call Leave before it waits for anything else, and before long work. It then has a goroutine to itself.
type Task struct {
	poller *Poller // that finds it a host, or nil
	state  atomic.Int32
	resume func() (pause, bool)
	yield  func(pause) bool
	guest  bool
	spent  int // by its reads, since it last waited
	ended  chan struct{}

	wake chan struct{} // if it is a plain goroutine
}

// The states of a task.
const (
	running int32 = iota
	woken         // while it was running
	waiting
)

// A pause is why a task has given way.
type pause bool

const waits, leaves pause = false, true

// NewTask returns a plain one, which keeps to the goroutine that runs it.
func NewTask() *Task { return &Task{wake: make(chan struct{}, 1)} }

// NewTask returns one that is a guest of whoever wakes it within Host. A nil Poller's is a plain one.
func (p *Poller) NewTask() *Task {
	if p == nil || Trial == "peers" {
		return NewTask()
	}
	return &Task{poller: p}
}

// Run makes f the task, and returns when that has. Call it once. A nil Task just calls f.
func (t *Task) Run(f func()) {
	if t == nil || t.wake != nil {
		f()
		return
	}
	t.ended = make(chan struct{})
	t.resume, _ = iter.Pull(func(yield func(pause) bool) { t.yield = yield; f() })
	t.runAlone()
	<-t.ended
}

// Wait returns once Wake has been called since it last returned. Only the task calls it.
func (t *Task) Wait() {
	if t.wake != nil {
		<-t.wake
	} else {
		t.yield(waits)
	}
}

// Wake never waits, and any goroutine may call it.
func (t *Task) Wake() {
	if t.wake != nil {
		signal(t.wake)
	} else if t.claim() && !t.poller.lodge(t) {
		go t.runAlone()
	}
}

// Leave has the task go on by itself until its next Wait. Only the task calls it. It does nothing for a nil Task.
func (t *Task) Leave() {
	if t.IsGuest() {
		t.yield(leaves)
	}
}

// IsGuest is for the task itself to ask.
func (t *Task) IsGuest() bool { return t != nil && t.guest }

// claim wakes the task, and reports whether the caller must now have it run.
func (t *Task) claim() bool {
	for {
		switch {
		case t.state.CompareAndSwap(waiting, running):
			return true
		case t.state.CompareAndSwap(running, woken), t.state.CompareAndSwap(woken, woken):
			return false
		}
	}
}

// step runs the task until it gives way, and reports whether it has more to do at once.
func (t *Task) step(guest bool) (more bool) {
	t.guest, t.spent = guest, 0
	switch why, alive := t.resume(); {
	case !alive:
		close(t.ended)
		return false
	case why == leaves:
		return true
	}
	return !t.state.CompareAndSwap(running, waiting) && t.state.Swap(running) == woken
}

func (t *Task) runAlone() {
	for t.step(false) {
	}
}

// host runs tasks that have been claimed. It takes little more than guestTime, whatever they do.
func host(tasks []*Task) {
	began := time.Now()
	for _, t := range tasks {
		if time.Since(began) > guestTime || t.step(true) {
			go t.runAlone()
		}
	}
	clear(tasks)
}

// share is host, with as many more goroutines as the tasks can keep busy.
func share(tasks []*Task) {
	hosts := (len(tasks) + mostGuests - 1) / mostGuests
	for ; hosts > 1; hosts-- {
		keep := len(tasks) - len(tasks)/hosts
		go host(slices.Clone(tasks[keep:]))
		clear(tasks[keep:])
		tasks = tasks[:keep]
	}
	host(tasks)
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
