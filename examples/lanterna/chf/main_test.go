package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

func TestMain(m *testing.M) { story.Main(m) }

// TestGuide runs the README's commands as they are written.
func TestGuide(t *testing.T) {
	t.Parallel()
	story.Follow(t, "README.md", story.Mirror)
}

// TestScripts runs the stories, with real gateways before real clusters.
func TestScripts(t *testing.T) {
	t.Parallel()
	tell(t, "testdata/scripts")
}

// tell runs stories that have both gateways and ccr beside rulebook.
func tell(t *testing.T, dir string) {
	if testing.Short() {
		t.Skip("scripts start whole clusters")
	}
	bin := t.TempDir()
	for _, pkg := range []string{"chf", "gy", "gy/ccr"} {
		must(t, story.Build(filepath.Join(bin, filepath.Base(pkg)), "./examples/lanterna/"+pkg))
	}
	story.Run(t, testscript.Params{Dir: dir, Setup: func(env *testscript.Env) error {
		env.Setenv("PATH", fmt.Sprintf("%s%c%s", bin, os.PathListSeparator, env.Getenv("PATH")))
		return nil
	}})
}
