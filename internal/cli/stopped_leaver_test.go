package cli

import (
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/known"
)

func TestARemovalWaitsForAStoppedVoterThatMayHoldAnArchivesLog(t *testing.T) {
	if known.Bug(t, "the removal does not wait") {
		return
	}
	stayer := member{Name: "a2", Status: &client.Status{Archives: []status.Archive{{Name: "vault", Trimmed: 900}}}}
	if (roster{{Name: "a1"}, stayer}).archiveThatNeeds("a1") != "vault" {
		t.Error("the removal does not wait")
	}
}
