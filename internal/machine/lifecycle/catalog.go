// Package lifecycle is the life of a ledger's rules: how a module is staged, voted on, activated or scheduled, judged on probation
// and rolled back, and which passes over the entries, such as migrations and jobs, are outstanding.
//
// All of that is in a Catalog, which is replicated state. A catalog never changes. Each of its With methods returns the catalog
// that follows a command, or else a refusal, and uses only its arguments. So:
//
//   - A command that is refused, or meets the host's trouble, has changed nothing.
//   - Workers and other goroutines read a catalog without locks.
//   - A snapshot, or the undo log of a batch, needs only to keep a pointer.
//
// The package sees no record and runs no rules. Package machine does that, and tells it the little that it must know in a Turn.
//
//	stage.go, votes.go         a module arrives, and the voters say whether they can run it
//	activate.go, fit.go        it becomes the next version, if it can follow the active one
//	schedule.go                or it waits for a set time
//	probation.go, referees.go  verdicts, and which earlier rules a probation consults
//	rollback.go, held.go       the way back, and what becomes of a repair's steps then
//	registry.go, inherited.go  the tables and timers that entries hold
//	passes.go, jobs.go         the running pass
//	places.go, timers.go       the order of an entry's steps, and whose code runs each
//	modules.go, needed.go      the modules' bytes, and which of them must be kept compiled
package lifecycle

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/schema"
)

// A Catalog describes the versions, the staged modules and the running pass at one index, with the settings that they are under.
// It is immutable.
type Catalog struct {
	settings.Settings
	*Registry

	Versions  []Version // oldest first; the last is active
	Staged    []Staged  // oldest first
	Migration *Migration
	Schedule  *Schedule

	// RepairNeeded says that a repair was rolled back, by hand or by its probation. Until
	// another repair comes, the migration stays paused, and nothing may convert a record.
	RepairNeeded bool

	seed        uint64    // of its hash
	modules     []module  // of the versions
	versionsSum table.Sum // kept apart, so that only a change of versions hashes them
	sum         table.Sum
	broken      error
}

// A Turn is what a change of the catalog must know of the rest of the state, when its command's turn comes.
type Turn struct {
	Index       uint64 // of the command
	Time        int64
	Entries     uint64 // in all
	Unconverted uint64 // entries that await the running pass
	// Counted is what a running probation would have to show if it were cut short now. Discounted of those calls prove nothing.
	Counted    protocol.Tally
	Discounted uint32
	Load       LoadFunc
}

// New returns the catalog of a new cluster, whose first version has a module with a description.
func New(s settings.Settings, seed uint64, time int64, wasm []byte, d *schema.Description) (*Catalog, error) {
	first := Version{
		Number: 1, Module: protocol.HashOf(wasm), Size: uint32(len(wasm)), First: 1, Why: protocol.ByGenesis, ActivatedAt: time, Description: d,
	}
	c := Catalog{Settings: s, seed: seed}
	c.setVersions([]Version{first}, []module{{newCode(wasm), newBlob(d.Bytes())}})
	c.setRegistry(Registry{})
	if err := c.Registry.check(); err != nil {
		return nil, err
	}
	return c.sealed(), nil
}

// sealed ends every change. It completes a changed copy of a catalog with all that is derived from the rest.
func (c Catalog) sealed() *Catalog {
	e := make(codec.Encoder, 0, 512)
	e.Sum(c.versionsSum.Plus(c.ListsSum()))
	c.encodeWork(&e)
	c.sum = table.Hash(e, c.seed)
	c.RepairNeeded = c.Migration != nil && c.Migration.state == awaitsRepair
	c.broken = c.checkPass()
	return &c
}

// Sum returns the hash that stands for the catalog, and for its settings, in the digest.
func (c *Catalog) Sum() table.Sum { return c.sum }

// Broken returns an error if an invariant of the running pass does not hold. No command may then run.
func (c *Catalog) Broken() error { return c.broken }

// Active returns the version that runs the next command.
func (c *Catalog) Active() *Version { return &c.Versions[len(c.Versions)-1] }

// Layout returns the active version's layout of the table "record".
func (c *Catalog) Layout() uint32 { return c.Active().Description.Layout }

// Suppose returns the catalog that would follow a command at a logged time, so that its steps can be tried on copies of entries.
// The command is a Job, or an Activate that has been judged already, with its module and that module's description.
// The error says why a job would be refused.
//
// If the command begins a pass, the running one is taken to have ended: settle entries under c first, and leave out the stuck ones.
func (c *Catalog) Suppose(body command.Body, wasm []byte, d *schema.Description, time int64) (*Catalog, error) {
	turn := Turn{Index: 1, Time: time, Entries: 1} // With no entries, a pass would end as it began.
	next := *c
	next.Schedule = nil
	job, isJob := body.(command.Job)
	if isJob || !c.keepsLayouts(d) {
		next.Migration = nil
	}
	if isJob {
		return next.sealed().WithJob(job, "", turn)
	}
	a := Activation{Activate: body.(command.Activate)}
	a.Module, a.Replaces, a.Probation = protocol.HashOf(wasm), c.Active().Number, protocol.Terms{}
	supposed := Staged{Module: a.Module, Size: uint32(len(wasm)), Complete: true, code: newCode(wasm)}
	next.Staged = slices.Insert(slices.Clone(c.Staged), 0, supposed)
	return next.sealed().withVersion(&a, d, protocol.ByUpgrade, 0, turn), nil
}
