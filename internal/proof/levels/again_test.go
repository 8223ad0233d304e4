//go:build long

package levels

import (
	"path/filepath"
	"testing"
)

// The newest level is recorded again after each change to it, until it is released.
func TestTheNewestLevelCanBeRecordedAgain(t *testing.T) {
	f := fixtures{released, filepath.Join(t.TempDir(), "level")}
	f.record(t)
	f.verify(t)
	t.Run("read", func(t *testing.T) { f.runScript(t, "reading") })
}
