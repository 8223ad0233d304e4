package state

import (
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica/members"
)

// The first four are the disks and the snapshots of docs/sizing.md.
func TestAnAbsentArchiversLogStaysWhileThereIsRoomToSpare(t *testing.T) {
	const mib, gib, logged = 1 << 20, 1 << 30, 100 << 10
	for _, c := range []struct {
		volume, others, snapshot, least int64
		refuses                         bool
	}{
		{volume: 10e9, snapshot: 0.5e9, least: 7 * gib},
		{volume: 15e9, snapshot: 2.7e9, least: 7 * gib},
		{volume: 40e9, snapshot: 9.7e9, least: 15 * gib},
		{volume: 120e9, snapshot: 34e9, least: 37 * gib},
		{volume: 300 * mib, snapshot: mib, least: 140 * mib},
		{volume: 10e9, others: 7e9, snapshot: 0.5e9, least: 4 * gib, refuses: true},
	} {
		k, log := keeperWith(logged, logged)
		k.cfg.Sizes.LogMost, k.cfg.Roster = 4*gib, members.NewRoster(nil, cluster.File{}, 1, 1)
		k.NoteSpace(status.Disk{Total: c.volume, Snapshot: c.snapshot, Free: c.volume - c.others - c.snapshot}, logged)
		for range absentTicks + 1 {
			k.Trimmer.shed(k.Trimmer.keepForArchives(Archives{Begun: true}))
		}
		kept := int64(logged-log.base) * mib
		if kept < c.least || !c.refuses && k.Space().Unarchived+2*c.snapshot > c.volume*9/10 || k.Space().Exhausted() != c.refuses {
			t.Errorf("with %+v, it keeps %d MiB, and refuses calls: %v", c, kept/mib, k.Space().Exhausted())
		}
	}
}

func TestASmallVolumeWaitsForAnArchiverThatIsAtWork(t *testing.T) {
	const mib, logged = 1 << 20, 250
	k, log := keeperWith(logged, logged)
	k.cfg.Sizes.LogMost, k.cfg.Roster = 4096*mib, members.NewRoster(nil, cluster.File{}, 1, 1)
	k.NoteSpace(status.Disk{Total: 300 * mib, Snapshot: mib, Free: 299 * mib}, logged)
	for tick := range uint64(3 * absentTicks) {
		archived := tick / 100
		if k.Trimmer.shed(k.Trimmer.keepForArchives(Archives{From: archived, Begun: true})); log.base > archived {
			t.Fatalf("the log begins after %d, and the archive ends at %d", log.base, archived)
		}
	}
}
