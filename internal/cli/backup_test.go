package cli

import (
	"testing"

	"example.com/rulebook/api/status"
)

func TestABackupAsksAVoterWithAHungDiskLast(t *testing.T) {
	serving := func(name string, role status.Role) member {
		return member{Name: name, Status: &status.Status{Name: name, Role: role, State: status.Serving, Margin: &status.Margin{Hung: []string{"a1"}}}}
	}
	new(target).fromAny(roster{serving("a1", status.Follower), serving("b1", status.Leader)}, new(output), func(name string) error {
		if name != "b1" {
			t.Errorf("it began with %s", name)
		}
		return nil
	})
}
