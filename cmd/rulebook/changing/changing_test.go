// Package changing holds the test of the stories about changing a cluster's voters and binaries.
package changing

import (
	"flag"
	"os/exec"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

// lastOfLevel1 is the commit that froze format level 1, and release 1.0.0 with it.
const lastOfLevel1 = "11f38969ab441c3862b75478564e27a8a03b7da8"

var longestWait = flag.Duration("longest-wait", story.Patience, "fail if a call waits longer than this; on a quiet machine, try 1s")

func TestMain(m *testing.M) { story.Main(m) }

func TestScripts(t *testing.T) {
	story.Run(t, testscript.Params{
		Dir:  "../testdata/scripts/changing",
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"build-level-1": buildLevel1},
		Condition: func(condition string) (bool, error) {
			return condition == "history" && exec.Command("git", "cat-file", "-e", lastOfLevel1+":go.mod").Run() == nil, nil
		},
		Setup: func(env *testscript.Env) error {
			env.Setenv("LONGEST_WAIT", longestWait.String())
			return nil
		},
	})
}

// build-level-1 PROGRAM builds the last binary of level 1 from the repository's history.
func buildLevel1(ts *testscript.TestScript, _ bool, args []string) {
	source := ts.MkAbs("level-1-source")
	unpack := exec.Command("sh", "-c", `git archive -o "$1.tar" "$2" && mkdir "$1" && tar -xf "$1.tar" -C "$1"`, "sh", source, lastOfLevel1)
	unpack.Dir = ts.Getenv("ROOT")
	if output, err := unpack.CombinedOutput(); err != nil {
		ts.Fatalf("%v\n%s", err, output)
	}
	// Without -trimpath, Go's cache would not know the packages again in another folder.
	ts.Check(ts.Exec("go", "build", "-C", source, "-trimpath", "-buildvcs=false", "-o", ts.MkAbs(args[0]), "./cmd/rulebook"))
}
