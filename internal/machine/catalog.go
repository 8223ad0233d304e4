package machine

import (
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/schema"
)

// Catalog describes the versions, the staged modules and the migration. It is immutable.
type Catalog struct {
	*Registry

	Versions  []Version // oldest first; the last is active
	Staged    []Staged  // oldest first
	Migration *Migration
	Schedule  *Schedule
	Revoked   map[string]Revocation // by name
	Relays    []string              // the calls that observers may pass on; empty if they may pass on any
	Trusted   []string              // the callers that may decide a probation alone, in order
	Limits    Limits
	Ceiling   Ceiling
	Level     int             // the format level
	Voters    voters.List     // empty until they first change
	Patience  voters.Patience // zero until an operator sets it

	// NeverVoted has a bit, by number, for each member that was removed as a learner, from level 4 on.
	NeverVoted uint64

	// RepairNeeded says that a repair was rolled back, by hand or by its probation. Until
	// another repair comes, the migration stays paused, and nothing may convert a record.
	RepairNeeded bool

	modules  []module // of the versions
	upgrades *upgrades
}

// Module returns the module of a version, or nil if it is damaged. The caller must not change it.
func (c *Catalog) Module(number uint32) []byte { return c.modules[number-1].code.bytes() }

// Active returns the version that runs the next command.
func (c *Catalog) Active() *Version { return &c.Versions[len(c.Versions)-1] }

// Sweeping reports whether a sweep step would have anything to do.
func (c *Catalog) Sweeping() bool {
	return c.Migration != nil && !c.Migration.Swept() && !c.Migration.Paused
}

// Find returns the staged module with the given hash, or nil.
func (c *Catalog) Find(module protocol.Hash) *Staged {
	for i := range c.Staged {
		if c.Staged[i].Module == module {
			return &c.Staged[i]
		}
	}
	return nil
}

// Version is a module and the range of indexes that it ruled.
type Version struct {
	Number      uint32 // from 1
	Module      protocol.Hash
	Size        uint32
	First, Last uint64 // Last is 0 while it is active
	ActivatedAt int64
	Request     ID // of the command that activated or scheduled it
	By          string
	Rehearsal   string // its verdict, as the operator's client gave it; empty if there was none
	Repair      bool
	Why         protocol.Why
	Restores    uint32 // the version whose rules it brought back, or 0
	Probation   protocol.Probation
	// MigratedAt is the index at which the migration that this version started
	// or repaired ended. It is 0 until then, and for a version that did neither.
	MigratedAt  uint64
	Description *schema.Description
}

// Staged is a module on its way to becoming a version.
type Staged struct {
	Module         protocol.Hash
	Size, Received uint32 // in bytes
	Complete       bool
	Votes          []Vote // by voter, from 1; see Catalog.Counts
}

// Vote is one voter's word on a staged module. It is zero until it is cast.
type Vote struct {
	Ready     bool
	Refusal   string
	Incapable bool
}

// Withdrawn takes the place of a voter's word that it is ready or incapable, from its next start until it has compiled the module again.
// It is stored as a word that it is incapable. To a client it is no vote, nor from level 5 on to an activation, nor from level 6 on to a schedule.
var Withdrawn = Vote{Refusal: "it has restarted, and is compiling the module again", Incapable: true}

// Cast reports whether the voter has voted.
func (v Vote) Cast() bool { return v != Vote{} }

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
	KeepOld bool    // an entry with no room for its old rows is stuck; after a repair without this, it goes on without them
	Dropped uint8   // the id of the table that it removes
	Failed  uint64  // rows for which its job has failed
}

// Swept reports whether only stuck records are left, so that more sweep steps would do nothing.
func (g *Migration) Swept() bool { return g.Left == g.Stuck }

// Checkpoint is the digest as it was after the command at Index.
type Checkpoint struct {
	Index  uint64
	Digest protocol.Digest
}

// Usage says how much the state holds.
type Usage struct {
	Layout  uint32 // the active one
	Records uint64 // in all
	// Unconverted of the records await the running pass, the stuck ones included. They are in the layout before, unless the pass KeepsLayout.
	Unconverted      uint64
	KeepsLayout      bool
	Bytes            uint64 // of keys and records
	Receipts         uint64
	ReceiptBytes     uint64         // in all
	LongReceiptBytes uint64         // of those, the long-lived receipts'
	Probation        protocol.Tally // so far, if the active version is on probation
	ShadowBytes      int64          // of that probation; no quota counts them
}

// Layouts counts the records by layout.
func (u Usage) Layouts() map[uint32]uint64 {
	if u.KeepsLayout {
		return map[uint32]uint64{u.Layout: u.Records}
	}
	counts := map[uint32]uint64{u.Layout: u.Records - u.Unconverted}
	if u.Unconverted > 0 {
		counts[u.Layout-1] = u.Unconverted
	}
	return counts
}

// Step is what one command did on this replica: evidence of where a fork began.
type Step struct {
	Index uint64
	Chain [16]byte // after the command
	Keys  []string // the first few that it wrote, if it was a call
}
