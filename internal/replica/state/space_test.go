package state

import (
	"io"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/members"
)

// trimmedLog only notes where it begins.
type trimmedLog struct {
	Log
	base uint64
}

func (l *trimmedLog) Base() uint64      { return l.base }
func (l *trimmedLog) Trim(index uint64) { l.base = index }

// keeperWith returns one whose log has so many batches of a MiB.
func keeperWith(batches, snapshot uint64) (*Keeper, *trimmedLog) {
	const mib = 1 << 20
	log := new(trimmedLog)
	k := &Keeper{cfg: Config{Log: log, Roster: members.NewRoster(nil, cluster.File{}, 0, 1), Sizes: Sizes{LogKept: mib}}}
	k.Trimmer = &Trimmer{cfg: &k.cfg, keeper: k}
	k.Snapshots = &Snapshots{keeper: k, gauge: gauge{total: backlog{age: time.Second}}}
	k.Snapshots.onDisk.Index = snapshot
	k.Trimmer.Inherit(0, 0)
	data := make([]byte, mib-entryBytes)
	for i := range batches {
		k.Trimmer.Saving([]consensus.Write{{Entries: []*raftpb.Entry{{Index: new(i + 1), Data: data}}}})
	}
	return k, log
}

func TestTheLogGivesWayToASnapshotThatMustBeCopied(t *testing.T) {
	const mib, batches, snapshot = 1 << 20, 300, 200
	k, log := keeperWith(batches, snapshot)
	k.NoteSpace(status.Disk{Total: 1000 * mib, Snapshot: mib, Log: batches * mib, Free: 699 * mib}, snapshot)
	k.noteFetch(io.ErrUnexpectedEOF)
	if k.Trimmer.shed(batches); log.base != 0 {
		t.Errorf("after a broken transfer, the log begins after %d", log.base)
	}
	k.noteFetch(consensus.ErrFull)
	if k.Trimmer.shed(batches); log.base != snapshot {
		t.Errorf("after a transfer that lacked room, the log begins after %d", log.base)
	}
	if k.noteFetch(nil); k.logFits() == 0 {
		t.Error("it keeps no log, though it has the snapshot")
	}
}

func TestALogThatDoesNotFitIsShedAndThenAsksForASnapshot(t *testing.T) {
	const mib, batches, snapshot = 1 << 20, 300, 200
	k, log := keeperWith(batches, snapshot)
	for _, c := range []struct {
		file    int64 // the snapshot's, in MiB
		base    uint64
		pressed bool
	}{{100, 0, false}, {343, 150, false}, {400, snapshot, true}, {450, snapshot, false}} {
		held := int64(batches - c.base)
		k.NoteSpace(status.Disk{Total: 1000 * mib, Snapshot: c.file * mib, Log: held * mib, Free: (1000 - c.file - held) * mib}, snapshot)
		k.Trimmer.shed(batches)
		if log.base != c.base || k.Snapshots.pressed() != c.pressed {
			t.Errorf("beside a snapshot of %d MiB, the log begins after %d, and asks for another: %v", c.file, log.base, k.Snapshots.pressed())
		}
	}
}
