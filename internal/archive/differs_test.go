package archive

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/internal/node"
)

// Nobody calls, and the replicas write no snapshot unasked, so only the archiver can get the archive past such a place.
func TestAQuietArchiveGetsPastResultsThatDiffer(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	indexes, last := l.archived(t, 2)
	s, err := open(t, l.dir).segment(t.Context(), last)
	must(t, err)
	s.Seal.Hash[0] ^= 1
	must(t, os.WriteFile(filepath.Join(l.dir, s.name()), s.encode(), 0o600))

	l.archive(t, folder(t, l.dir), 1000000*time.Hour, time.Hour)()
	if _, err := stateAt(t, l.dir, node.End); err != nil {
		t.Fatal(err)
	}
	v := verify(t, l.dir)
	if len(v.Flaws) != 1 || v.Flaws[0].Kind != Differs || v.Stretches[len(v.Stretches)-1].Last.Index < indexes[1] {
		t.Errorf("index %d was answered, and verify found %+v", indexes[1], v)
	}
}
