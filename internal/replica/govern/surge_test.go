package govern

import "testing"

func TestTrafficThatAlwaysComesInSpikesLeavesTheBackgroundMostOfTheTime(t *testing.T) {
	const ticks = 30_000
	c, p, surging := newScenario().Cluster, Plan{}, 0
	for tick := range ticks {
		if tick%10 == 0 {
			c.Executed += 2000
		}
		if p = Decide(p, c); p.Surge {
			surging++
		}
	}
	if share := float64(surging) / ticks; share < 0.2 || share > 0.3 {
		t.Errorf("%.2f of the time counted as a surge, want about a quarter", share)
	}
}
