package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// TestTutorial follows the tutorial in an empty folder, with only the program and Go.
func TestTutorial(t *testing.T) {
	t.Parallel()
	follow(t, "../../docs/tutorial.md", nil)
}

// edit FILE makes the changes that a diff block shows. Each begins with "--- NAME",
// and the lines that it keeps or removes must occur exactly once in that file.
// One that only adds lines makes the file.
func edit(ts *testscript.TestScript, _ bool, args []string) {
	for _, change := range strings.Split("\n"+strings.TrimRight(ts.ReadFile(args[0]), "\n"), "\n--- ")[1:] {
		name, lines, _ := strings.Cut(change, "\n")
		var before, after string
		for line := range strings.Lines(lines + "\n") {
			if line[0] != '+' {
				before += line[1:]
			}
			if line[0] != '-' {
				after += line[1:]
			}
		}
		if before == "" {
			ts.Check(os.MkdirAll(filepath.Dir(ts.MkAbs(name)), 0o700))
			ts.Check(os.WriteFile(ts.MkAbs(name), nil, 0o600))
		}
		text := ts.ReadFile(name)
		if n := strings.Count(text, before); n != 1 {
			ts.Fatalf("%s holds this %d times:\n%s", name, n, before)
		}
		ts.Check(os.WriteFile(ts.MkAbs(name), []byte(strings.Replace(text, before, after, 1)), 0o600))
	}
}
