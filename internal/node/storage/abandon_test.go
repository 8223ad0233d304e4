package storage

import (
	"path"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACrashNeverSplitsAnAbandonedHistory(t *testing.T) {
	mem := vfs.NewCrashableMem()
	var closed atomic.Bool
	var crashes []*vfs.MemFS
	d := openTiny(t, beforeChanges(mem, func() error {
		if closed.Load() {
			crashes = append(crashes, mem.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))
	history := appendTo(t, d, model{}, 5, 100)
	snapshot, data := writeState(t, d, 3, 1000)
	check(t, d.Close())
	closed.Store(true)
	check(t, d.Abandon("old"))

	for _, fs := range append(crashes, mem) {
		d := openTiny(t, fs)
		if d.Saved().Last == 0 {
			if _, _, err := readLatest(d); err == nil {
				t.Fatal("the log has gone, and the snapshot has stayed")
			}
			check(t, d.Close())
			var err error
			d, err = open(fs, path.Join(testDir, "old"), testID, nil, tinyTable)
			check(t, err)
		}
		check(t, history[len(history)-1].readBack(t, d))
		mustBeLatest(t, d, snapshot, data)
		check(t, d.Close())
	}
}
