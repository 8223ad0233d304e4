package lifecycle

import (
	"fmt"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/refusal"
)

// This file has the changes of a running pass. The machine takes the entries through it, and reports here.

// changePass gives a catalog that is being changed its own copy of the running pass.
func (c *Catalog) changePass() *Migration {
	g := *c.Migration
	c.Migration = &g
	return &g
}

// withSweep puts the sweep in a state, unless there is none or it awaits a repair.
func (c Catalog) withSweep(s passState) *Catalog {
	if c.Migration != nil && c.Migration.state != awaitsRepair {
		c.changePass().enter(s)
	}
	return c.sealed()
}

var errNoMigration = refusal.New(protocol.NoMigration, "no migration is running")

// WithPause stops the sweep, and refuses if there is none.
func (c *Catalog) WithPause() (*Catalog, error) {
	if c.Migration == nil {
		return nil, errNoMigration
	}
	return c.Paused(), nil
}

// Paused returns the catalog with its sweep stopped, if it has one. Entries still take the pass when a command touches them.
func (c *Catalog) Paused() *Catalog { return c.withSweep(awaitsOperator) }

// WithRoom resumes a sweep that the ceiling has paused, if that and the quota both leave room. room is what is left of the quota.
func (c *Catalog) WithRoom(room int64) *Catalog {
	if g := c.Migration; g != nil && g.AwaitsRoom && room+c.Overdraft(c.Ceiling.NewRecords) > 0 {
		return c.withSweep(sweeping)
	}
	return c
}

// A SweepStep is what one step of the sweep has done.
type SweepStep struct {
	Cursor       string   // the last key that it passed
	Stuck        []string // the keys whose conversion failed
	JobFailures  uint64
	Left         uint64 // entries that still await the pass
	Room, Growth int64  // what the records had left of their quota before it, and the bytes that it added
}

// WithSweepStep counts the step at an index. It pauses a sweep that has run out of room, and ends one that has no entry left.
func (c *Catalog) WithSweepStep(step SweepStep, index uint64) *Catalog {
	next := *c
	g := next.changePass()
	g.Cursor, g.Left, g.Failed = step.Cursor, step.Left, g.Failed+step.JobFailures
	for _, key := range step.Stuck {
		g.addStuck(key)
	}
	switch {
	case g.Left == 0:
		return next.WithPassEnded(index)
	case g.Swept():
	case c.RoomToConvert(step.Growth, 0) > step.Room:
		g.enter(awaitsOperator)
	case c.RoomToConvert(step.Growth, c.Ceiling.NewRecords) > step.Room:
		g.enter(awaitsRoom)
	}
	return next.sealed()
}

// WithJobFailures adds to the rows that the running job has skipped.
func (c *Catalog) WithJobFailures(n uint64) *Catalog {
	next := *c
	next.changePass().Failed += n
	return next.sealed()
}

// WithoutStuck stops counting a stuck entry, which a call has got rid of.
func (c *Catalog) WithoutStuck(key string) *Catalog {
	next := *c
	g := next.changePass()
	g.Stuck, g.Left = g.Stuck-1, g.Left-1
	g.StuckKeys = slices.DeleteFunc(slices.Clone(g.StuckKeys), func(listed string) bool { return listed == key })
	return next.sealed()
}

// WithPassEnded records that the command at an index has left no entry that awaits the running pass.
func (c *Catalog) WithPassEnded(index uint64) *Catalog {
	next, g := *c, c.Migration
	next.Migration = nil
	switch g.Kind {
	case Converting:
		versions := slices.Clone(c.Versions)
		for i := range versions {
			if v := &versions[i]; v.Number == g.began || v.Number > g.began && v.Repair {
				v.MigratedAt = index
			}
		}
		next.setVersions(versions, c.modules)
	case RunningJob:
		r := *c.Registry
		r.Jobs = slices.Clone(r.Jobs)
		r.lastJob().EndedAt, r.lastJob().Failed = index, g.Failed
		next.setRegistry(r)
	}
	return next.sealed()
}

// refuseBehindPass refuses a command that would begin a pass while one runs.
func (c *Catalog) refuseBehindPass() error {
	g := c.Migration
	var name string
	switch {
	case g.Kind == RunningJob:
		name = fmt.Sprintf("job %s (%s)", c.lastJob().Name, c.lastJob().ID)
	case g.Kind == Dropping:
		name = fmt.Sprint("the dropping of ", &c.Tables[g.Dropped])
	case g.From == g.To:
		name = "the migration of table " + c.Tables[g.Tables[0]].Name
	default:
		name = fmt.Sprint("the migration to layout ", g.To)
	}
	switch {
	case g.Paused:
		return refusal.ForNow(protocol.MigrationRunning, "%s is paused; resume it first", name)
	case g.Swept() && g.From != g.To:
		return refusal.ForNow(protocol.MigrationRunning, "%d records are stuck on their way to layout %d; repair that conversion first", g.Stuck, g.To)
	case g.Swept():
		return refusal.ForNow(protocol.MigrationRunning, "%d records are stuck in %s; upgrade with a repair first", g.Stuck, name)
	}
	return refusal.ForNow(protocol.MigrationRunning, "%s is still running; try again when it has ended", name)
}
