package replica

import (
	"time"

	"example.com/rulebook/internal/machine"
)

const (
	// busyTarget is the share of its time that the busiest replica may spend
	// executing while a sweep runs. The rest absorbs bursts.
	busyTarget = 0.6
	// mostBacklog is how long batches may wait at any replica before the sweep
	// gives way. It is what commands feel, and it shows before the share does.
	mostBacklog = 8 * time.Millisecond
	// Below steadySweep, in records a second, a large state would take too long,
	// so the sweep accepts longer waits at the most pressed replica.
	steadySweep, pressingBusy, pressingBacklog = 125_000, 0.925, 12 * time.Millisecond
	// The sweep's pace, in records a second. The floor sees it to its end even
	// under overload.
	slowestSweep, fastestSweep = 10_000, 4_000_000
	leastSweepStep             = 64
	mostSweepSteps             = 32 // unanswered at once
)

// sweeper is the leader's pace for the sweep.
type sweeper struct {
	sweepRate  float64 // records a second
	nextSweep  time.Duration
	sweepSteps int // unanswered
}

func (r *voting) sweeping() bool {
	if !r.raft.Leads() || r.refusal != nil {
		return false
	}
	return r.applier.Head().Catalog.Sweeping()
}

// paceSweep goes as fast as the most pressed serving replica allows.
func (r *voting) paceSweep() {
	if !r.sweeping() {
		r.sweepRate = r.pace.slowestSweep
		return
	}
	busiest, batches := r.pressure()
	backlog := time.Duration(batches) * stretched(r.pace.batchGap, busiest)
	target, allowed := r.pace.busyTarget, max(mostBacklog, 3*r.pace.batchGap)
	if r.sweepRate < r.pace.steadySweep {
		target, allowed = pressingBusy, pressingBacklog
	}
	change := 1 + (target-busiest)/4
	if backlog > allowed || r.sweepSteps >= mostSweepSteps {
		change = min(change, 0.9)
	}
	r.sweepRate = max(min(r.sweepRate*change, mostSweep(r.applier.Head().Usage)), r.pace.slowestSweep)
}

// mostSweep keeps the sweep slower than a snapshot is written. A snapshot
// that the sweep overtakes keeps every record between the two in memory twice.
func mostSweep(usage machine.Usage) float64 {
	const bytesPerSecond = 200e6
	return min(bytesPerSecond*float64(usage.Records)/float64(usage.Bytes+1), fastestSweep)
}

// sweep orders the migration's next step, if one is due.
func (r *voting) sweep(now time.Duration) (wait time.Duration) {
	if !r.sweeping() || r.sweepSteps >= mostSweepSteps {
		return 0
	}
	if now < r.nextSweep {
		return r.nextSweep - now
	}
	// There is about one step in each batch, so that no command waits long behind one.
	records := max(leastSweepStep, r.sweepRate*r.pace.batchGap.Seconds())
	gap := time.Duration(records / r.sweepRate * float64(time.Second))
	r.nextSweep = max(r.nextSweep+gap, now+gap/2)
	r.sweepSteps++
	c := machine.Command{Kind: machine.Sweep, Records: uint32(records)}
	r.intake.Admit(c.Append(nil), func(machine.Receipt, error) { r.sweepSteps-- })
	return r.nextSweep - now
}
