package replica

import (
	"time"

	"example.com/rulebook/internal/replica/tree"
)

// batchGap spreads the cost of a sync and of a round of packets over many commands.
const batchGap = 2 * time.Millisecond

// scale holds the settings that follow from the machine's size. None changes a
// result, so replicas of one cluster need not agree on them.
type scale struct {
	batchGap       time.Duration
	stall          time.Duration // the gap between two ticks that counts as one
	loadRate       float64       // bytes a second
	inflightBytes  uint64        // see consensus.Config
	observerFanout int
	leastSlack     int // ticks
}

// scaleOf takes the state machine's workers, which bound both a load and the traffic.
func scaleOf(small bool, workers int) scale {
	const usualWorkers = 8
	growth := float64(max(workers, usualWorkers)) / usualWorkers
	inflightBytes := uint64(growth * (1 << 20))
	if !small {
		return scale{
			batchGap: batchGap, stall: 25 * time.Millisecond, loadRate: growth * (500 << 20), inflightBytes: inflightBytes,
			observerFanout: tree.ObserverFanout,
		}
	}
	// One core pays for every packet, sync and snapshot out of the time that it has for commands.
	return scale{
		batchGap: 10 * time.Millisecond, stall: 100 * time.Millisecond, loadRate: 170 << 20, inflightBytes: inflightBytes, leastSlack: 10,
		// Eight children would fill it, and every further level costs their clients a few milliseconds.
		observerFanout: 6,
	}
}
