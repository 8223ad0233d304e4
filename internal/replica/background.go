package replica

import (
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/replica/loop"
	"example.com/rulebook/internal/replica/upgrade"
)

// This file runs the background, which settles the entries that no call touches: the sweep for a pass, and wakes for timers.

// background shares out the plan's pace. It returns how soon it wants to run again, or 0.
func (r *voting) background(now time.Duration) (wait time.Duration) {
	sweep, wakes := r.plan.Sweep, upgrade.WakePace{}
	if r.mayWake(now) {
		wakes = upgrade.WakePace{Term: r.raft.Term(), Rate: r.plan.Steps}
	}
	wanted := r.sweepSteps()
	wakes.Rate -= min(wanted, wakes.Rate/2)
	if left := r.plan.Steps - min(r.waker.Rate(now), wakes.Rate); wanted > left {
		sweep *= left / wanted
	}
	if wait = r.wake(now, wakes, r.plan.Gap); r.sweeping() {
		wait = loop.Sooner(wait, r.sweeper.Step(r.intake.Admit, now, sweep, r.queue.OrderedAt(), r.plan.Gap))
	}
	return wait
}

// mayWake waits until a new leader has executed the wakes that the last one ordered.
func (r *voting) mayWake(now time.Duration) bool {
	if !r.raft.Leads() || !r.serving() || !r.advice.Room().Admits(true) {
		return false
	}
	head := r.applier.Head()
	return head.Term == r.raft.Term() && !head.Catalog.TimersPaused && !head.Catalog.Holds(r.clock.AgreedAt(now))
}

// sweepSteps returns the steps a second that the sweep would publish, if only its own pace held it back.
func (r *voting) sweepSteps() float64 {
	if !r.sweeping() {
		return 0
	}
	return r.plan.Sweep * r.applier.Head().Contents.SweepYield
}

// wake runs the waker, which only scans if the pace is zero.
func (r *Replica) wake(now time.Duration, pace upgrade.WakePace, batchGap time.Duration) (wait time.Duration) {
	if !r.keeper.Live() {
		return 0
	}
	return r.waker.Step(now, r.clock.AgreedAt(now), pace, batchGap)
}

// entries describes the tables and timers as of the last batch executed, since only there are they counted.
func (r *Replica) entries() (e status.Entries) {
	if c := r.Catalog(); c != nil && len(c.Jobs) > 0 {
		e.Job = new(c.DescribeJob(&c.Jobs[len(c.Jobs)-1]))
	}
	if r.keeper.Live() {
		head := r.applier.Head()
		e.Tables = head.Catalog.DescribeTables(&head.Contents)
		e.Timers = head.Catalog.DescribeTimers(&head.Contents, r.Now().UnixNano())
	}
	return e
}

// StuckTimers is apply.Applier's.
func (r *Replica) StuckTimers(from uint32, then func(stuck []status.StuckTimer, next uint32, ok bool)) {
	r.applier.StuckTimers(from, then)
}
