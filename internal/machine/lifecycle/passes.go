package lifecycle

import (
	"errors"
	"fmt"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/entry"
)

// Migration is the running pass: one step that every entry takes, and that some have yet to. One runs at a time.
type Migration struct {
	Kind      PassKind
	Version   uint32 // whose code runs: the one that began the pass, or its latest repair
	From, To  uint32 // layouts of the table "record"; equal unless the pass converts it
	StartedAt int64  // the time that its steps see
	Total     uint64 // entries at the start
	Left      uint64 // entries that awaited it at the last sweep step, the stuck ones included
	Stuck     uint64 // records whose conversion failed
	StuckKeys []string
	Paused    bool // sweep steps do nothing, until it is resumed
	// AwaitsRoom says that only the ceiling has paused it, and so a ceiling that leaves room resumes it.
	AwaitsRoom bool

	Tables  []uint8 // the ids of those that it converts
	KeepOld bool    // an entry is stuck if its old rows do not fit; a repair may clear this, and such entries then lose them
	Dropped uint8   // the id of the table that it removes
	Failed  uint64  // rows for which its job has failed

	// The sweep goes through the entries in the table's order, and Cursor is the last key that it passed, or empty.
	// Every entry up to there that still awaits the pass is stuck, and has been counted. One beyond it that will be stuck
	// refuses commands all the same, since they try its conversion. But only the sweep counts, so none is counted twice.
	Cursor string
	Kept   []uint8 // for each of Tables, the one that keeps its old rows; empty if they are not kept

	state passState
	began uint32 // the version that changed the layouts, or else was active at the start
}

// MaxStuckKeys bounds the keys that a Migration lists.
const MaxStuckKeys = 1000

// A PassKind says what a pass does to each entry.
type PassKind uint8

// The kinds.
const (
	Converting PassKind = iota // changes the layouts of some tables
	RunningJob                 // runs the last of the registry's Jobs
	Dropping                   // removes the rows of a kept table
)

// A passState says whether a pass's sweep goes on, or what it waits for. Snapshots hold these numbers.
type passState uint8

const (
	sweeping passState = iota
	awaitsOperator
	awaitsRepair // see Catalog.RepairNeeded
	awaitsRoom
)

// Swept reports whether only stuck records are left, so that more sweep steps would do nothing.
func (g *Migration) Swept() bool { return g.Left == g.Stuck }

// enter is the only way in which a pass changes its state.
func (g *Migration) enter(s passState) {
	g.state, g.Paused, g.AwaitsRoom = s, s != sweeping, s == awaitsRoom
}

// Sweeping reports whether a sweep step would have anything to do.
func (c *Catalog) Sweeping() bool {
	return c.Migration != nil && !c.Migration.Swept() && !c.Migration.Paused
}

// AwaitsPass reports whether the running pass has yet to reach an entry, given its layout number.
func (c *Catalog) AwaitsPass(layout uint32) bool {
	return c.Migration != nil && entry.Stamp(layout) != entry.Stamp(c.Stamp)
}

// Converting reports whether the entries that await the running pass are in an old layout.
func (c *Catalog) Converting() bool { return c.Migration != nil && c.Migration.Kind == Converting }

// A PassCode is all that taking an entry through the running pass depends on, beside the entry.
type PassCode struct {
	module       protocol.Hash
	version      uint32
	stamp        uint32
	startedAt    int64
	registry     *Registry // unless entries are plain and the pass converts them, when a later version makes no difference
	level        int
	repairNeeded bool
}

// PassCode is zero while no pass runs. Work that was done ahead of the sweep stays valid until it changes.
func (c *Catalog) PassCode() PassCode {
	g, r := c.Migration, c.Registry
	if g == nil {
		return PassCode{}
	}
	if r.Plain() && g.Kind == Converting {
		r = nil
	}
	return PassCode{c.Versions[g.Version-1].Module, g.Version, c.Stamp, g.StartedAt, r, c.Level, g.state == awaitsRepair}
}

// findKept sets the tables that keep the migration's old rows.
func (g *Migration) findKept(r *Registry) {
	g.Kept = nil
	for _, id := range g.Tables {
		if kept := r.findKept(r.Tables[id].Name, r.Tables[id].Layout-1); kept >= 0 {
			g.Kept = append(g.Kept, uint8(kept))
		}
	}
}

func (g *Migration) addStuck(key string) {
	g.Stuck++
	if len(g.StuckKeys) < MaxStuckKeys {
		g.StuckKeys = append(slices.Clip(g.StuckKeys), key)
	}
}

// ConvertsOnlyTheRecord reports whether the running conversion can make no other row, no timer and no event.
func (c *Catalog) ConvertsOnlyTheRecord() bool {
	r := c.Registry
	others := len(r.Timers) > 0 || slices.ContainsFunc(r.Tables[1:], func(t Table) bool { return !t.Kept })
	return !others && len(c.Versions[c.Migration.Version-1].Description.Events) == 0
}

// OwnAllConverted reports whether the rows of some tables own every row and timer that the running conversion could make,
// or that the call could go on to read.
func (c *Catalog) OwnAllConverted(tables []uint8) bool {
	r := c.Registry
	return !slices.ContainsFunc(slices.Concat(r.bindings[c.Migration.Version-1].Tables, r.bindings[c.Active().Number-1].Tables), func(id uint8) bool {
		return !slices.Contains(tables, r.Tables[id].Owner)
	})
}

// PassRepairedSince reports whether the running pass has the code of a repair that came after a version.
func (c *Catalog) PassRepairedSince(version uint32) bool {
	return c.Migration != nil && c.Migration.Version > max(version, c.Migration.began)
}

// checkPass says which invariant of the running pass is broken, or returns nil. Steps rely on each, and would otherwise
// panic or run the wrong code, on every replica at once.
func (c *Catalog) checkPass() error {
	g, r := c.Migration, c.Registry
	jobRuns := len(r.Jobs) > 0 && r.lastJob().EndedAt == 0
	switch {
	case jobRuns != (g != nil && g.Kind == RunningJob):
		return errors.New("the list of jobs and the running pass disagree on whether a job runs")
	case g == nil:
	case g.began == 0 || g.began > g.Version || int(g.Version) > len(c.Versions):
		return fmt.Errorf("the running pass began under version %d, and has the code of version %d", g.began, g.Version)
	case (g.Kind == Converting) != (len(g.Tables) > 0) || g.Kind == Converting && g.began != r.Converted:
		return errors.New("the running pass is at odds with the latest change of layout")
	case slices.ContainsFunc(g.Tables, func(id uint8) bool { return !r.HasTable(g.began, id) || !r.HasTable(g.Version, id) }):
		return errors.New("the running migration converts a table that its code lacks")
	case g.Kind == Dropping && (int(g.Dropped) >= len(r.Tables) || !r.Tables[g.Dropped].Kept):
		return errors.New("the running pass drops a table that is not a kept one")
	case jobRuns && (!c.hasLastJob(g.began) || !r.lastJob().Stopped && !c.hasLastJob(g.Version)):
		return fmt.Errorf("the code of the running pass lacks its job %s", r.lastJob().Name)
	}
	return nil
}

func (c *Catalog) hasLastJob(version uint32) bool {
	_, found := c.Versions[version-1].Description.Job(c.lastJob().Name)
	return found
}
