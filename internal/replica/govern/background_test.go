package govern

import (
	"testing"
	"time"
)

// sweepAgainst runs a sweep for 20 s, beside some slow voters that can convert only so many records a second, and queue the rest.
// It returns their mean wait and the sweep's mean rate in the second half.
func sweepAgainst(records uint64, slow int, capacity float64) (wait time.Duration, rate float64) {
	const tick, half, reportTicks = 10 * time.Millisecond, 1000, 5
	c := newScenario().Cluster
	var plan Plan
	for i := range c.Voters {
		c.Voters[i].Peak = 30 * time.Millisecond // so that only the mean wait holds the sweep back
	}
	for range 10 * half {
		plan = Decide(plan, c)
	}
	c.Records = records
	var backlog time.Duration
	for i := range 2 * half {
		plan = Decide(plan, c)
		backlog = max(0, backlog+time.Duration(plan.Sweep/capacity*float64(tick))-tick)
		if i%reportTicks == 0 {
			for v := c.Size - slow; v < c.Size; v++ {
				c.Voters[v].Wait = c.Gap + backlog
			}
		}
		if i >= half {
			wait += backlog / half
			rate += plan.Sweep / half
		}
	}
	return wait, rate
}

func TestACostlySweepLeavesNoLongQueue(t *testing.T) {
	for records, capacity := range map[uint64]float64{1e6: 20_000, 5e6: 50_000, 30e6: 250_000} {
		// A voter that waits twice the window no longer counts as a spare.
		for slow, limit := range map[int]time.Duration{7: 20 * time.Millisecond, 1: 2 * ahead} {
			if wait, rate := sweepAgainst(records, slow, capacity); wait > limit || rate < 0.9*capacity {
				t.Errorf("%d voters convert %.0f of %d records a second: the sweep does %.0f, and their batches wait %v", slow, capacity, records, rate, wait)
			}
		}
	}
}
