package sim

import (
	"testing"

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
