package archive

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/proof/known"
)

// The forger saves another ledger's state under this archive's names, and removes the log that would contradict it.
func TestASnapshotThatAWriterOfTheStoreForgedIsNotLoaded(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the forged state was loaded") {
		return
	}
	own, other := newLedger(t, "a"), newLedger(t, "a")
	last, a := own.logged(t, 1)[0], open(t, own.dir)
	log := other.logged(t, 2)
	forger := other.keeperAt(t, open(t, other.dir), log[1])
	forger.Store = a.store
	must(t, os.RemoveAll(filepath.Join(own.dir, snapshotFolder)))
	must(t, forger.save(t.Context(), a, last.Number))
	must(t, a.store.Remove(t.Context(), last.name()))
	if state, err := a.Load(t.Context(), node.End); err == nil {
		defer state.Close()
		t.Errorf("the forged state was loaded: %+v", PointOf(state.Replay))
	}
}
