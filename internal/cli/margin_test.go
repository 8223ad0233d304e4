package cli

import (
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
)

// A learner that misses one voter believes that none is to spare. The voters reach each other, and need nothing of it.
func TestALearnerHasNoSayInARestart(t *testing.T) {
	judging := func(name string, effect status.Effect, learner bool) member {
		return member{Name: name, learner: learner, Status: &client.Status{Margin: &status.Margin{Restart: map[string]status.Effect{"a1": effect}}}}
	}
	members := roster{judging("a1", status.Serves, false), judging("b1", status.Serves, false), judging("a2", status.Pauses, true)}
	if err := members.checkRestart("a1"); err != nil {
		t.Errorf("every voter allows it, but: %v", err)
	}
	if members[2].learner = false; members.checkRestart("a1") == nil {
		t.Error("the most cautious voter was not believed")
	}
	if (roster{{Name: "a1"}, judging("a2", status.Serves, true)}).checkRestart("a1") == nil {
		t.Error("it was allowed on a learner's word alone")
	}
}

func TestNoRestartIsAllowedOnTheWordOfVotersThatMissedADeath(t *testing.T) {
	view := func(spare int) *status.Status {
		return &status.Status{
			State: status.Serving, Peers: []status.Peer{{Name: "c1", State: status.Serving}},
			Margin: &status.Margin{Spare: spare, Restart: map[string]status.Effect{"b1": status.Serves, "c1": status.Serves}},
		}
	}
	for _, c := range []struct {
		spare   int
		name    string
		allowed bool
	}{{1, "b1", false}, {2, "b1", true}, {1, "c1", true}} {
		members := roster{{Name: "a1", Status: view(c.spare)}, {Name: "b1", Status: view(c.spare)}, {Name: "c1"}}
		if err := members.checkRestart(c.name); (err == nil) != c.allowed {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
