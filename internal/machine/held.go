package machine

import (
	"fmt"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
)

// When a repair is rolled back, the steps that it took over have no code to trust: its own is being dropped, and the
// code before needed repair. Those that are still outstanding are held until another repair, and their keys are stuck.

// dropsRepair reports whether a return to a version of the active layout leaves the running pass with no code to trust.
func (c *Catalog) dropsRepair(v *Version) bool {
	switch g := c.upgrades.migration; {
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
	if slices.ContainsFunc(c.Versions[c.Migration.Version:], func(v Version) bool { return v.Why == protocol.ByProbation && v.Restores < c.Migration.Version }) {
		fate = "failed its probation"
	}
	return fmt.Sprintf("the repair in version %d %s", c.Migration.Version, fate)
}

// rolledBack reports whether some rollback has returned to rules from before a version.
func (u *upgrades) rolledBack(version uint32) bool {
	return slices.ContainsFunc(u.versions[version:], func(v Version) bool { return v.Restores != 0 && v.Restores < version })
}

// HoldsTimers reports whether the latest repair has been rolled back, so that any timers which are left from before it are held.
func (c *Catalog) HoldsTimers() bool { return c.upgrades.holdsTimers() }

func (u *upgrades) holdsTimers() bool {
	return u.registry.repairDropped && release.DroppedRepairHoldsSteps.At(u.level)
}

// holdsEntry reports whether a stored entry has a timer that is held.
func (u *upgrades) holdsEntry(stored table.Record) bool {
	var e entry.Entry
	return u.holdsTimers() && u.registry.Decode(&e, stored) == nil && slices.ContainsFunc(e.Timers, u.tookOver)
}

// tookOver reports whether a timer was due before the latest repair, and is yet to be run by it.
func (u *upgrades) tookOver(t entry.Timer) bool {
	r := u.registry
	return t.Due < r.starts[r.repair-1] && r.declaredBetween(t.ID, u.placeOf(t).version-1, r.repair+1)
}

// anyTimerHeld reports whether some key may have a timer that is held.
func (c *Catalog) anyTimerHeld(contents *Contents) bool {
	return c.HoldsTimers() && (contents.Earliest < c.starts[c.repair-1] || c.retriedBefore(c.repair+1, contents))
}

// declaredBetween reports whether any version between two others has a timer.
func (r *Registry) declaredBetween(id uint8, after, before uint32) bool {
	return slices.ContainsFunc(r.bindings[min(after, before-1):before-1], func(b *binding) bool { return slices.Contains(b.timers, id) })
}

// retriedBefore reports whether some timer waits for a version that comes before another.
func (c *Catalog) retriedBefore(version uint32, contents *Contents) bool {
	return slices.ContainsFunc(contents.Waiting, func(w table.WaitCount) bool { return c.declaredBetween(w.ID, w.After, version) })
}
