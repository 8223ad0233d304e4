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

// stepsOf returns the records that each step of one second asks for, after those that are ordered at its start.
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
	s.Step(admit, time.Hour, rate, 0, batchGap)
	steps = nil
	for now := time.Hour; now <= time.Hour+time.Second; now += 100 * time.Microsecond {
		s.Step(admit, now, rate, 0, batchGap)
	}
	return steps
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

func TestAStepIsOrderedOnlyAsABatchFallsDue(t *testing.T) {
	for _, rate := range []float64{10_000, 256_000, 4_096_000} {
		var s Sweeper
		var lastBatch time.Duration
		records := 0
		for now := time.Duration(0); now < time.Second; now += 70 * time.Microsecond {
			due := now >= lastBatch+batchGap
			s.Step(func(encoded []byte, done order.Done) {
				var step command.Command
				if err := step.Parse(encoded); err != nil || !due {
					t.Fatalf("at %.0f a second, a step came %v after a batch: %v", rate, now-lastBatch, err)
				}
				records += int(step.Body.(command.Sweep).Records)
				done(machine.Receipt{}, nil)
			}, now, rate, lastBatch, batchGap)
			if due {
				lastBatch = now
			}
		}
		if share := float64(records) / rate; share < 0.98 || share > 1 {
			t.Errorf("at %.0f a second, the steps of one second asked for %d records", rate, records)
		}
	}
}
