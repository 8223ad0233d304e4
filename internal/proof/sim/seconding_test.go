package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/consensus"
)

// The key has a proof from before its removal, and can make any in its own name.
func TestARemovedVotersKeyCannotSecondItself(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, []string{"remove r3 via r1", "settled 2", "crash r2", "wipe r1"}, func(s *story) {
		r1, boot := s.machines[1], uint64(0)
		s.censor = func(p *replica.Packet) bool {
			boot = p.FromBoot
			return true
		}
		s.runFor(3 * time.Second)
		proof := func(by notary, boot uint64) []byte { return by.Prove(fmt.Sprintf(`boot %d may follow "r3"`, boot)) }
		for _, forged := range []replica.Seconding{
			{Boot: boot, Proof: proof("r3", boot)}, {Boot: boot, Proof: proof("stranger", boot)},
			{Boot: boot, Proof: proof("r2", boot+1)}, {Boot: boot + 1, Proof: proof("r2", boot+1)},
		} {
			forged.Blank, forged.Leader = 1, 3
			r1.boot.replica.Receive(replica.Packet{Packet: consensus.Packet{From: 3, To: 1, FromBoot: 1, ToBoot: boot}, Note: &replica.Note{Seconding: &forged}})
		}
		s.mustNotFollow(t, r1, 3)
	})
}
