package consensus

import (
	"cmp"
	"errors"

	"go.etcd.io/raft/v3/raftpb"
)

// ErrDamaged means that stored bytes are proven not to be those that were written.
var ErrDamaged = errors.New("damaged on disk")

// Position names one batch, which is one Raft entry.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Compare goes by terms first, as Raft does to tell which log is more up to date.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

func (p Position) before(q Position) bool { return p.Compare(q) < 0 }

// HardState is what Raft must remember besides its log.
type HardState struct{ Term, Vote, Commit uint64 }

// Saved is what a disk holds when a replica starts.
type Saved struct {
	HardState
	// Blank marks a disk that was found empty, and has not been proven since.
	Blank bool
	// Doubt is nil unless the disk may have lost writes that it had synced.
	Doubt *Doubt
	// History is the one that the log belongs to.
	History History
	// Rolls are the last one that is known to be committed, and all after it.
	Rolls []PackedRoll
	// Witness is the one in the machine's memory, or nil if this machine keeps none.
	Witness *Witness
	// LeftWitness names the machine on which the disk was last proven, if that may not be this one (rule 18).
	LeftWitness string
	// Base is the position just before the first batch kept.
	Base Position
	// Terms holds, for each term in the log, its first batch after Base.
	Terms []Position
	// Last is the index of the last batch, or Base.Index if there is none.
	Last uint64
}

// Write is one atomic change to a disk. Its parts apply in the order below.
type Write struct {
	// Reset discards the whole log, and makes this position its base.
	Reset *Position
	// Entries replace everything from the first one's index on.
	Entries []*raftpb.Entry
	// Hard replaces the hard state.
	Hard *HardState
	// History replaces the history.
	History *History
	// Rolls replace the rolls, unless they are nil.
	Rolls []PackedRoll
	// Proven clears the blank mark.
	Proven bool
	// Trim discards the log up to and including this position, the new base.
	Trim *Position
	// Witness replaces the one in the machine's memory, once the rest is synced.
	// Of the writes that a voter saves together, the last has one.
	Witness *Witness
}

// SnapshotMeta says which state a snapshot holds.
type SnapshotMeta struct {
	// Position is the last batch in the state.
	Position
	// Decided is a term by which that batch was known to be final. A leader of
	// an earlier term may hold another batch there.
	Decided uint64 `json:"decided"`
	// History is the one that its writer followed, for a disk that loses its log.
	History PackedHistory `json:"history,omitempty"`
	// Roll is the last one up to that batch.
	Roll PackedRoll `json:"roll,omitempty"`
	// Command is the index of the last command in the state.
	Command uint64 `json:"command"`
	// Version is the version of the rules that comes next.
	Version uint32 `json:"version"`
	// Level is the state's format level.
	Level int `json:"level,omitempty"`
	// Unconverted counts the records that a migration has yet to convert. Its
	// cursor is in the state itself.
	Unconverted uint64 `json:"unconverted"`
	// Order is the number of the operator's order that chose this state, if one did.
	Order uint64 `json:"order,omitempty"`
	// Archive names the one for which an archiver saved it, if any.
	Archive string `json:"archive,omitempty"`
}
