package upgrade

import (
	"slices"
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/order"
)

const batchGap = 2 * time.Millisecond

// stepsOf returns the records that each step of one second asks for, but the first.
func stepsOf(t *testing.T, rate float64, answered bool) (steps []int) {
	admit := func(encoded []byte, done order.Done) {
		var step command.Command
		if err := step.Parse(encoded); err != nil {
			t.Fatal(err)
		}
		steps = append(steps, int(step.Body.(command.Sweep).Records))
		if answered {
			done(machine.Receipt{}, nil)
		}
	}
	var s Sweeper
	for now := time.Hour; now <= time.Hour+time.Second; now += 100 * time.Microsecond {
		s.Step(admit, now, rate, batchGap)
	}
	return steps[1:]
}

func TestStepsStaySmallAtAnyRate(t *testing.T) {
	for _, c := range []struct{ rate, records int }{{8000, 64}, {256_000, 512}, {4_096_000, 2048}} {
		steps := stepsOf(t, float64(c.rate), true)
		if want := slices.Repeat([]int{c.records}, c.rate/c.records); !slices.Equal(steps, want) {
			t.Errorf("at %d a second, there are %d steps of %d to %d records", c.rate, len(steps), slices.Min(steps), slices.Max(steps))
		}
	}
}

func TestStepsStopWhileNoneIsAnswered(t *testing.T) {
	if got := 1 + len(stepsOf(t, 256_000, false)); got != mostSteps {
		t.Errorf("%d steps were ordered", got)
	}
}
