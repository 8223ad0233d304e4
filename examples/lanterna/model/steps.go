package model

import (
	"cmp"
	"runtime"
	"strconv"
	"sync"
	"time"
)

// never is a second that no timer is set to, and whose nanoseconds still fit an int64.
const never = 1 << 33

// A Line is a step or an event, as the feed must have it.
type Line struct {
	Key   string
	Time  time.Time
	Step  string // such as timer:renew, or empty for an event of a call
	Event string // empty for the step itself, which comes before its events
	Value Notice
}

// Notice is the value of every event.
type Notice struct {
	Offer   string `json:"offer"`
	Amount  int64  `json:"amount"`
	Balance int64  `json:"balance"`
}

// NextDue returns a time before which no timer is due.
func (l *Ledger) NextDue() time.Time { return time.Unix(min(l.nextDue.Load(), l.sims.nextDue()), 0) }

// Advance runs every timer that is due by a time.
func (l *Ledger) Advance(to time.Time) {
	l.forgetSIMs(to.Unix())
	if l.nextDue.Load() > to.Unix() {
		return
	}
	l.nextDue.Store(never)
	l.visitAll(func(name string, a *account) {
		l.runTimers(name, a, to.Unix())
		l.expect(a.nextTimer())
	})
}

// runTimers runs those of an account that are due by a second.
func (l *Ledger) runTimers(name string, a *account, by int64) {
	for due := a.nextTimer(); due <= by; due = a.nextTimer() {
		if due == a.renews {
			l.beginStep(name, time.Unix(due, 0), "timer:renew").renew(name, a)
		} else {
			l.beginStep(name, time.Unix(due, 0), "timer:dormant").lapse(name, a)
		}
	}
}

// Run runs a job on every account, after the timers that are due by then.
func (l *Ledger) Run(at time.Time, job Job) {
	l.Advance(at)
	step := "job:" + job.Name()
	l.visitAll(func(name string, a *account) { job.run(l.beginStep(name, at, step), name, a) })
}

func (l *Ledger) beginStep(key string, at time.Time, step string) *command {
	c := l.begin(at, step)
	c.emit(key, "", Notice{})
	return &c
}

func (c *command) emit(key, event string, value Notice) {
	if c.ledger.Publish != nil {
		c.ledger.Publish(Line{Key: key, Time: c.at, Step: c.step, Event: event, Value: value})
	}
}

func (a *account) nextTimer() int64 { return min(cmp.Or(a.renews, never), cmp.Or(a.dormant, never)) }

// expect notes that some account's timer is due at a second.
func (l *Ledger) expect(due int64) {
	for next := l.nextDue.Load(); due < next; next = l.nextDue.Load() {
		l.nextDue.CompareAndSwap(next, due)
	}
}

// visitAll visits a copy of every account. Those that NewFor made room for are shared among the cores.
func (l *Ledger) visitAll(visit func(name string, a *account)) {
	visitNamed := func(name string, a *account) {
		if l.load(name, a) {
			visit(name, a)
		}
	}
	visitPage := func(index uint64) {
		var a account
		for n := index * pageSize; n < (index+1)*pageSize; n++ {
			if name := strconv.FormatUint(n, 10); l.opened[name] == nil {
				visitNamed(name, &a)
			}
		}
	}
	for name := range l.opened {
		visitNamed(name, new(account))
	}
	for index := range l.pages {
		visitPage(index)
	}
	var all sync.WaitGroup
	cores := min(runtime.GOMAXPROCS(0), len(l.expected))
	for core := range cores {
		all.Go(func() {
			for i := core; i < len(l.expected); i += cores {
				visitPage(l.firstExpected + uint64(i))
			}
		})
	}
	all.Wait()
}
