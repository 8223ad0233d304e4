package order

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/loop"
	"example.com/rulebook/internal/replica/members"
)

const (
	// closeBy is how far apart two ideas of the time may be, and still count as one.
	closeBy = int64(time.Second)
	// mostDrag is how far a clock may hold the time back in a tick. That undoes the
	// fastest slewing, a twelfth, and soon leaves behind a clock that has stopped.
	mostDrag = int64(consensus.TickInterval / 8)
	// farOff is more than any delay in reporting the time can explain.
	farOff = 5 * time.Second
	// mostDoubt is how far behind a time may be that no voter has reckoned. It jumps by as much
	// once more clocks are heard, which cuts short the life of every receipt.
	mostDoubt = time.Minute
)

// Clock is the cluster's time, which any goroutine may read.
//
// Logged time never goes back, so running ahead is for good, and lagging heals. But standing
// still is no refuge: no receipt would expire. So each voter reckons the time by how much of it
// has elapsed, and only a majority of all the voters' clocks can make that reckoning jump.
// With every voter heard, it is their median.
type Clock struct {
	host  loop.Host
	still time.Time // unless it is zero, the time to log, whatever the clocks say

	agreed atomic.Int64 // the time at which Elapsed was 0; 0 until a majority is heard
	floor  atomic.Int64 // the last logged time

	// Only the loop may use these.
	proven    bounds        // on the true time at which Elapsed was 0
	inherited int64         // that time by an earlier boot's reckoning, or 0
	among     consensus.Set // see Among
	confirmed bool
	steady    int64 // the least of agreed since it was confirmed
	jumpedTo  int64 // when that last lapsed
}

// NewClock takes the time by the reckoning of an earlier boot, if the machine has stayed up since, or else 0.
// None is agreed until a majority has been heard.
func NewClock(host loop.Host, inherited int64, still time.Time) *Clock {
	if inherited != 0 {
		inherited -= int64(host.Elapsed())
	}
	return &Clock{host: host, still: still, inherited: inherited}
}

// Follow sets an observer's clock by its parent's.
func (c *Clock) Follow(t int64) { c.agreed.Store(t - int64(c.host.Elapsed())) }

// Logged takes the time of the last released batch, which this clock never goes below.
func (c *Clock) Logged(t int64) { c.floor.Store(t) }

// bounds say where the true time lies.
type bounds struct{ earliest, latest int64 }

// boundsOf sorts a majority or more of the clocks. A majority has reached the earliest, and a majority
// has not passed the latest. Each holds a right clock, so the true time lies between.
func boundsOf(walls []int64, majority int) bounds {
	slices.Sort(walls)
	return bounds{walls[len(walls)-majority], walls[majority-1]}
}

func (b bounds) nearest(t int64) int64 { return min(max(t, b.earliest), b.latest) }

// prove keeps what more clocks have shown before, as far as those that are heard now allow.
func (c *Clock) prove(heard bounds, elapsed time.Duration) {
	heard = bounds{heard.earliest - int64(elapsed), heard.latest - int64(elapsed)}
	before := cmp.Or(c.proven, heard)
	c.proven = bounds{heard.nearest(before.earliest), heard.nearest(before.latest)}
}

// AgreedAt returns the time to log, or 0 until a majority has been heard.
func (c *Clock) AgreedAt(elapsed time.Duration) int64 {
	switch agreed := c.agreed.Load(); {
	case agreed == 0:
		return 0
	case !c.still.IsZero():
		return c.still.UnixNano()
	default:
		return agreed + int64(elapsed)
	}
}

// InheritedAt returns the time by an earlier boot's reckoning. It returns 0 if there is none, or once a time is agreed.
func (c *Clock) InheritedAt(elapsed time.Duration) int64 {
	if c.inherited == 0 || c.agreed.Load() != 0 {
		return 0
	}
	return c.inherited + int64(elapsed)
}

// Now returns the cluster's time. Any goroutine may call it.
func (c *Clock) Now() time.Time {
	return time.Unix(0, max(c.AgreedAt(c.host.Elapsed()), c.floor.Load()))
}

// Alarm tells of a voter's wrong clock. The others mask it, so nothing else would until too many are wrong.
// It does not go by the reckoning, which may lag while voters are away, and would then blame the right ones.
func (c *Clock) Alarm() string {
	own := c.host.Wall().UnixNano() - int64(c.host.Elapsed())
	off, side := time.Duration(own-c.proven.nearest(own)), "ahead of"
	if c.proven == (bounds{}) || off.Abs() < farOff {
		return ""
	}
	if off < 0 {
		side = "behind"
	}
	return fmt.Sprintf("its clock is %v %s a majority of the voters' clocks; check that this machine keeps time", off.Abs().Round(time.Second), side)
}

// Among returns the voters on whose majority the reckoning rests, or none once it is confirmed.
// Until a replica has served, both its list and its log may be from a smaller cluster, whose majority is now a minority.
// So its reckoning holds only for those who count the same voters, and only while it does so itself.
func (c *Clock) Among() consensus.Set { return c.among }

// Confirm notes that the replica serves, and so counts the cluster's true voters.
// One that has been paused may think so for a moment. So a jump is confirmed only once the cluster has logged that time.
func (c *Clock) Confirm() {
	if !c.confirmed && c.floor.Load() >= c.jumpedTo-closeBy {
		c.among, c.confirmed, c.steady = consensus.Set{}, true, c.agreed.Load()
	}
}

// reckon sets the time. If that jumps ahead, the voters may have changed without this one's knowledge.
// So it again holds only among those that it counts, and the time before the jump is kept as if from an earlier boot.
func (c *Clock) reckon(t int64, now time.Duration, counted consensus.Set) {
	agreed := t - int64(now)
	c.agreed.Store(agreed)
	if c.steady = min(cmp.Or(c.steady, agreed), agreed); c.confirmed && agreed > c.steady+closeBy {
		c.among, c.confirmed, c.inherited, c.jumpedTo = counted, false, c.steady, t
	}
	c.jumpedTo = min(c.jumpedTo, t)
}

// Set corrects the reckoning by what the voters have reported.
func (c *Clock) Set(roster *members.Roster) {
	if !c.confirmed && c.among != roster.Counted() {
		c.among, c.proven = roster.Counted(), bounds{}
		c.agreed.Store(0)
	}
	walls, reckonings := make([]int64, 0, 16), make([]int64, 0, 16)
	var inherited []int64
	if roster.VotesHere() {
		walls = append(walls, c.host.Wall().UnixNano())
	}
	now := c.host.Elapsed() // second, so that a pause in between makes this clock look slow, and not fast
	if t := c.InheritedAt(now); t != 0 && roster.VotesHere() {
		inherited = append(inherited, t)
	}
	for _, p := range roster.Reporting() {
		// An old report says nothing, since that clock may have been set. The echo dates one that was long on its way.
		age := int64(now - p.ReportedAt)
		if age > int64(members.SilenceTicks*consensus.TickInterval) || p.Report.Echo == 0 || int64(now-p.Report.Echo) > closeBy {
			continue
		}
		if walls = append(walls, p.Report.Wall+age); p.Report.Inherited != 0 {
			inherited = append(inherited, p.Report.Inherited+age)
		} else if among := p.Report.TimeAmong; (among.Empty() || among == roster.Counted()) && p.Report.Time != 0 {
			reckonings = append(reckonings, p.Report.Time+age)
		}
	}
	if len(walls) < roster.Majority() {
		return
	}
	heard := boundsOf(walls, roster.Majority())
	c.prove(heard, now)
	known := fallIn(c.AgreedAt(now), reckonings, roster.Majority())
	if known == 0 {
		// Earlier boots' reckonings have missed every correction since. So they are no better than clocks, and a majority must agree.
		known, _ = correct(0, inherited, roster.Majority())
	}
	// With no reckoning, only the clocks can tell how long ago the last time was logged.
	if floor := c.floor.Load(); known != 0 || heard.latest <= floor+int64(mostDoubt) {
		known = max(known, floor)
	}
	if t, ok := correct(known, walls, roster.Majority()); ok {
		c.reckon(t, now, roster.Counted())
	}
}

// fallIn returns a voter's own reckoning, unless it has none, or is far from the latest that a majority has reached, or all if they are fewer.
// So one that restarts gets the time from those that stayed up, and timers that ran fast in a cut move nothing. It ignores a small
// difference, or the voters would pass the network's delay round and round.
func fallIn(own int64, others []int64, majority int) int64 {
	if own != 0 {
		others = append(others, own)
	}
	if len(others) == 0 {
		return 0
	}
	slices.Sort(others)
	if reached := others[max(len(others)-majority, 0)]; max(reached-own, own-reached) > closeBy {
		return reached
	}
	return own
}

// correct returns the time, given what was known of it, or 0, and the clocks that are heard.
func correct(known int64, walls []int64, majority int) (t int64, ok bool) {
	if len(walls) < majority {
		return 0, false
	}
	heard := boundsOf(walls, majority)
	if known == 0 && uint64(heard.latest-heard.earliest) > uint64(mostDoubt) { // unsigned, since the gap may pass 292 years
		return 0, false // there is no telling which is right
	}
	// Elapsed time may itself run fast, so any clock that is just behind holds it back.
	if i, _ := slices.BinarySearch(walls, known-closeBy); i < len(walls) && walls[i] < known {
		known = max(walls[i], known-mostDrag)
	}
	return heard.nearest(known), true
}
