package archive

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/server/servertest"
)

// noteRaise has the ledger's credentials say that it was raised to level 6 just after its last command, and returns that index.
// No cluster serves below that level any more, so the note stands for the raise.
func (l *ledger) noteRaise(t *testing.T) uint64 {
	last := l.add(t, 1)[0]
	noted := *l.config.Credentials
	noted.File.SignedFrom = &protocol.Moment{Index: last.Index + 1, Time: last.Time.UnixNano() + 1, Version: last.Version}
	l.config.Credentials = &noted
	return last.Index + 1
}

// begunUnsigned returns a ledger whose archive release 1.4.0 began, with a snapshot that release 1.5.0 signed before the raise.
func begunUnsigned(t *testing.T) *ledger {
	l := newLedger(t, "a")
	l.add(t, 1)
	must(t, l.client.Backup(t.Context(), "a1", io.Discard)) // so that the oldest snapshot has a time
	l.archived(t, 2)
	l.signOnlyANewSnapshot(t)
	return l
}

// signOnlyANewSnapshot has an archiver save a snapshot, and takes away every other signature.
func (l *ledger) signOnlyANewSnapshot(t *testing.T) {
	first, err := filepath.Glob(filepath.Join(l.dir, signatureFolder, "*"))
	must(t, err)
	stop := l.archive(t, folder(t, l.dir), time.Nanosecond, time.Hour)
	servertest.Eventually(t, "it has saved a snapshot", func() bool {
		must(t, l.client.Ping(t.Context()))
		snapshots, _, err := open(t, l.dir).snapshots(t.Context())
		return err == nil && len(snapshots) > len(first)
	})
	stop()
	rewrite(t, l.dir, 1, nil)
	for _, signature := range first {
		must(t, os.Remove(signature))
	}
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
	l.noteRaise(t)
	stop := l.archive(t, folder(t, l.dir), time.Nanosecond, time.Hour)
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

// A cluster that raises itself does not wait for a signed snapshot, so the archiver must get one afterwards.
func TestAnUnsignedArchiveGoesOnAfterItsClusterHasRaisedItself(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	early, _ := l.archived(t, 2)
	unsign(t, l.dir)
	l.noteRaise(t)
	stop := l.archive(t, folder(t, l.dir), time.Hour, time.Hour)
	l.addAndAwait(t)
	stop()
	state, err := restoreFrom(t, l.checked(t, l.dir), node.End)
	if must(t, err); state.Unsigned() || balance(t, state) != `{"balance":4}` {
		t.Errorf("the account is %s", balance(t, state))
	}
	if _, err := restoreFrom(t, l.checked(t, l.dir), atIndex(early[1])); err != nil {
		t.Errorf("a state before the raise gave %v", err)
	}
}
