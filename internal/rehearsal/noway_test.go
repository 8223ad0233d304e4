package rehearsal

import (
	"strings"
	"testing"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/machine"
)

func TestARehearsalWarnsOfAnUpgradeThatGivesUpItsRollback(t *testing.T) {
	l := emptyLedger(t, machine.Genesis{Module: moduleIn("../../sdk/example")}, machine.Options{}, 1<<20)
	p := plan.Judge([]*plan.Plan{l.account(t, "testdata/reading")})
	if warnings := strings.Join(p.Warnings, "\n"); !strings.Contains(warnings, "could bring back version 1") {
		t.Errorf("it is %s, and warns %q", p.Outcome, warnings)
	}
}
