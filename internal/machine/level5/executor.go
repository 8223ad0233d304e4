package level5

import (
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/machine/table"
)

// An Executor runs earlier rules, in the turn of the call that is being counted. It changes no state. Its errors are the host's trouble.
type Executor interface {
	// Catalog returns the one that its runs use, which is that of the start of the block.
	Catalog() *lifecycle.Catalog
	// Stored returns an entry of the state, as the call met it.
	Stored(key []byte) (table.Record, bool)

	// RefereesFail reports whether the earlier rules fail the call too, on the state's entries.
	RefereesFail() (bool, error)
	// SecondOpinion says what they make of the call, which has been declined.
	SecondOpinion() (outcomes.Opinion, error)

	// Call runs a method under the proven rules. Those also stand in for any later code of its keys' timers.
	Call(proven uint32, at lifecycle.Instant, method, by, args []byte, entries Entries) (refused, failed bool, err error)
	// RunTimers runs only the timers of a key.
	RunTimers(proven uint32, at lifecycle.Instant, key []byte, entries Entries) error
	// Store puts the writes of the latest of those two runs in its entries. It reports whether that run ended early, with a retryable refusal.
	Store() (endedEarly bool)
	// Touched returns the entries of the latest run, which may be a referee's.
	Touched() []Touched
	// Burned returns about what that run and its steps have really burned.
	Burned() int64

	// TakeThroughPass takes an entry through a catalog's running pass. proven may be 0, for no stand-in.
	// The record is valid until its next use.
	TakeThroughPass(c *lifecycle.Catalog, proven uint32, stored table.Record) (Passed, error)
}

// Entries are where a run reads, and stores its writes.
type Entries interface {
	Get(key []byte) (table.Record, bool)
	Put(table.Record)
	Delete(key []byte)
}

// Touched is an entry that a run has used.
type Touched struct {
	Key     []byte
	Read    TableSet     // the tables whose rows the run read
	Changed bool         // by its steps
	Settled table.Record // what those made of it; without a key if they left it empty
}

// Passed is what a pass has made of an entry.
type Passed struct {
	table.Record
	Exists  bool
	Stopped bool // it did not get through
	Burned  int64
}

// A TableSet holds tables by their ids.
type TableSet [4]uint64

// Add puts a table in the set.
func (s *TableSet) Add(id uint8) { s[id/64] |= 1 << (id % 64) }

func (s *TableSet) has(id uint8) bool { return s[id/64]&(1<<(id%64)) != 0 }
