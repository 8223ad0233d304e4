package replica

import "time"

// pace holds the settings that follow from the machine's size. None changes a
// result, so replicas of one cluster need not agree on them.
type pace struct {
	batchGap, parcelGap       time.Duration
	busyTarget                float64
	slowestSweep, steadySweep float64
	snapshotRate              float64
	leastSlack                int // ticks
}

func paceOf(small bool) pace {
	if !small {
		return pace{batchGap, parcelGap, busyTarget, slowestSweep, steadySweep, snapshotRate, 0}
	}
	// One core pays for every packet, sync and snapshot out of the time that it has for commands.
	return pace{
		batchGap: 5 * time.Millisecond, parcelGap: 3 * time.Millisecond, snapshotRate: 8 << 20, leastSlack: 10,
		// Its sweep is often at the floor, which must rewrite what fits in its memory within five minutes.
		busyTarget: 0.4, slowestSweep: 20_000,
	}
}
