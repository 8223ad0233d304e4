package upgrade

import (
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/govern"
	"example.com/rulebook/internal/replica/order"
)

// A sweep does less than its plan while its steps wait in the leader's queue, or the leader stands still. No call converts a record here.
func TestASweepWhoseStepsAreHeldUpEndsInFiveMinutes(t *testing.T) {
	const moment, tick, machinesLimit = 2 * time.Millisecond, 10 * time.Millisecond, 4096
	const overloadWait = 300 * time.Millisecond
	type step struct {
		due     time.Duration
		records uint32
		done    order.Done
	}
	for _, w := range []struct {
		records      float64
		queue, stall time.Duration // the stall is in each second
	}{
		{5e6, overloadWait, 0},
		{30e6, overloadWait, 0},
		{30e6, overloadWait, 300 * time.Millisecond},
		{30e6, 2 * overloadWait, 100 * time.Millisecond},
		{30e6, 20 * time.Millisecond, 500 * time.Millisecond},
	} {
		overloaded := govern.Voter{Number: 1, Vitals: govern.Vitals{Serving: true, Wait: time.Second, Busy: 1}, RoundTrips: make([]time.Duration, 2)}
		c := govern.Cluster{Size: 1, Voters: []govern.Voter{overloaded}, Leader: 1, Gap: moment, Records: uint64(w.records)}
		var plan govern.Plan
		var sweeper Sweeper
		var queue []step
		admit := func(encoded []byte, done order.Done) {
			var sweep command.Command
			if err := sweep.Parse(encoded); err != nil {
				t.Fatal(err)
			}
			queue = append(queue, step{c.Sweeping + w.queue, min(sweep.Body.(command.Sweep).Records, machinesLimit), done})
		}
		for ; c.Swept < 1; c.Sweeping += moment {
			if c.Sweeping%time.Second < w.stall {
				continue
			}
			for ; len(queue) > 0 && queue[0].due <= c.Sweeping; queue = queue[1:] {
				c.Swept += float64(queue[0].records) / w.records
				queue[0].done(machine.Receipt{}, nil)
			}
			if c.Sweeping%tick == 0 {
				plan = govern.Decide(plan, c)
			}
			sweeper.Step(admit, c.Sweeping, plan.Sweep, 0, plan.Gap)
		}
		if t.Logf("%+v: it took %v", w, c.Sweeping); c.Sweeping > 5*time.Minute {
			t.Error("that is too long")
		}
	}
}
