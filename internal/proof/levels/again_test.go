//go:build long

package levels

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"example.com/rulebook/internal/release"
)

// The newest level is recorded again after each change to it, until it is released.
func TestTheNewestLevelCanBeRecordedAgain(t *testing.T) {
	if _, err := os.Stat(fmt.Sprintf("testdata/level-%d.txtar", release.Highest)); err != nil {
		t.Skip("the newest level gets its script at its release")
	}
	f := fixtures{release.Highest, filepath.Join(t.TempDir(), "level")}
	f.record(t)
	f.verify(t)
	t.Run("read", func(t *testing.T) { f.runScript(t, "reading") })
}
