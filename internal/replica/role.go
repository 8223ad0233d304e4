package replica

import (
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/tree"
)

// orderedLog is the batches that a replica executes: a voter's *consensus.Node,
// or an observer's *consensus.Follower.
type orderedLog interface {
	Term() uint64
	Base() uint64
	Commit() uint64
	Last() uint64
	Holds(consensus.Position) bool
	Batches(lo, hi, maxBytes uint64) []consensus.Batch

	TakeWrites() []consensus.Write
	Saved()
	SetSnapshot(consensus.SnapshotMeta)
	Trim(index uint64)
}

// role is all else in which a voter and an observer differ.
type role interface {
	// tick is the role's part of Tick, and calls checkHealth.
	tick()
	// corroborate and act are its parts of Flush, before and after results are
	// released. act calls forward, and returns how soon it wants to run again, or 0.
	corroborate()
	act(now time.Duration) (wait time.Duration)

	// route returns the term to which parcels can go now, or 0, and whether they
	// are already where they must be. deliver sends them there.
	route() (term uint64, here bool)
	deliver(Parcel)

	// furthest returns the last batch that others are known to have released. It
	// reports false while this replica cannot count as having caught up.
	furthest() (index uint64, ok bool)
	// obstacle says what keeps the cluster from serving through this replica, or returns nil.
	obstacle() *Unserved
	describe(*status.Status)
	// needed reports whether others would wait if this replica stopped now.
	needed() bool

	// snapshotWanted returns the least batch that a snapshot must hold for the log to go on, or 0.
	snapshotWanted() uint64
	// sourceOf returns whom to copy such a snapshot from, and the batch that it holds, or 0.
	sourceOf(needed uint64) (from cluster.Replica, snapshot uint64)
	// consult sends a note to a replica that has released the given command.
	consult(released uint64, n *Note)

	// supply returns the last batch that children may be fed, and the latest seal.
	supply() (last uint64, seal tree.Seal)
	stock() tree.Stock
}
