//go:build long

package levels

import (
	"path/filepath"
	"testing"

	"example.com/rulebook/internal/release"
)

// The newest level is recorded again after each change to it, until it is released.
func TestTheNewestLevelCanBeRecordedAgain(t *testing.T) {
	f := fixtures{release.Highest, filepath.Join(t.TempDir(), "level")}
	f.record(t)
	f.verify(t)
	t.Run("read", func(t *testing.T) { f.runScript(t, "reading") })
}
