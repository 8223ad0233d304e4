package archive

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/server/servertest"
)

// begunUnsigned returns a ledger whose archive is as release 1.4.0 leaves it.
func begunUnsigned(t *testing.T) *ledger {
	l := ledgerOf(t, servertest.StartAt(t, int(release.SignedArchives)-1, true, "a"))
	l.add(t, 1)
	must(t, l.client.Backup(t.Context(), "a1", io.Discard)) // so that the oldest snapshot has a time
	l.archived(t, 2)
	unsign(t, l.dir)
	return l
}

// wantWhole reads with credentials.
func (l *ledger) wantWhole(t *testing.T, index uint64) {
	t.Helper()
	if _, err := restoreFrom(t, l.checked(t, l.dir), atIndex(index)); err != nil {
		t.Errorf("a restore to index %d ended with %v", index, err)
	}
	if v, err := l.checked(t, l.dir).Verify(t.Context(), 1<<62); err != nil || !v.Signed || len(v.Flaws) > 0 || len(v.Stretches) != 1 {
		t.Errorf("verify gave %+v, and %v", v, err)
	}
}

func TestThinningLeavesASignedSnapshotBeforeTheRaise(t *testing.T) {
	t.Parallel()
	l := begunUnsigned(t)
	stop := l.archive(t, folder(t, l.dir), time.Nanosecond, time.Hour)
	_, err := l.client.RaiseLevel(t.Context(), int(release.SignedArchives))
	must(t, err)
	index := l.addAndAwait(t)
	for range 6 {
		l.addAndAwait(t)
	}
	stop()
	l.wantWhole(t, index)
	if snapshots, _, err := open(t, l.dir).snapshots(t.Context()); err != nil || len(snapshots) > 6 {
		t.Errorf("it has kept %d snapshots, and %v", len(snapshots), err)
	}
}

// slowSnapshots gives none until it is told to.
type slowSnapshots struct {
	store.Store
	goOn chan struct{}
}

func (s slowSnapshots) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if strings.HasPrefix(name, snapshotFolder) {
		select {
		case <-s.goOn:
		case <-ctx.Done():
		}
	}
	return s.Store.Open(ctx, name)
}

func TestTheRaiseWaitsForAnArchiversFirstSignedSnapshot(t *testing.T) {
	t.Parallel()
	l := begunUnsigned(t)
	slow := slowSnapshots{folder(t, l.dir), make(chan struct{})}
	stop := l.launch(t, slow)
	l.addAndAwait(t)
	raise := func() error { _, err := l.client.RaiseLevel(t.Context(), int(release.SignedArchives)); return err }
	if err := raise(); err == nil || !strings.Contains(err.Error(), "is not ready for it") {
		t.Fatalf("the raise gave %v", err)
	}
	close(slow.goOn)
	servertest.Eventually(t, "the level is raised", func() bool { return raise() == nil })
	index := l.addAndAwait(t)
	stop()
	l.wantWhole(t, index)
	if _, err := restoreFrom(t, l.checked(t, l.dir), node.End); err != nil {
		t.Error(err)
	}
}
