package govern

import "testing"

func TestASlowMomentTurnsNoFewCallersAway(t *testing.T) {
	starved := Vitals{Serving: true, Reach: 1, Speed: 50, Busy: 1, Waiting: 50, Queued: 40, Largest: 50}
	c := newScenario().Cluster
	c.Size, c.Voters = 1, c.Voters[:1]
	c.Voters[0].Vitals = starved
	if p := Decide(Plan{}, c); p.overload == 0 || p.Limit != 256 {
		t.Errorf("with an overload of %d ticks, the limit is %d", p.overload, p.Limit)
	}
}
