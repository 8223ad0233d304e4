package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/cache"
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

// TestAnUpgradeFromRelease120 runs the stories that have that release's source in $OLD, and its gateway in $OLD_GY.
func TestAnUpgradeFromRelease120(t *testing.T) {
	t.Parallel()
	const commit = "27c786c7a00de1bf316b1ee544230b87406400ce"
	if exec.Command("git", "cat-file", "-e", commit+":go.mod").Run() != nil {
		t.Skip("this copy of the source lacks that commit")
	}
	source, err := cache.Source("../../..", commit)
	if err != nil {
		t.Fatal(err)
	}
	old := filepath.Join(t.TempDir(), "gy")
	if err := cache.Program(old, source, "./examples/lanterna/gy"); err != nil {
		t.Fatal(err)
	}
	tell(t, testscript.Params{Dir: "testdata/upgrade"}, "OLD="+source, "OLD_GY="+old)
}

// tell runs stories that have gy and ccr beside rulebook, and any further variables.
func tell(t *testing.T, params testscript.Params, variables ...string) {
	bin := t.TempDir()
	for _, pkg := range []string{"./examples/lanterna/gy", "./examples/lanterna/gy/ccr"} {
		if err := story.Build(filepath.Join(bin, filepath.Base(pkg)), pkg); err != nil {
			t.Fatal(err)
		}
	}
	params.Setup = func(env *testscript.Env) error {
		env.Vars = append(env.Vars, variables...)
		env.Setenv("PATH", fmt.Sprintf("%s%c%s", bin, os.PathListSeparator, env.Getenv("PATH")))
		return nil
	}
	story.Run(t, params)
}
