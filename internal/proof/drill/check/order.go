package check

import (
	"math"
	"time"

	"example.com/rulebook/internal/proof/drill/history"
)

// order checks that indexes are distinct, and agree with logged time and with real time.
type order struct {
	run        *Run
	violations *Violations
	index      uint64
	logged     int64
	// Of the commands so far, the last to be sent: by each clock's own reading,
	// which is exact, and by what is certain across all clocks.
	lastByClock []sending
	last        sending
}

type sending struct {
	at    time.Duration
	index uint64
}

func newOrder(run *Run, violations *Violations) order {
	never := sending{at: math.MinInt64}
	o := order{run: run, violations: violations, last: never}
	for range max(len(run.Doubts), 1) {
		o.lastByClock = append(o.lastByClock, never)
	}
	return o
}

func (o *order) add(r *history.Record) {
	if r.Index <= o.index {
		o.violations.Addf("index", "index %d was given to a command when index %d was already taken", r.Index, o.index)
	}
	if r.Time < o.logged {
		o.violations.Addf("logged time", "it goes back by %v from index %d to index %d", time.Duration(o.logged-r.Time), o.index, r.Index)
	}
	o.index, o.logged = r.Index, r.Time

	own := &o.lastByClock[r.Clock]
	if r.Done < own.at {
		o.overtaken(r, *own, own.at-r.Done)
	} else if latest := o.run.latest(r); latest < o.last.at {
		o.overtaken(r, o.last, o.last.at-latest)
	}
	if r.Sent > own.at {
		*own = sending{r.Sent, r.Index}
	}
	if earliest := o.run.earliest(r); earliest > o.last.at {
		o.last = sending{earliest, r.Index}
	}
}

func (o *order) overtaken(r *history.Record, by sending, margin time.Duration) {
	o.violations.Addf("real time", "the command at index %d was answered %v before the one at index %d was sent", r.Index, margin, by.index)
}
