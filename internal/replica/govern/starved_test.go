package govern

import (
	"strings"
	"testing"

	"example.com/rulebook/internal/proof/known"
)

// On starved hosts every voter stalls about once a second, and whoever leads a little more. The next leader would do no better.
func TestOneUnluckySecondOnStarvedHostsMovesNoLead(t *testing.T) {
	if known.Bug(t, `Reason is it.keeps.stalling`) {
		return
	}
	s := newScenario()
	for _, line := range []string{
		"set all Stalls=1.2", "set a1 Stalls=2", "wait 1000",
		"set all Stalls=0.6", "set a1 Stalls=2.6", "a1 plans Reason=",
	} {
		for _, fault := range s.do(strings.Fields(line)) {
			t.Error(fault)
		}
	}
}
