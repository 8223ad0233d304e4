package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACopiedFolderOutlastsAPowerCutOnceItIsSynced(t *testing.T) {
	names := []string{"cluster.json", "data/identity", "data/log/000005.sst", "data/snapshots/0000000001.snapshot"}
	fs := vfs.NewCrashableMem()
	copied := folder{fs, "/a1"}
	for _, name := range names {
		if err := fs.MkdirAll(fs.PathDir(copied.file(name)), 0o700); err != nil {
			t.Fatal(err)
		}
		file, err := copied.create(name)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := file.Write([]byte(name)); err != nil {
			t.Fatal(err)
		}
		file.Close()
	}
	survivors := func() (whole int) {
		after := folder{fs.CrashClone(vfs.CrashCloneCfg{}), copied.path}
		for _, name := range names {
			if data, _ := after.read(name); string(data) == name {
				whole++
			}
		}
		return whole
	}
	if whole := survivors(); whole != 0 {
		t.Fatalf("%d files outlasted a power cut with no sync", whole)
	}

	for _, dir := range []string{"/a1", "/a1/data", "/absent"} {
		if err := SyncCopy(fs, dir); err != nil {
			t.Fatal(err)
		}
	}
	if whole := survivors(); whole != len(names) {
		t.Errorf("%d of %d files outlasted the power cut", whole, len(names))
	}
}
