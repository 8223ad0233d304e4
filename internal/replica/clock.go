package replica

import (
	"slices"
	"sync/atomic"
	"time"
)

// clock is the cluster's time, which any goroutine may read.
type clock struct {
	agreed atomic.Int64 // the time at which Elapsed was 0; 0 until a majority is heard
	floor  atomic.Int64 // the last logged time
}

// agreedAt returns the time to log, or 0 until a majority has been heard.
func (c *clock) agreedAt(elapsed time.Duration) int64 {
	if agreed := c.agreed.Load(); agreed != 0 {
		return agreed + int64(elapsed)
	}
	return 0
}

// Now returns the cluster's time. Any goroutine may call it.
func (r *Replica) Now() time.Time {
	return time.Unix(0, max(r.clock.agreedAt(r.World.Elapsed()), r.clock.floor.Load()))
}

// setClock takes the median of a majority's clocks, so that one wrong clock
// moves nothing. Between two middle ones, it takes the one nearer to the time
// that it last knew.
func (r *Replica) setClock() {
	now := int64(r.World.Elapsed())
	clocks := append(make([]int64, 0, 16), r.World.Wall().UnixNano()-now)
	for voter, p := range r.peers {
		if r.heardWithin(voter, silenceTicks) {
			clocks = append(clocks, p.report.Wall-int64(p.reportedAt))
		}
	}
	if len(clocks) < r.majority() {
		return
	}
	slices.Sort(clocks)
	low, high, known := clocks[(len(clocks)-1)/2], clocks[len(clocks)/2], r.Now().UnixNano()
	switch {
	case known == 0 && high-low > int64(time.Minute):
		// There is no telling which is right.
	case known-now-low > high-(known-now):
		r.clock.agreed.Store(high)
	default:
		r.clock.agreed.Store(low)
	}
}
