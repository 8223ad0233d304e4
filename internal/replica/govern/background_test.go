package govern

import (
	"math"
	"math/rand/v2"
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

// sweepAmid returns the mean rate of the second half of a sweep of 40 s, where each report's longest wait depends on its voter and the rate.
func sweepAmid(peak func(voter int, rate float64) time.Duration) (rate float64) {
	const part, reportTicks = 2000, 5
	c := newScenario().Cluster
	var plan Plan
	for i := range 3 * part {
		if i == part {
			c.Records = 30e6
		}
		for v := range c.Voters {
			if (i+v)%reportTicks == 0 {
				c.Voters[v].Peak = peak(v, plan.Sweep)
			}
		}
		if plan = Decide(plan, c); i >= 2*part {
			rate += plan.Sweep / part
		}
	}
	return rate
}

func TestASweepGivesWayOnlyToWaitsThatItAdds(t *testing.T) {
	const usual, ms = 1_133_333, float64(time.Millisecond)
	for seed := range uint64(2) {
		var random *rand.Rand
		for host, noise := range map[string]func() float64{
			"quiet":     func() float64 { return 3 * math.Exp(0.1*random.NormFloat64()) },
			"noisy":     func() float64 { return 5 * math.Exp(0.7*random.NormFloat64()) },
			"throttled": func() float64 { return 3 + float64(random.IntN(2))*(6+4*random.Float64()) },
		} {
			for name, c := range map[string]struct {
				felt        int // voters
				least, most float64
			}{"nobody": {0, 0.7 * usual, usual + 1}, "one voter": {1, usual / 6, usual / 2}, "all": {7, 0, usual / 4}} {
				random = rand.New(rand.NewPCG(seed, 0))
				rate := sweepAmid(func(voter int, rate float64) time.Duration {
					if voter < c.felt {
						return time.Duration((noise() + 30*rate/usual) * ms)
					}
					return time.Duration(noise() * ms)
				})
				if rate < c.least || rate > c.most {
					t.Errorf("seed %d: on %s hosts, a sweep that %s can feel does %.0f records a second", seed, host, name, rate)
				}
			}
		}
	}
}

// Calls convert the records that they touch, so the sweep need only make up the rest.
func TestASweepThatGivesWayEndsInTimeAndDoesNoMoreThanThatTakes(t *testing.T) {
	const tick, start = 10 * time.Millisecond, 10 * time.Second
	for _, w := range []struct {
		records, calls, most float64 // the last two are records a second, at the start
		wait, within         time.Duration
	}{
		{100e6, 0, 420_000, time.Second, longestSweep + time.Second},
		{100e6, 500_000, 100_000, time.Second, longestSweep + time.Second},
		{5e6, 0, 110_000, 5 * time.Millisecond, 47 * time.Second},
		{5e6, 80_000, 60_000, 5 * time.Millisecond, 47 * time.Second},
	} {
		c := newScenario().Cluster
		c.Size, c.Voters, c.Records = 1, c.Voters[:1], uint64(w.records)
		c.Voters[0].Wait = w.wait
		var plan Plan
		var early float64
		for ; c.Swept < 1; c.Sweeping += tick {
			plan = Decide(plan, c)
			c.Swept += (plan.Sweep + w.calls*(1-c.Swept)) * tick.Seconds() / w.records
			if c.Sweeping < start {
				early += plan.Sweep * tick.Seconds() / start.Seconds()
			}
		}
		if c.Sweeping > w.within || early > w.most {
			t.Errorf("%+v: it took %v, and began at %.0f records a second", w, c.Sweeping, early)
		}
	}
}

func TestAnOverloadedSweepEndsInTimeAndDoesNoMoreThanThatTakes(t *testing.T) {
	const records, tick = 100e6, 10 * time.Millisecond
	for calls, most := range map[float64]float64{0: 420_000, 500_000: 50_000} { // records a second, in the first minute
		c := newScenario().Cluster
		c.Size, c.Voters, c.Records = 1, c.Voters[:1], records
		c.Voters[0].Wait = time.Second
		var plan Plan
		var early float64
		for ; c.Swept < 1; c.Sweeping += tick {
			plan = Decide(plan, c)
			c.Swept += (plan.Sweep + calls*(1-c.Swept)) * tick.Seconds() / records
			if c.Sweeping < time.Minute {
				early += plan.Sweep * tick.Minutes()
			}
		}
		if c.Sweeping > longestSweep+time.Second || early > most {
			t.Errorf("beside %.0f calls a second it took %v, and began at %.0f records a second", calls, c.Sweeping, early)
		}
	}
}

// It was paused for an hour, or has run all along with records that are too costly.
func TestASweepThatCanNoLongerEndInTimeGivesWayAgain(t *testing.T) {
	const tick, lasts = 10 * time.Millisecond, 10 * time.Second
	for from, to := range map[time.Duration]time.Duration{time.Hour: time.Hour + lasts, 0: promisedSweep + lasts} {
		c := newScenario().Cluster
		c.Size, c.Voters, c.Records = 1, c.Voters[:1], 24e6
		c.Voters[0].Wait = time.Second
		var plan Plan
		for c.Sweeping = from; c.Sweeping < to; c.Sweeping += tick {
			plan = Decide(plan, c)
		}
		if math.Round(plan.Sweep) != 100_000 {
			t.Errorf("from %v on, it comes to do %.0f records a second", from, plan.Sweep)
		}
	}
}

// The voter can convert twice as many records as the schedule needs.
func TestCallersDoNotPayForTheTimeThatASweepCouldNotRun(t *testing.T) {
	const records, capacity, tick = 30e6, 250_000, 10 * time.Millisecond
	for name, interrupt := range map[string]func(Plan, Cluster) Plan{
		"a pause":   func(p Plan, c Cluster) Plan { c.Records, c.Swept, c.Sweeping = 0, 0, 0; return Decide(p, c) },
		"an outage": func(p Plan, _ Cluster) Plan { return p },
		"a restart": func(Plan, Cluster) Plan { return Plan{} },
	} {
		c := newScenario().Cluster
		c.Size, c.Voters, c.Records = 1, c.Voters[:1], records
		var plan Plan
		var backlog, longest time.Duration
		for ; c.Swept < 1; c.Sweeping += tick {
			if c.Sweeping == 5*time.Second {
				plan = interrupt(plan, c)
				c.Sweeping += time.Minute
			}
			plan = Decide(plan, c)
			c.Swept += plan.Sweep * tick.Seconds() / records
			backlog = max(0, backlog+time.Duration(plan.Sweep/capacity*float64(tick))-tick)
			c.Voters[0].Wait, c.Voters[0].Peak, longest = backlog, backlog, max(longest, backlog)
		}
		if longest > 50*time.Millisecond || c.Sweeping > promisedSweep {
			t.Errorf("after %s of a minute, batches wait for %v, and the sweep takes %v", name, longest, c.Sweeping)
		}
	}
}
