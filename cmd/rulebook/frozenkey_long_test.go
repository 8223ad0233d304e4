//go:build long

package main

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

func TestATryThatOutlastsItsReceiptInASocketDoesNotRunAgain(t *testing.T) {
	story.Run(t, testscript.Params{
		Files: []string{"testdata/long-frozen-key.txtar"},
		Cmds:  map[string]func(*testscript.TestScript, bool, []string){"try": tryOnce},
	})
}
