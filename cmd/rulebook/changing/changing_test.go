// Package changing holds the test of the stories about changing a cluster's voters and binaries.
package changing

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

// releases has the commit of each earlier release.
var releases = map[string]string{"1.0.0": "11f38969ab441c3862b75478564e27a8a03b7da8", "1.1.0": "1ae32930cb2b6081f9318a8699a53e54bc217772"}

func TestMain(m *testing.M) { story.Main(m) }

func TestScripts(t *testing.T) { run(t, "../testdata/scripts/changing") }

func run(t *testing.T, dir string) {
	story.Run(t, testscript.Params{
		Dir:  dir,
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"build-release": buildRelease, "drop-last-minute": dropLastMinute},
		Condition: func(condition string) (bool, error) {
			return condition == "history" && exec.Command("git", "cat-file", "-e", releases["1.0.0"]+":go.mod").Run() == nil, nil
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

// drop-last-minute FILE makes the kept_until of a saved answer a minute earlier, and changes no other byte.
func dropLastMinute(ts *testscript.TestScript, _ bool, args []string) {
	answer := ts.ReadFile(args[0])
	stated := regexp.MustCompile(`"kept_until":"(.*?)"`).FindStringSubmatch(answer)
	if stated == nil {
		ts.Fatalf("no kept_until in %s", answer)
	}
	until, err := time.Parse(time.RFC3339, stated[1])
	ts.Check(err)
	const toTheMinute = "2006-01-02T15:04"
	earlier := strings.Replace(stated[0], until.Format(toTheMinute), until.Add(-time.Minute).Format(toTheMinute), 1)
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), []byte(strings.Replace(answer, stated[0], earlier, 1)), 0o600))
}
