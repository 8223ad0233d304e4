//go:build long

// Package long holds the test of the stories that take too long for a plain go test on two cores.
package long

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

func TestMain(m *testing.M) { story.Main(m) }

func TestLongScripts(t *testing.T) { story.Run(t, testscript.Params{Dir: "../testdata/scripts/long"}) }
