package replica

import (
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/tree"
)

// Lane is a queue of slow work that runs in order, beside the loop.
type Lane int

// The lanes.
const (
	LogLane Lane = iota
	MachineLane
	SnapshotLane
	CompileLane
	Lanes
)

// World is all that a replica may ask of its surroundings.
type World interface {
	// Elapsed is a clock that never jumps. Lanes may read it too.
	Elapsed() time.Duration
	// Wall is this machine's idea of the time, which may be wrong.
	Wall() time.Time
	// Send may lose, repeat, delay or reorder a packet, but not block.
	Send(Packet)
	// SendUp and SendDown do the same between an observer and a replica that may feed it.
	SendUp(to cluster.Replica, u tree.Up)
	SendDown(to string, d tree.Down)
	// Do runs work on a lane, and then what it returns, unless nil, on the loop.
	Do(lane Lane, work func() (then func()))
}

// Disk is a replica's own storage. It holds a log and at most one snapshot.
type Disk interface {
	Saved() consensus.Saved
	Save([]consensus.Write) error
	Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error)

	// Snapshot returns zero if there is none.
	Snapshot() consensus.SnapshotMeta
	// ReadSnapshot and its reader report proven damage, and only that, as consensus.ErrDamaged.
	ReadSnapshot() (io.ReadCloser, error)
	WriteSnapshot(consensus.SnapshotMeta, io.WriterTo) error
	// FetchSnapshot replaces the snapshot with a copy of another replica's. Unless
	// within is 0, it gives up as soon as it is plain that it would take longer.
	FetchSnapshot(from cluster.Replica, within time.Duration) error
	DiscardSnapshot() error

	// SaveEvidence keeps the record of a fork, and says where.
	SaveEvidence(Evidence) (path string, err error)
}

// Programs compiles modules and remembers them. Any lane may call it.
type Programs interface {
	machine.Loader
	// Keep lets go of all but the given modules.
	Keep([]protocol.Hash)
}
