package main

import (
	"os/exec"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/known"
)

func TestACopyAtAGatewayOfRelease130GetsTheFirstAnswer(t *testing.T) {
	t.Parallel()
	if exec.Command("git", "cat-file", "-e", "5160a79d:go.mod").Run() != nil {
		t.Skip("this copy of the source lacks that commit")
	}
	if known.Bug(t, "result 5012 id_reused") {
		return
	}
	tell(t, testscript.Params{Files: []string{"testdata/open/earlier-gateway.txtar"}})
}
