package lifecycle

import (
	"fmt"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
)

// When a repair is rolled back, the steps that it took over have no code that can be trusted. The repair's code has just been
// withdrawn, and the code before it was faulty. So the steps that are still outstanding are held until another repair, and their keys are stuck.

// dropsRepair reports whether a return to a version of the active layout leaves the running pass with no code to trust.
func (c *Catalog) dropsRepair(v *Version) bool {
	switch g := c.Migration; {
	case g == nil || g.Version <= v.Number:
		return false
	case g.Kind == Converting:
		return release.DroppedRepairHolds.At(c.Level)
	default:
		return release.DroppedRepairHoldsSteps.At(c.Level) && g.Version != g.began && !c.lastJob().Stopped
	}
}

// DroppedRepair says why RepairNeeded is set.
func (c *Catalog) DroppedRepair() string {
	fate := "was rolled back"
	undidIt := func(v Version) bool { return v.Why == protocol.ByProbation && v.Restores < c.Migration.Version }
	if slices.ContainsFunc(c.Versions[c.Migration.Version:], undidIt) {
		fate = "failed its probation"
	}
	return fmt.Sprintf("the repair in version %d %s", c.Migration.Version, fate)
}

// rolledBack reports whether some rollback has returned to rules from before a version.
func (c *Catalog) rolledBack(version uint32) bool {
	return slices.ContainsFunc(c.Versions[version:], func(v Version) bool { return v.Restores != 0 && v.Restores < version })
}

// HoldsTimers reports whether the latest repair has been rolled back, so that any timers which are left from before it are held.
func (c *Catalog) HoldsTimers() bool {
	return c.repairDropped && release.DroppedRepairHoldsSteps.At(c.Level)
}

// HoldsEntry reports whether a stored entry has a timer that is held.
func (c *Catalog) HoldsEntry(stored table.Record) bool {
	var e entry.Entry
	return c.HoldsTimers() && c.Decode(&e, stored) == nil && slices.ContainsFunc(e.Timers, c.tookOver)
}

// tookOver reports whether a timer was due before the latest repair, and is yet to be run by it.
func (c *Catalog) tookOver(t entry.Timer) bool {
	r := c.Registry
	return t.Due < r.starts[r.repair-1] && r.declaredBetween(t.ID, c.placeOf(t).Version-1, r.repair+1)
}

// anyTimerHeld reports whether some key may have a timer that is held.
func (c *Catalog) anyTimerHeld(contents *Contents) bool {
	return c.HoldsTimers() && (contents.Earliest < c.starts[c.repair-1] || c.retriedBefore(c.repair+1, contents))
}

// declaredBetween reports whether any version between two others has a timer.
func (r *Registry) declaredBetween(id uint8, after, before uint32) bool {
	return slices.ContainsFunc(r.bindings[min(after, before-1):before-1], func(b *Binding) bool { return slices.Contains(b.Timers, id) })
}

// retriedBefore reports whether some timer waits for a version that comes before another.
func (c *Catalog) retriedBefore(version uint32, contents *Contents) bool {
	return slices.ContainsFunc(contents.Waiting, func(w table.WaitCount) bool { return c.declaredBetween(w.ID, w.After, version) })
}

// HoldsTimer reports whether a timer is held, given the version under which it has its place.
func (c *Catalog) HoldsTimer(t entry.Timer, place uint32) bool {
	return c.HoldsTimers() && c.tookOver(t) && c.HasTimer(place, t.ID)
}
