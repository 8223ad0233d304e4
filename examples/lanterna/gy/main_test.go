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
	tell(t, testscript.Params{Dir: "testdata/scripts"})
}

// tell runs stories that have gy and ccr beside rulebook.
func tell(t *testing.T, params testscript.Params) {
	bin := t.TempDir()
	for _, pkg := range []string{"./examples/lanterna/gy", "./examples/lanterna/gy/ccr"} {
		if err := story.Build(filepath.Join(bin, filepath.Base(pkg)), pkg); err != nil {
			t.Fatal(err)
		}
	}
	params.Setup = func(env *testscript.Env) error {
		env.Setenv("PATH", fmt.Sprintf("%s%c%s", bin, os.PathListSeparator, env.Getenv("PATH")))
		return nil
	}
	story.Run(t, params)
}
