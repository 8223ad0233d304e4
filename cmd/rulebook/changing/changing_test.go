// Package changing holds the test of the stories about changing a cluster's voters and binaries.
package changing

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

func TestMain(m *testing.M) { story.Main(m) }

func TestScripts(t *testing.T) { run(t, "../testdata/scripts/changing") }

func run(t *testing.T, dir string) { story.Run(t, testscript.Params{Dir: dir}) }
