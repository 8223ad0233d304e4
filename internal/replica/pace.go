package replica

import "time"

// pace holds the settings that follow from the machine's size. None changes a
// result, so replicas of one cluster need not agree on them.
type pace struct {
	batchGap, parcelGap time.Duration
	busyTarget          float64
	snapshotRate        float64
	leastSlack          int // ticks
}

func paceOf(small bool) pace {
	if !small {
		return pace{batchGap, parcelGap, busyTarget, snapshotRate, 0}
	}
	// One core pays for every packet, sync and snapshot out of the time that it has for commands.
	return pace{batchGap: 5 * time.Millisecond, parcelGap: 3 * time.Millisecond, busyTarget: 0.4, snapshotRate: 12 << 20, leastSlack: 10}
}
