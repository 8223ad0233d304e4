package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica/consensus"
)

// showRemoval has a host hear from a key that claims to serve in a history, and shows the true order of its removal in the first era.
func (s *story) showRemoval(h *host, key string, history consensus.History) {
	list := h.boot.replica.File.Voters().Ordered(voters.Order{Step: voters.Remove, Name: h.who.Name})
	list.Changes += 2
	list.Members[h.voter-1].Stage = voters.Removed
	h.boot.replica.Book.Hear(key, cluster.Word{Voters: &list, Serves: new(string(history.Pack()))})
	s.runFor(3 * time.Second)
}

// The operator did remove r3, but an override has lost that.
func TestAnOrderFromAnAbandonedHistoryStopsNobody(t *testing.T) {
	t.Parallel()
	override := []string{"crash all", "start r1 r2", `until r1 r2 say "waits for r3"`, "vouch r1 r2", "pay 3"}
	override = slices.Clip(override)
	for name, opening := range map[string][]string{
		"that has followed the override":   append(override, "start r3", `until r3 say "serving"`, "wait 1s", "crash all", "start r3"),
		"that hears of the override first": append(override, "wait 1s", "crash all", "start r1 r3", "wait 1s"),
		"that hears of the override next":  append(override, "start r3"),
	} {
		withThreeVoters(t, opening, func(s *story) {
			if s.showRemoval(s.machines[3], "stranger", consensus.History{}); s.machines[3].disk.removed {
				t.Errorf("a voter %s has stopped for good", name)
			}
		})
	}
}

// Whoever convinces a voter of its removal must also be heard on the history, or it would exit with commands that were lost.
func TestAVoterThatAnOrderRemovesFromAnotherHistoryHalts(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, aloneAfterAPowerCut, func(s *story) {
		r1 := s.machines[1]
		r1.mayHalt = true
		if s.showRemoval(r1, "stranger", consensus.History{Began: 1 << 53}); r1.boot == nil || !r1.boot.replica.Status().Parted {
			t.Error("r1 has not parted")
		}
	})
}

// It sees just what it sees in removed-voter-outlives-its-witnesses.txt, so it must stop. But it loses nothing by that.
func TestAVoterThatALostOrderStopsKeepsItsDataAndCanReturn(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, []string{"crash all", "start r1 r2", `until r1 r2 say "waits for r3"`, "vouch r1 r2", "pay 3", "crash all", "start r3"}, func(s *story) {
		r3 := s.machines[3]
		if s.showRemoval(r3, "stranger", consensus.History{}); !r3.disk.removed || r3.disk.blank {
			t.Fatalf("r3 has stopped: %v, and its disk is blank: %v", r3.disk.removed, r3.disk.blank)
		}
		r3.disk.removed, r3.disk.voters, r3.disk.orders = false, voters.List{}, nil // the two files that its error names
		s.do("start all")
		s.do(`until r1 r2 r3 say "serving"`)
		s.mustAnswer(r3)
	})
}
