// Package exporting holds the test of the stories about the feed and Kafka, across overrides, restores and salvages.
package exporting

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

func TestMain(m *testing.M) { story.Main(m) }

func TestScripts(t *testing.T) {
	t.Parallel()
	story.Run(t, testscript.Params{Dir: "../testdata/scripts/exporting"})
}
