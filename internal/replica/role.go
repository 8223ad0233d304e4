package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/replica/apply"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/replica/state"
	"example.com/rulebook/internal/replica/tree"
)

// orderedLog is the batches that a replica executes: a voter's *consensus.Node,
// or an observer's *consensus.Follower.
type orderedLog interface {
	apply.Log
	state.Log
	Position(index uint64) consensus.Position
	Parted() *consensus.History
	TakeWrites() []consensus.Write
	Saved()
	Cached() uint64
	Fetched(lo uint64, entries []*raftpb.Entry)
}

// role is all else in which a voter and an observer differ.
type role interface {
	order.Route
	state.Others

	// tick is the role's part of Tick, and calls checkHealth.
	tick()
	// corroborate and act are its parts of Flush, before and after results are released. The first
	// runs only on a live state. act calls forward, and returns how soon it wants to run again, or 0.
	corroborate()
	act(now time.Duration) (wait time.Duration)

	// furthest returns the last batch that others are known to have released. It
	// reports false while this replica cannot count as having caught up.
	furthest() (index uint64, ok bool)
	// obstacle says what keeps the cluster from serving through this replica, or returns nil.
	obstacle() *Unserved
	// leaderless reports whether commands have waited too long for an election.
	leaderless() bool
	describe(*status.Status)
	// followVoters runs when the cluster file has changed.
	followVoters()
	// needed reports whether others would wait if this replica stopped now.
	needed() bool

	// supply returns the last batch that children may be fed, and the latest seal.
	supply() (last uint64, seal tree.Seal)
	stock() tree.Stock
}
