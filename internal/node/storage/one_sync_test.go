package storage

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Each sync of a slow disk adds to an answer's wait. A save takes one, and at most three if it begins a new file.
func TestASaveSyncsTheLogOnceUnlessItBeginsAFile(t *testing.T) {
	var syncs, files atomic.Int32
	d := openTiny(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, ".log") {
			syncs.Add(1)
		}
		if (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpReuseForWrite) && strings.HasSuffix(op.Path, ".log") {
			files.Add(1)
		}
		return nil
	})))
	defer d.Close()
	var m model
	beginnings := 0
	for save := range 100 {
		syncs.Store(0)
		files.Store(0)
		m = appendTo(t, d, m, 1, 2000)[0]
		most := int32(1)
		if files.Load() > 0 {
			most, beginnings = 3, beginnings+1
		}
		if n := syncs.Load(); n < 1 || n > most {
			t.Fatalf("save %d began %d files, and took %d syncs of the log's files", save, files.Load(), n)
		}
	}
	if beginnings == 0 || beginnings > 50 {
		t.Errorf("%d of 100 saves began a file", beginnings)
	}
}
