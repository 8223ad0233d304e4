package machine

import (
	"slices"
	"time"

	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
)

// Level 4 does harm with some of an operator's commands, and its results cannot change. This file recognizes those commands,
// so that a replica can refuse them before they are ordered. No result depends on it.

// piledUp is the lag from which timers count as piled up. The background is seldom quite on time.
const piledUp = int64(time.Second)

// repairReorders says which steps would change places if a repair came at some time. It is empty if none would.
func (c *Catalog) repairReorders(contents *Contents, now int64) string {
	g := c.upgrades.migration
	switch {
	case release.StepsKeepTheirPlaces.At(c.Level):
	case g != nil && g.Kind == Converting && (contents.Earliest < c.starts[g.began-1] || c.retriedBefore(g.began, contents)):
		return "the conversion would overtake timers that were due before it"
	case g != nil && g.Kind != Converting && c.timersWaitBehind(g, contents):
		return "timers that wait for a later version would overtake the running job or drop"
	case contents.Earliest < now-piledUp && slices.ContainsFunc(contents.Waiting, contents.othersAreSet):
		return "timers that wait for a later version would overtake others that are overdue"
	}
	return ""
}

// timersWaitBehind reports whether some timer may have been due before a job or a drop, and yet have its place after it.
func (c *Catalog) timersWaitBehind(g *migration, contents *Contents) bool {
	lacked := func(id uint8) bool { return !c.hasTimer(g.began, id) }
	for id, set := range contents.Timers {
		if set > 0 && lacked(uint8(id)) && contents.Earliest <= g.StartedAt {
			return true
		}
	}
	return slices.ContainsFunc(contents.Waiting, func(w table.WaitCount) bool { return w.After >= g.began || lacked(w.ID) })
}

// othersAreSet reports whether any key has another timer than one that waits.
func (c *Contents) othersAreSet(w table.WaitCount) bool {
	for id, set := range c.Timers {
		if set > 0 && id != int(w.ID) {
			return true
		}
	}
	return false
}

// RollbackSkipsConversions reports whether, after a rollback, a write that does not read would lose what a sound record's conversion makes.
func (c *Catalog) RollbackSkipsConversions() bool {
	v, obstacle := c.Previous()
	return obstacle == nil && !release.WritesAwaitConversions.At(c.Level) && c.dropsRepair(v) &&
		c.Migration.From != c.Migration.To && !c.upgrades.convertsOnlyTheRecord()
}

// RepairWouldTakeJob reports whether a new job would meet a repair that was scheduled for something else.
func (c *Catalog) RepairWouldTakeJob() bool {
	s := c.Schedule
	return !release.RepairsSpareLaterPasses.At(c.Level) && s.Pending() && s.Repair && s.Replaces == c.Active().Number
}
