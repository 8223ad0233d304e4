package lifecycle

import (
	"math"

	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/release"
)

// Each step has a place in its key's order, and code that runs it. One rule relates them:
//
//	A step's place is fixed when it falls due. A repair chooses its code, and never its place.
//
// The place is an instant: the version that was active when the step fell due, and the time. A timer that fails,
// or that its version lacks, falls due again with the next version. The code is that of the place's version, or else
// of the latest repair since then that can read the entry. Migration.Version names the code of a pass.
//
// At level 4 a repair also moves every outstanding step to the repair's own version. Those steps stay there after the level is raised.

// An Instant is a place in the order of an entry's steps and calls.
type Instant struct {
	Version uint32
	Time    int64
}

func (i Instant) before(other Instant) bool {
	return i.Version < other.Version || i.Version == other.Version && i.Time < other.Time
}

// Now is the instant of a call.
func (c *Catalog) Now(time int64) Instant { return Instant{uint32(len(c.Versions)), time} }

// place is the instant of a step that fell due under a version.
func (c *Catalog) place(version uint32, time int64) Instant {
	if !release.StepsKeepTheirPlaces.At(c.Level) {
		return Instant{max(version, c.repair), time}
	}
	return Instant{max(version, c.movedTo), time}
}

// placeOf is the instant of a timer. If the timer waits, its version may be yet to come.
func (c *Catalog) placeOf(t entry.Timer) Instant {
	return c.place(max(c.owner(t.Due), t.After+1), t.Due)
}

// PassStart is the last instant before the running pass.
func (c *Catalog) PassStart() Instant {
	g := c.Migration
	if g.Kind == Converting {
		return Instant{g.began - 1, math.MaxInt64}
	}
	return c.place(g.began, g.StartedAt)
}

// NextTimer returns the timer of an entry that comes first, unless that is after an instant. Of those that tie, it is the one with the lowest id.
func (c *Catalog) NextTimer(e *entry.Entry, until Instant) (next entry.Timer, first Instant, found bool) {
	for _, t := range e.Timers {
		at := c.placeOf(t)
		if !until.before(at) && (!found || at.before(first)) {
			next, first, found = t, at, true
		}
	}
	return next, first, found
}

// FirstToRun returns the first version that has a timer, from the timer's place on. If there is none, that is one yet to come.
func (c *Catalog) FirstToRun(t entry.Timer) uint32 {
	version := c.placeOf(t).Version
	for int(version) <= len(c.Versions) && !c.HasTimer(version, t.ID) {
		version++
	}
	return version
}

// TimerCode returns the version whose code runs a timer that has its place under a version.
// A repair that came during a migration cannot read an entry in the old layout.
func (c *Catalog) TimerCode(id uint8, place uint32, oldLayout bool) uint32 {
	switch r := c.Registry; {
	case !oldLayout:
		return max(place, r.repair)
	case place > r.oldLayoutRepair || !r.oldHoldEnded:
		return max(place, r.oldLayoutRepair)
	case r.HasTimer(r.Converted-1, id): // The last rules that can read the entry stand in for the repair that ended the hold.
		return r.Converted - 1
	}
	return place
}

// findRepairs derives, from the versions, what a registry knows of repairs beside the latest.
func (c *Catalog) findRepairs(r *Registry) {
	// Level 4 let the layout change over the timers of a repair that was rolled back. No other repair can read those, so they keep its code.
	dropped := func(repair uint32) bool { return c.rolledBack(repair) && (repair != r.movedTo || repair > r.Converted) }
	r.repairDropped, r.oldLayoutRepair = dropped(r.repair), 0
	for _, v := range c.Versions[:r.Converted] {
		if v.Repair {
			r.oldLayoutRepair = v.Number
		}
	}
	r.oldHoldEnded = r.repair > r.Converted && dropped(r.oldLayoutRepair)
}

// PassPlace returns the version under which the steps of the running pass have their place.
func (c *Catalog) PassPlace() uint32 {
	return c.place(c.Migration.began, c.Migration.StartedAt).Version
}
