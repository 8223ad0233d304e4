package node

import (
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	gauges "runtime/metrics"
	"time"
)

// Left to itself, Go starts a collection at the last moment, and so has every goroutine that allocates help with it, the loop included.
// And since all voters compile new rules at the same time, they would all collect at once. So a replica starts its collections itself.
const (
	// garbagePercent is Go's own limit. The state lies outside the heap, so a roomy one costs little memory.
	garbagePercent = 500
	// collectAt is the share of that garbage at which the replica collects.
	collectAt    = 0.6
	collectorLag = 100 * time.Millisecond
	// After a compilation each replica waits for a random part of collectorSpread.
	collectorSpread = 3 * time.Second
)

// Collect runs this process's collections of garbage, until ctx ends.
func Collect(ctx context.Context) {
	debug.SetGCPercent(garbagePercent)
	var c collector
	heap := []gauges.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	for looks := time.Tick(collectorLag); ; {
		select {
		case <-ctx.Done():
			return
		case now := <-looks:
			gauges.Read(heap)
			if c.due(now, postponed.Load(), heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64()) {
				runtime.GC()
			}
		}
	}
}

type collector struct{ notBefore time.Time }

// due takes the bytes that the last collection left, those in use now, and those at which Go would have to finish the next.
func (c *collector) due(now time.Time, compiling bool, live, used, goal uint64) bool {
	if compiling {
		c.notBefore = now.Add(collectorLag + rand.N(collectorSpread))
	}
	const leastRoom = 32 << 20 // Near the limit of memory, collecting early would mean collecting all the time.
	return !now.Before(c.notBefore) && goal >= live+leastRoom && float64(used) >= float64(live)+collectAt*float64(goal-live)
}
