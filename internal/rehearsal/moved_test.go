package rehearsal

import (
	"testing"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/release"
)

// No old row keeps a due time, and such a timer runs before anyone could set it again.
func TestAConversionThatMakesATimerDueAtOnceMustNameIt(t *testing.T) {
	for _, account := range []string{"a", "untimed"} {
		t.Run(account, func(t *testing.T) { rehearseMoves(t, account) })
	}
}

func rehearseMoves(t *testing.T, account string) {
	for variant, blocks := range map[string]bool{"later": false, "sooner": false, "now": true, "seconds": true} {
		l := emptyLedger(t, machine.Genesis{Module: moduleIn("testdata/expiry"), Level: release.Highest}, machine.Options{}, 1<<20)
		l.apply(l.call("open", `{"account": %q}`, account))
		for _, discard := range [][]string{nil, {"timer:expire"}} {
			p := l.rehearseModule(t, variantIn("testdata/expiry", variant), Request{})
			p.Guard(plan.Safeguards{KeepIfRoom: true, Discard: discard})
			if blocked := p.Outcome == plan.Blocked; blocked != (blocks && discard == nil) {
				t.Errorf("%s, discarding %v: %s", variant, discard, p.Outcome)
			}
		}
	}
}
