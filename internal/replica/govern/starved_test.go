package govern

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// On starved hosts every voter stalls about once a second, and whoever leads a little more. The next leader would do no better.
func TestOneUnluckySecondOnStarvedHostsMovesNoLead(t *testing.T) {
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

// handOvers counts the seconds in which the leader would give up the lead, while it and the others stall at random, so often a second.
func handOvers(leader, others float64, seconds int) (count int) {
	const reports = 20 // a second
	s, random := newScenario(), rand.New(rand.NewPCG(1, 2))
	meters := make([]Meter, len(s.Voters))
	var now time.Duration
	for range seconds {
		wants := 0
		for range reports {
			now += time.Second / reports
			rate := leader
			for i := range meters {
				if random.Float64() < rate/reports {
					meters[i].Stalled(30 * time.Millisecond)
				}
				var read Vitals
				meters[i].Read(now, &read)
				s.Voters[i].Stalls, rate = read.Stalls, others
			}
			if Decide(Plan{}, s.Cluster).Reason != "" {
				wants = 1
			}
		}
		count += wants
	}
	return count
}

func TestChanceSeldomMovesTheLeadButAHabitDoes(t *testing.T) {
	const seconds = 600
	for _, c := range []struct {
		leader, others float64
		least, most    int
	}{
		{leader: 1, others: 1, most: 5},
		{leader: 2, others: 1.2, most: 20},
		{leader: 5, others: 0, least: 580, most: seconds},
		{leader: 10, others: 1, least: 580, most: seconds},
	} {
		if got := handOvers(c.leader, c.others, seconds); got < c.least || got > c.most {
			t.Errorf("with %+v, the leader would hand over in %d seconds", c, got)
		}
	}
}
