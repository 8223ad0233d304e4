package replica

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/rulebook/internal/replica/consensus"
)

const (
	// closeBy is how far apart two ideas of the time may be, and still count as one.
	closeBy = int64(time.Second)
	// mostDrag is how far a clock may hold the time back in a tick. That undoes the
	// fastest slewing, a twelfth, and soon leaves behind a clock that has stopped.
	mostDrag = int64(consensus.TickInterval / 8)
	// farOff is more than any delay in reporting the time can explain.
	farOff = 5 * time.Second
)

// clock is the cluster's time, which any goroutine may read.
//
// Logged time never goes back, so running ahead is for good, and lagging heals. But standing
// still is no refuge: no receipt would expire. So each voter reckons the time by how much of it
// has elapsed, and only a majority of all the voters' clocks can make that reckoning jump.
// With every voter heard, it is their median.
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

// clockAlarm tells of a voter's wrong clock. The others mask it, so nothing else would until too many are wrong.
func (r *Replica) clockAlarm() string {
	if r.Self == 0 || r.clock.agreed.Load() == 0 {
		return ""
	}
	off, side := r.World.Wall().Sub(r.Now()), "ahead of"
	if off.Abs() < farOff {
		return ""
	}
	if off < 0 {
		side = "behind"
	}
	return fmt.Sprintf("its clock is %v %s the cluster's time; check that this machine keeps time", off.Abs().Round(time.Second), side)
}

// setClock corrects the reckoning by what the voters have reported.
func (r *Replica) setClock() {
	now := r.World.Elapsed()
	walls, reckonings := append(make([]int64, 0, 16), r.World.Wall().UnixNano()), make([]int64, 0, 16)
	for _, p := range r.peers {
		// An old report says nothing, since that clock may have been set. The echo dates one that was long on its way.
		age := int64(now - p.reportedAt)
		if p.report == nil || age > int64(silenceTicks*consensus.TickInterval) || int64(now-p.report.Echo) > closeBy {
			continue
		}
		if walls = append(walls, p.report.Wall+age); p.report.Time != 0 {
			reckonings = append(reckonings, p.report.Time+age)
		}
	}
	known := max(fallIn(r.clock.agreedAt(now), reckonings), r.clock.floor.Load())
	if t, ok := correct(known, walls, r.majority()); ok {
		r.clock.agreed.Store(t - int64(now))
	}
}

// fallIn returns a voter's own reckoning, unless it has none or the median is far from it.
// So one that restarts gets the time from those that stayed up. It ignores a small
// difference, or the voters would pass the network's delay round and round.
func fallIn(own int64, others []int64) int64 {
	if own != 0 {
		others = append(others, own)
	}
	if len(others) == 0 {
		return 0
	}
	slices.Sort(others)
	if median := others[(len(others)-1)/2]; max(median-own, own-median) > closeBy {
		return median
	}
	return own
}

// correct returns the time, given what was known of it, or 0, and the clocks that are heard.
func correct(known int64, walls []int64, majority int) (t int64, ok bool) {
	if len(walls) < majority {
		return 0, false
	}
	// A majority has reached the earliest, and a majority has not passed the latest.
	// Each holds a right clock, so the true time lies between.
	slices.Sort(walls)
	earliest, latest := walls[len(walls)-majority], walls[majority-1]
	if known == 0 && uint64(latest-earliest) > uint64(time.Minute) { // unsigned, since the gap may pass 292 years
		return 0, false // there is no telling which is right
	}
	// Elapsed time may itself run fast, so any clock that is just behind holds it back.
	if i, _ := slices.BinarySearch(walls, known-closeBy); i < len(walls) && walls[i] < known {
		known = max(walls[i], known-mostDrag)
	}
	return min(max(known, earliest), latest), true
}
