package storage

import (
	"maps"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func plant(t *testing.T, fs vfs.FS, name string) {
	dir := folder{fs, path.Join(testDir, path.Dir(name))}
	check(t, dir.make())
	check(t, dir.write(path.Base(name), []byte("someone else's")))
}

func TestAFolderThatIsNoDiskIsLeftAlone(t *testing.T) {
	for _, name := range []string{"log/syslog", "log/000001.log", "log.new/syslog", "snapshots/monday.backup", "snapshots/monday.snapshot", "identity", "log", "log.new", "snapshots"} {
		fs := vfs.NewMem()
		plant(t, fs, name)
		before := files(t, fs, testDir)
		_, err := open(fs, testDir, testID, nil, tinyTable)
		mustMention(t, err, "no replica wrote")
		after := files(t, fs, testDir)
		if delete(after, testDir+"/"+lockName); !maps.Equal(before, after) {
			t.Errorf("a folder with %s now holds %v", name, after)
		}
	}
}

func TestADiskRemovesOnlyTheSnapshotsThatItNamed(t *testing.T) {
	fs := newUsedDisk(t, true).copy()
	plant(t, fs, "snapshots/monday.snapshot")
	plant(t, fs, "snapshots/partial.backup")
	d := openTiny(t, fs)
	defer d.Close()
	writeState(t, d, 2, 100)
	if left := files(t, fs, testDir+"/snapshots"); len(left) != 3 {
		t.Errorf("these are left: %v", left)
	}
}
