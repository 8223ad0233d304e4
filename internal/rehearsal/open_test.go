package rehearsal

import (
	"slices"
	"testing"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/proof/known"
)

// The first call of add does not differ. The costly calls use up the replay's fuel before the one that does.
func TestAReplayThatStopsBeforeAMethodsLaterCallsIsNoPass(t *testing.T) {
	if testing.Short() {
		t.Skip("it burns all of a replay's fuel")
	}
	if known.Bug(t, `it passed after \d+ of 1,102 calls`) {
		return
	}
	l := purses(t, slices.Concat([]string{"add ada 0"}, slices.Repeat([]string{"count ada 4000000"}, 1100), []string{"add ada 7"})...)
	if p := plan.Judge([]*plan.Plan{l.account(t, "testdata/purse/faulty")}); p.Outcome == plan.Passed {
		t.Errorf("it passed after %d of 1,102 calls", p.Commands.Replayed)
	}
}
