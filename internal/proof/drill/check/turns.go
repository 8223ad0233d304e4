package check

import (
	"cmp"
	"slices"
	"time"

	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/proof/drill/history"
)

// Job is one that the cluster ran. Index and Time are those of the command that started it.
type Job struct {
	Args  model.Job
	Index uint64
	Time  time.Time
}

// A turn comes to every account at one index. It is an upgrade or a job.
type turn struct {
	index   uint64
	version *Version
	job     *Job
}

// turns lists them in order.
func (run *Run) turns() (turns []turn) {
	for i := 1; i < len(run.Versions); i++ {
		turns = append(turns, turn{index: run.Versions[i].Index, version: &run.Versions[i]})
	}
	for i := range run.Jobs {
		turns = append(turns, turn{index: run.Jobs[i].Index, job: &run.Jobs[i]})
	}
	slices.SortStableFunc(turns, func(a, b turn) int { return cmp.Compare(a.index, b.index) })
	return turns
}

// apply takes a ledger through the timers that come first, and then through the turn.
func (t turn) apply(ledger *model.Ledger) error {
	if t.job != nil {
		ledger.Run(t.job.Time, t.job.Args)
		return nil
	}
	lastOfOld := t.version.Time
	if set := t.version.Scheduled; !set.IsZero() {
		lastOfOld = set.Add(-time.Nanosecond)
	}
	ledger.Advance(lastOfOld)
	return ledger.Activate(t.version.Rules, t.version.Time)
}

func (c *Checker) turnBefore(index uint64) {
	for ; len(c.turns) > 0 && c.turns[0].index < index; c.turns = c.turns[1:] {
		t := c.turns[0]
		if t.version != nil {
			c.version++
		}
		if v := t.version; v != nil && v.Scheduled.IsZero() { // A scheduled one takes no index of its own.
			c.order.add(&history.Record{Sent: v.Submitted, Done: v.Active, Receipt: history.Receipt{Index: v.Index, Time: v.Time.UnixNano()}})
		}
		if err := c.replayer.take(t); err != nil {
			c.violations.Addf("version", "at index %d: %v", t.index, err)
		}
	}
}

// checkSchedule requires that a scheduled version runs every command from its set time on, and none before.
func (c *Checker) checkSchedule(r *history.Record) {
	at := time.Unix(0, r.Time)
	if set := c.run.Versions[c.version-1].Scheduled; at.Before(set) {
		c.violations.Addf("schedule", "version %d ran index %d, %v before its set time", c.version, r.Index, set.Sub(at))
	}
	if int(c.version) == len(c.run.Versions) {
		return
	}
	if set := c.run.Versions[c.version].Scheduled; !set.IsZero() && !at.Before(set) {
		c.violations.Addf("schedule", "version %d still ran index %d, %v after the next one's set time", c.version, r.Index, at.Sub(set))
	}
}
