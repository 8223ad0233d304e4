// Package starting holds the test of the stories about first starts, and restarts after outages.
package starting

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

func TestMain(m *testing.M) { story.Main(m) }

func TestScripts(t *testing.T) { story.Run(t, testscript.Params{Dir: "../testdata/scripts/starting"}) }
