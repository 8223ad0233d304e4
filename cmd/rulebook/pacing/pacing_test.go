//go:build drills

// Package pacing holds the test of the stories that need thousands of calls a second, so CI runs them with the drills.
package pacing

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

func TestMain(m *testing.M) { story.MainAsShipped(m) }

func TestScripts(t *testing.T) {
	story.Run(t, testscript.Params{Dir: "../testdata/scripts/pacing"})
}
