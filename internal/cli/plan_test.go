package cli

import (
	"math/big"
	"strings"
	"testing"

	"example.com/rulebook/api/plan"
)

func TestAPlanOfOneCallUnderRulesWithNoLabelReadsWell(t *testing.T) {
	rules := plan.Rules{Version: 1, Name: "carrier", Layout: 1}
	money := plan.Flow{Name: "money", Old: big.NewInt(-940_000), New: big.NewInt(4_950_000), Differ: 1}
	var shown strings.Builder
	showPlan(&shown, plan.Judge([]*plan.Plan{{Active: rules, Next: rules, Commands: plan.Commands{
		Replayed: 1,
		Methods:  []plan.Method{{Name: "topup", Calls: 1, Differ: 1, Totals: []plan.Flow{money}}},
		Writes:   &plan.Writes{Compared: 1},
	}}}))
	for _, want := range []string{
		"version 1: carrier, layout 1",
		"1 of 1 call would get another answer",
		`the total "money" by +4,950,000, where they moved it by -940,000.`,
	} {
		if !strings.Contains(shown.String(), want) {
			t.Errorf("the plan lacks %q: %s", want, &shown)
		}
	}
}
