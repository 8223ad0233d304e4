package machine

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
// At level 4 a repair also moves every outstanding step to its own version, where a raise leaves it. reorder.go says when that does harm.

// An instant is a place in the order of an entry's steps and calls.
type instant struct {
	version uint32
	time    int64
}

func (m instant) before(other instant) bool {
	return m.version < other.version || m.version == other.version && m.time < other.time
}

// now is the instant of a call.
func (u *upgrades) now(time int64) instant { return instant{uint32(len(u.versions)), time} }

// place is the instant of a step that fell due under a version.
func (u *upgrades) place(version uint32, time int64) instant {
	if !release.StepsKeepTheirPlaces.At(u.level) {
		return instant{max(version, u.registry.repair), time}
	}
	return instant{max(version, u.registry.movedTo), time}
}

// placeOf is the instant of a timer. If the timer waits, its version may be yet to come.
func (u *upgrades) placeOf(t entry.Timer) instant {
	return u.place(max(u.registry.owner(t.Due), t.After+1), t.Due)
}

// passStart is the last instant before the running pass.
func (u *upgrades) passStart() instant {
	g := u.migration
	if g.Kind == Converting {
		return instant{g.began - 1, math.MaxInt64}
	}
	return u.place(g.began, g.StartedAt)
}

// nextTimer returns the timer of an entry that comes first, unless that is after an instant. Of those that tie, it is the one with the lowest id.
func (u *upgrades) nextTimer(e *entry.Entry, until instant) (next entry.Timer, first instant, found bool) {
	for _, t := range e.Timers {
		at := u.placeOf(t)
		if !until.before(at) && (!found || at.before(first)) {
			next, first, found = t, at, true
		}
	}
	return next, first, found
}

// timerCode returns the version whose code runs a timer that has its place under a version.
// A repair that came during a migration cannot read an entry in the old layout.
func (u *upgrades) timerCode(id uint8, place uint32, oldLayout bool) uint32 {
	switch r := u.registry; {
	case !oldLayout:
		return max(place, r.repair)
	case place > r.oldLayoutRepair || !r.oldHoldEnded:
		return max(place, r.oldLayoutRepair)
	case r.hasTimer(r.Converted-1, id): // The last rules that can read the entry stand in for the repair that ended the hold.
		return r.Converted - 1
	}
	return place
}

// findRepairs derives, from the versions, what a registry knows of repairs beside the latest.
func (u *upgrades) findRepairs(r *Registry) {
	// Level 4 let the layout change over the timers of a repair that was rolled back. No other repair can read those, so they keep its code.
	dropped := func(repair uint32) bool { return u.rolledBack(repair) && (repair != r.movedTo || repair > r.Converted) }
	r.repairDropped, r.oldLayoutRepair = dropped(r.repair), 0
	for _, v := range u.versions[:r.Converted] {
		if v.Repair {
			r.oldLayoutRepair = v.Number
		}
	}
	r.oldHoldEnded = r.repair > r.Converted && dropped(r.oldLayoutRepair)
}

// converting reports whether the entries that await the running pass are in an old layout.
func (u *upgrades) converting() bool { return u.migration != nil && u.migration.Kind == Converting }
