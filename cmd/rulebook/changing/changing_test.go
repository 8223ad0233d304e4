// Package changing holds the test of the stories about changing a cluster's voters and binaries.
package changing

import (
	"flag"
	"os/exec"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

// releases has the commit of each earlier release.
var releases = map[string]string{"1.0.0": "11f38969ab441c3862b75478564e27a8a03b7da8", "1.1.0": "1ae32930cb2b6081f9318a8699a53e54bc217772"}

var longestWait = flag.Duration("longest-wait", story.Patience, "fail if a call waits longer than this; on a quiet machine, try 1s")

func TestMain(m *testing.M) { story.Main(m) }

func TestScripts(t *testing.T) { run(t, "../testdata/scripts/changing") }

func run(t *testing.T, dir string) {
	story.Run(t, testscript.Params{
		Dir:  dir,
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"build-release": buildRelease},
		Condition: func(condition string) (bool, error) {
			return condition == "history" && exec.Command("git", "cat-file", "-e", releases["1.0.0"]+":go.mod").Run() == nil, nil
		},
		Setup: func(env *testscript.Env) error {
			env.Setenv("LONGEST_WAIT", longestWait.String())
			return nil
		},
	})
}

// build-release NUMBER PROGRAM builds an earlier release from the repository's history.
func buildRelease(ts *testscript.TestScript, _ bool, args []string) {
	source := ts.MkAbs("old-source")
	unpack := exec.Command("sh", "-c", `git archive -o "$1.tar" "$2" && mkdir "$1" && tar -xf "$1.tar" -C "$1"`, "sh", source, releases[args[0]])
	unpack.Dir = ts.Getenv("ROOT")
	if output, err := unpack.CombinedOutput(); err != nil {
		ts.Fatalf("%v\n%s", err, output)
	}
	// With -trimpath, Go would compile every library again.
	ts.Check(ts.Exec("go", "build", "-C", source, "-buildvcs=false", "-o", ts.MkAbs(args[1]), "./cmd/rulebook"))
}
