package cluster

import (
	"testing"

	"example.com/rulebook/api/voters"
)

func TestAnObserverGivesWayToAMemberThatHasItsNameOrPort(t *testing.T) {
	for member, stays := range map[string]bool{"b1@B=h:5:6": true, "O1@B=h:5:6": false, "b1@B=h:4:6": false, "b1@B=h:5:3": false} {
		f, err := parse("a1@A=h:1:2")
		check(t, err)
		newcomer, err := ParseReplica(member)
		check(t, err)
		list, err := f.Voters().Apply(voters.Change{Step: voters.Admit, Member: voters.Member(newcomer)})
		check(t, err)
		f = f.With(Replica{Name: "o1", Site: "A", Client: "h:3", Peer: "h:4"}).Following(list)
		if err := f.Validate(); err != nil || (len(f.Observers) == 1) != stays {
			t.Errorf("with %s, the observers are %v: %v", member, f.Observers, err)
		}
	}
}
