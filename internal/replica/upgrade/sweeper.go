package upgrade

import (
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/order"
)

const (
	// A step is planned for so many records. The machine's usual limit is twice the most, which leaves room for one that is late.
	leastStep, mostStep = 64, 2048

	mostSteps = 32 // unanswered at once
	// mostOwed is how many steps' worth one step makes up for, when answers are slow to come.
	mostOwed = 8
)

// Sweeper orders the steps of a migration's sweep, as the leader.
type Sweeper struct {
	steppedAt time.Duration
	steps     int // unanswered
}

// Step orders one if it is due, at a rate in records a second. It returns how soon it wants to run again, or 0.
//
// There is one to each batch, so that all wait alike and none waits long. Only a very slow sweep skips batches, and a very fast one has several to each.
func (s *Sweeper) Step(admit func([]byte, order.Done), now time.Duration, rate float64, batchGap time.Duration) (wait time.Duration) {
	if rate == 0 || s.steps >= mostSteps {
		return 0
	}
	timeFor := func(records int64) time.Duration {
		return time.Duration(float64(records) / rate * float64(time.Second))
	}
	gap := max(timeFor(leastStep), min(batchGap, timeFor(mostStep)))
	if now < s.steppedAt+gap {
		return s.steppedAt + gap - now
	}
	step := command.Command{Body: command.Sweep{Records: uint32(rate * min(now-s.steppedAt, mostOwed*gap).Seconds())}}
	s.steppedAt, s.steps = now, s.steps+1
	admit(step.Append(nil), func(machine.Receipt, error) { s.steps-- })
	return gap
}
