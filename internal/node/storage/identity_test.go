package storage

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/rulebook/internal/release"
)

func TestADiskOfAnUnknownLevelIsLeftAlone(t *testing.T) {
	fs := vfs.NewCrashableMem()
	d, err := Open(fs, "/data", testID, nil)
	check(t, err)
	defer d.Close()
	check(t, d.RaiseLevel(release.Highest+1))
	check(t, d.RaiseLevel(release.LowestRead))
	if _, err := Open(fs.CrashClone(vfs.CrashCloneCfg{}), "/data", testID, nil); err == nil || !strings.Contains(err.Error(), "install a newer rulebook") {
		t.Errorf("got %v", err)
	}
}
