package story

import (
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// clientVerb matches a line whose verb drives the Go client inside the test's own process.
var clientVerb = regexp.MustCompile(`(?m)^(?:\[.*\] )*(?:! )?(?:provision|load|traffic|ledger|revoke-busy|kill-leader-in) `)

// shorten leaves out the scripts that `go test -short` does not run, and skips the test if none is left.
//
// Scripts take most of the tests' time, so a short run has none, unless it has the race detector. That sees only this
// process, and not the replicas. So it then keeps the scripts that do work here: with the Go client, or with verbs of their own.
func shorten(t *testing.T, params testscript.Params) testscript.Params {
	if !detectsRaces() {
		t.Skip("scripts start whole clusters")
	}
	if len(params.Cmds) > 0 {
		return params
	}
	files := params.Files
	if params.Dir != "" {
		files, _ = filepath.Glob(filepath.Join(params.Dir, "*.txtar")) // the pattern is well formed
	}
	params.Dir, params.Files = "", nil
	for _, file := range files {
		script, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		if clientVerb.Match(script) {
			params.Files = append(params.Files, file)
		}
	}
	if params.Files == nil {
		t.Skip("its scripts run nothing that the race detector would see")
	}
	return params
}

// detectsRaces reports whether this test was built with the race detector.
func detectsRaces() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
