package upgrade

import (
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/order"
)

const (
	leastStep = 64 // records
	mostSteps = 32 // unanswered at once
	// mostOwed is how many steps' worth one step makes up for, when answers are slow to come.
	mostOwed   = 8
	longestGap = 8 * time.Millisecond
)

// Sweeper orders the steps of a migration's sweep, as the leader.
type Sweeper struct {
	steppedAt time.Duration
	steps     int // unanswered
}

// Step orders one if it is due, at a rate in records a second, given the most records that a step may
// convert. It returns how soon it wants to run again, or 0.
//
// Each step ends a block of calls, and so makes the machine's workers meet. Steps are therefore
// spaced out until they are half full, but no further than longestGap, and at most one to a batch.
func (s *Sweeper) Step(intake *order.Intake, now time.Duration, rate float64, limit int64, batchGap time.Duration) (wait time.Duration) {
	if rate == 0 || s.steps >= mostSteps {
		return 0
	}
	timeFor := func(records int64) time.Duration {
		return time.Duration(float64(records) / rate * float64(time.Second))
	}
	gap := max(batchGap, timeFor(leastStep), min(timeFor(limit/2), longestGap))
	if now < s.steppedAt+gap {
		return s.steppedAt + gap - now
	}
	step := machine.Command{Kind: machine.Sweep, Records: uint32(rate * min(now-s.steppedAt, mostOwed*batchGap+gap).Seconds())}
	s.steppedAt, s.steps = now, s.steps+1
	intake.Admit(step.Append(nil), func(machine.Receipt, error) { s.steps-- })
	return gap
}
