package machine

import (
	"fmt"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/proof/known"
)

func TestAFullShadowTellsAnOldFlawFromASpoiltRow(t *testing.T) {
	sound, spoiling := startPlans(t), startPlans(t)
	if known.Bug(t, "(?s)the sound version has failed.*the version that spoils rows has stayed") {
		return
	}
	sound.choose("a", 2)
	sound.upgrade("d")
	sound.fill()
	if sound.outlasts("a"); sound.verdict(2) != protocol.ProbationRunning {
		t.Errorf("the sound version has %s", sound.verdict(2))
	}
	spoiling.upgrade("u")
	spoiling.fill()
	late := fmt.Sprintf("%0200s", "late")
	if spoiling.choose(late, 1); spoiling.outlasts(late) {
		t.Error("the version that spoils rows has stayed")
	}
}
