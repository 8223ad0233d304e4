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

// productVerb matches a line whose verb runs the product's code on several goroutines of the test's own process:
// the Go client, a replica's storage, or the checks of a TLS handshake.
var productVerb = regexp.MustCompile(`(?m)^[ \t]*(?:\[.*\] )*(?:! )?` +
	`(?:provision|load|traffic|ledger|revoke-busy|kill-leader-in|reformat|hold|broker \S+) \S`)

// shorten leaves out the scripts that `go test -short` does not run, and skips the test if none is left.
//
// Scripts take most of the tests' time, so a short run has none, unless it has the race detector. That sees only this
// process, and not the replicas. So it then keeps the scripts that do work here: with the product's code, or with verbs of their own.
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
		if productVerb.Match(script) {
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
