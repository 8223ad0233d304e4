package main

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

func TestMain(m *testing.M) { story.Main(m) }

// TestScripts runs the stories about changing the rules.
func TestScripts(t *testing.T) {
	t.Parallel()
	story.Run(t, testscript.Params{Dir: "testdata/scripts"})
}
