package cli

import (
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/client"
)

// The last command has ended on the word of a follower, and the leader has yet to execute that change.
func TestAChangeOfVotersIsPlannedFromTheLatestListThatIsServed(t *testing.T) {
	at := func(role status.Role, state status.State, era, changes uint64) member {
		return member{Status: &client.Status{Role: role, State: state, Voters: voters.List{Revision: voters.Revision{Era: era, Changes: changes}}}}
	}
	members := roster{
		at(status.Leader, status.Serving, 0, 1), at(status.Follower, status.Serving, 0, 2),
		at(status.Follower, status.Joining, 0, 3), at(status.Follower, status.Serving, 1, 4), {},
	}
	if got := members.servedVoters(); got.Changes != 2 {
		t.Errorf("the plan would start from %+v", got.Revision)
	}
}
