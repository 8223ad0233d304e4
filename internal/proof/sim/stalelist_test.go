package sim

import (
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
)

// Three voters grow to five. Two fast clocks are a majority only by the founders' list, which is all that those two have left.
func TestAMajorityOfAStaleListMovesNoTime(t *testing.T) {
	t.Parallel()
	grown := []string{
		"admit via r1", `until r4 say "serving"`, "promote r4 via r1", "settled 4",
		"admit via r1", `until r5 say "serving"`, "promote r5 via r1", "settled 5",
		"pay 3", "wait 1s", "stop all", "skew r1 r2 +60 minute",
	}
	for _, harm := range []string{"wait 1s", "wipe r1"} {
		withThreeVoters(t, grown, func(s *story) {
			s.do(harm)
			for _, h := range s.machines[1:3] {
				h.told, h.disk.voters, h.disk.orders = voters.List{}, voters.List{}, nil
			}
			for _, s.place = range []string{"start r1 r2", "wait 2s", "start r3 r4", "wait 3s", "send via r3", "wait 2s", "start r5", `until r3 r4 r5 say "serving"`, "pay 3", "on-time r3 r4 r5"} {
				s.do(s.place)
			}
		})
	}
}

func TestAVoterThatSleptThroughAGrowthMovesNoTime(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, []string{
		"pay 3", "wait 1s", "part r1", "freeze r1",
		"admit via r2", `until r4 say "serving"`, "promote r4 via r2", "wait 3s",
		"admit via r2", `until r5 say "serving"`, "promote r5 via r2", "wait 3s",
		"wait 1s", "stop r2 r3 r4 r5", "skew r1 r3 +60 minute",
		"thaw r1", "heal", "start r3", "wait 3s", "start r2 r4", "wait 3s", "send via r2", "wait 2s",
		"start r5", `until r2 r4 r5 say "serving"`, "pay 3", "on-time r2 r4 r5",
	}, func(*story) {})
}

// Two of five voters are a majority of the founders' list, and lack the last payments.
func TestAVouchForAMajorityOfAStaleListLosesNothing(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, []string{
		"admit via r1", `until r4 say "serving"`, "promote r4 via r1", "settled 4",
		"admit via r1", `until r5 say "serving"`, "promote r5 via r1", "settled 5",
		"wait 1s", "crash r1 r2", "wait 1s", "pay 3", "crash r3 r4 r5",
	}, func(s *story) {
		for _, h := range s.machines[1:3] {
			h.told, h.disk.voters, h.disk.orders = voters.List{}, voters.List{}, nil
		}
		s.do("start r1 r2")
		for range 500 {
			for _, h := range s.machines[1:3] {
				if h.boot.replica.Vouch(true); h.boot.replica.Status().Role == status.Leader {
					t.Fatalf("%s leads", h.name())
				}
			}
			s.runFor(10 * time.Millisecond)
		}
		for _, s.place = range []string{"start r3 r4 r5", `until all say "serving"`, "pay 3"} {
			s.do(s.place)
		}
	})
}
