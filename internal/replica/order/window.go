package order

import (
	"cmp"
	"slices"
	"time"

	"example.com/rulebook/internal/replica/govern"
)

// The leader has three bounds on what it has ordered. They count the batches that it inherited too, and urgent commands pass them all.
//
//  1. The governor's window bounds the commands that the voters have yet to execute.
//  2. A gauge bounds the bulk that a majority has yet to save.
//  3. What those unsettled batches replace must fit the room for undo logs. For a batch that the leader has yet to execute, that is an estimate.

const queueFloor, queueMoment = 128 << 10, 60 * time.Millisecond

// Pace bounds what the leader orders.
type Pace struct {
	Gap time.Duration // between batches
	// At most Window commands may follow the batch Executed.
	Executed uint64
	Window   int
	TopSpeed float64 // commands a second, unless it is 0

	// Settled is the last batch that a majority has saved and executed, which may take it as long as Saving.
	Settled uint64
	Saving  time.Duration
	// Distance is the round trip to that majority, without any queue.
	Distance time.Duration
	// Own is what the leader has executed. It is nil if the leader has no state.
	Own   Executed
	Width govern.Width
}

// Executed is the batches that a replica has executed.
type Executed interface {
	// Between returns the load of those after one batch and up to another, and the index of the last of all.
	Between(after, through uint64) (_ govern.Load, last uint64)
}

// mark is a batch of this term, and what had been ordered in the term before it.
type mark struct {
	batch  uint64
	at     time.Duration
	before govern.Load
}

// ledger is what a leader has ordered in its term.
type ledger struct {
	ordered govern.Load
	marks   []mark // the batches that may still count against a bound
	first   uint64 // batch, or 0
	passed  int    // the bulk of which the gauge has heard
	settled uint64 // and up to which batch
}

func (l *ledger) note(batch uint64, at time.Duration, load govern.Load) {
	l.marks, l.ordered, l.first = append(l.marks, mark{batch, at, l.ordered}), l.ordered.Plus(load), cmp.Or(l.first, batch)
}

// marksAfter returns those of later batches.
func (l *ledger) marksAfter(batch uint64) []mark {
	at, _ := slices.BinarySearchFunc(l.marks, batch+1, func(m mark, batch uint64) int { return cmp.Compare(m.batch, batch) })
	return l.marks[at:]
}

func (l *ledger) after(batch uint64) govern.Load {
	if marks := l.marksAfter(batch); len(marks) > 0 {
		return l.ordered.Minus(marks[0].before)
	}
	return govern.Load{}
}

// settle tells a gauge what has come through, and forgets the batches that count no more.
func (l *ledger) settle(now time.Duration, pace *Pace, g *gauge) {
	if n := len(l.marks) - len(l.marksAfter(pace.Settled)); n > 0 && l.marks[n-1].batch > l.settled {
		passed := l.ordered.Bulk - l.after(pace.Settled).Bulk
		g.pass(passed-l.passed, now-l.marks[n-1].at)
		l.passed, l.settled = passed, l.marks[n-1].batch
	}
	l.marks = l.marksAfter(min(pace.Executed, pace.Settled))
}

// room returns how many more commands the bounds allow, and how much more bulk.
func (l *ledger) room(pace *Pace, g *gauge) (commands, bulk int) {
	var inherited, executed govern.Load
	last := pace.Settled
	if pace.Own != nil {
		inherited, _ = pace.Own.Between(pace.Settled, l.first-1) // which wraps round to all, before the first
		executed, last = pace.Own.Between(pace.Settled, ^uint64(0))
	}
	commands = min(
		pace.Window-inherited.Commands-l.after(pace.Executed).Commands,
		pace.Width.Fit(executed.Replaced)-l.after(max(last, pace.Settled)).Commands,
	)
	return commands, g.window() - inherited.Bulk - l.after(pace.Settled).Bulk
}
