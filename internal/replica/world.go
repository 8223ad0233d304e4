package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica/apply"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/loop"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/replica/state"
	"example.com/rulebook/internal/replica/tree"
)

// World is all that a replica may ask of its surroundings.
type World interface {
	loop.Host
	// Send may lose, repeat, delay or reorder a packet, but not block.
	Send(Packet)
	// SendUp and SendDown do the same between an observer and a replica that may feed it.
	SendUp(to cluster.Replica, u tree.Up)
	SendDown(to string, d tree.Down)
}

// Disk is a replica's own storage. It holds a log and at most one snapshot.
type Disk interface {
	Saved() consensus.Saved
	Save([]consensus.Write) error
	Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error)
	// SetAside gives up a damaged log: the next start has none.
	SetAside(damage error) error
	state.Disk

	// Level returns the format level that the disk was marked with when it was opened. RaiseLevel marks it, unless it has that mark.
	Level() int
	RaiseLevel(level int) error

	// NoteTime leaves the cluster's time in the machine's memory, and does not block.
	// NotedTime returns that plus the time that has elapsed since, or 0 if the machine has not stayed up.
	NoteTime(t int64)
	NotedTime() int64
	// KeepWitness puts the witness back if it has been deleted, and does not block.
	KeepWitness() error

	// KeepDroppedEnd durably replaces what DroppedEnd will return at the next start.
	KeepDroppedEnd(DroppedEnd) error
	DroppedEnd() DroppedEnd
	// SaveDropped lists the commands that gave way to a new history, and says where.
	SaveDropped(at time.Time, commands []LostCommand) (path string, err error)
}

// These are the parts' types that a replica's user meets.
type (
	Programs = apply.Programs
	Audience = apply.Audience
	Unserved = order.Unserved
	Evidence = state.Evidence
)
