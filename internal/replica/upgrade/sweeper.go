package upgrade

import (
	"math"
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

// Step orders those that are due, at a rate in records a second. It takes the time of the last batch, and must
// come just before the leader looks whether the next is due. It returns how soon it wants to run again, or 0.
//
// There is one to each batch, so that all wait alike and none waits long. Only a very slow sweep skips batches, and a very fast one has several to each.
// They come last in their batch. Anywhere else they would cut its calls into two blocks, which the workers would share out less well.
func (s *Sweeper) Step(admit func([]byte, order.Done), now time.Duration, rate float64, lastBatch, batchGap time.Duration) (wait time.Duration) {
	if rate == 0 || s.steps >= mostSteps {
		return 0
	}
	gap := max(time.Duration(leastStep/rate*float64(time.Second)), batchGap)
	if due := max(s.steppedAt+gap, lastBatch+batchGap); now < due {
		return due - now
	}
	steps := math.Ceil(rate * gap.Seconds() / mostStep)
	step := command.Command{Body: command.Sweep{Records: uint32(rate * min(now-s.steppedAt, mostOwed*gap).Seconds() / steps)}}
	s.steppedAt = now
	for range min(int(steps), mostSteps-s.steps) {
		s.steps++
		admit(step.Append(nil), func(machine.Receipt, error) { s.steps-- })
	}
	return gap
}
