package archive

import (
	"testing"
	"time"
)

// After most clocks have been ahead, logged time stands still, so it never gets a period past the newest snapshot's.
func TestSnapshotsGoOnWhileLoggedTimeStandsStill(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	k, ctx := &keeper{archiver: &archiver{Config: l.configFor(t, folder(t, l.dir), time.Hour, time.Hour)}}, t.Context()
	defer k.drop()
	l.archive(t, k.Store, 1000000*time.Hour, time.Hour) // for the log, and the first snapshot
	follow := func() (last, saved uint64) {
		last = l.addAndAwait(t)
		archive := open(t, l.dir)
		head, err := archive.lastSegment(ctx, nil)
		must(t, err)
		must(t, k.advance(ctx, archive, head))
		snapshots, _, err := archive.snapshots(ctx)
		must(t, err)
		return last, snapshots[len(snapshots)-1].Index
	}
	follow()
	k.newest = time.Now().AddDate(1, 0, 0)
	if last, saved := follow(); saved >= last {
		t.Fatalf("it saved index %d before a period had passed", saved)
	}
	k.SnapshotEvery = time.Nanosecond
	if last, saved := follow(); saved < last {
		t.Errorf("a period has passed, and the log is at index %d, but the newest snapshot at %d", last, saved)
	}
}
