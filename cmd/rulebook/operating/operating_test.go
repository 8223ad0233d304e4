// Package operating holds the test of the stories about following the runbook.
package operating

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

func TestMain(m *testing.M) { story.Main(m) }

func TestScripts(t *testing.T) { story.Run(t, testscript.Params{Dir: "../testdata/scripts/operating"}) }
