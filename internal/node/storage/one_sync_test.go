package storage

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/rulebook/internal/proof/known"
)

// An answer waits for the save under way and then for its own. If the majority needs a slow disk, each further sync in a save adds to that.
func TestEverySaveSyncsTheLogOnce(t *testing.T) {
	if known.Bug(t, `took \d syncs of the log's files`) {
		return
	}
	var syncs atomic.Int32
	d := openTiny(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, ".log") {
			syncs.Add(1)
		}
		return nil
	})))
	defer d.Close()
	var m model
	for save := range 100 {
		syncs.Store(0)
		if m = appendTo(t, d, m, 1, 2000)[0]; syncs.Load() != 1 {
			t.Fatalf("save %d took %d syncs of the log's files", save, syncs.Load())
		}
	}
}
