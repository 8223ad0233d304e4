package main

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/cmd/rulebook/story"
)

type verbs = map[string]func(ts *testscript.TestScript, negated bool, args []string)

func TestMain(m *testing.M) { story.Main(m) }

// TestScripts runs the stories about changing the rules.
func TestScripts(t *testing.T) {
	t.Parallel()
	story.Run(t, testscript.Params{Dir: "testdata/scripts"})
}
