// Package timing holds the test of the stories about tables, timers and jobs.
package timing

import (
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

func TestMain(m *testing.M) { story.Main(m) }

func TestScripts(t *testing.T) {
	t.Parallel()
	story.Run(t, testscript.Params{Dir: "../testdata/scripts/timing", Setup: func(env *testscript.Env) error {
		env.Setenv("DUES", filepath.Join(env.Getenv("ROOT"), "cmd/rulebook/testdata/dues"))
		return nil
	}})
}

func TestTheManualOfTimers(t *testing.T) {
	t.Parallel()
	story.Follow(t, "../../../docs/timers.md", nil)
}
