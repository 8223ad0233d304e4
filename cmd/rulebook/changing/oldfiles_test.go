//go:build long

package changing

import (
	"os/exec"
	"testing"

	"example.com/rulebook/internal/proof/known"
)

// Promise 48.
func TestAResendStatesWhatAnEarlierReleaseDid(t *testing.T) {
	if exec.Command("git", "cat-file", "-e", releases["1.1.0"]+":go.mod").Run() != nil {
		t.Skip("this copy of the source lacks that commit")
	}
	if t.Parallel(); !known.Bug(t, `old-key.txtar:15: stdout and first differ`) {
		run(t, "../testdata/scripts/old-key")
	}
}
