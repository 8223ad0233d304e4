package machine

import (
	"bytes"
	"testing"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
)

func TestASnapshotCarriesThePatienceAndWhoNeverVoted(t *testing.T) {
	m := startBank(t)
	members := make([]voters.Member, m.Catalog().Founders, m.Catalog().Founders+1)
	for i, stage := range []voters.Stage{voters.Learner, voters.Removed} {
		list := voters.List{Revision: voters.Revision{Changes: uint64(i + 1)}, Members: append(members, voters.Member{Name: "new", Stage: stage})}
		apply(t, m, command.Command{Body: command.RaiseLevel{Level: 4}}, command.Command{Body: command.SetVoters{Voters: list}})
	}
	apply(t, m, command.Command{Body: command.SetPatience{Patience: voters.Forever}})
	restored, err := Restore(bytes.NewReader(save(t, m.Snapshot())), Options{Loader: new(loader)})
	if err != nil {
		t.Fatal(err)
	}
	defer restored.Close()
	if c := restored.Catalog(); c.Patience != voters.Forever || c.NeverVoted != voters.SetOf(m.Catalog().Founders+1) {
		t.Errorf("got the patience %v, and the set %b", c.Patience, c.NeverVoted)
	}
}

func TestAListOfOver63MembersNeedsLevel6AndOutlastsASnapshot(t *testing.T) {
	for _, count := range []int{63, 64, 128, voters.Most} {
		list := voters.List{Revision: voters.Revision{Changes: 1}, Members: make([]voters.Member, count)}
		list.Members[count-1] = voters.Member{Name: "last", Stage: voters.Learner}
		if _, err := (settings.Settings{Level: 5}).WithVoters(list); (err == nil) != (count == 63) {
			t.Errorf("%d members at level 5: %v", count, err)
		}
		removed, err := list.Apply(voters.Change{Step: voters.Remove, Member: list.Members[count-1]})
		if err != nil {
			t.Fatal(err)
		}
		removed = removed.Ordered(voters.Order{Step: voters.Remove, Name: "last"})
		m := startBank(t)
		for _, body := range []command.Body{command.RaiseLevel{Level: 6}, command.SetVoters{Voters: list}, command.SetVoters{Voters: removed}} {
			apply(t, m, command.Command{Body: body})
		}
		restored, err := Restore(bytes.NewReader(save(t, m.Snapshot())), Options{Loader: new(loader)})
		if err != nil {
			t.Fatal(err)
		}
		if c := restored.Catalog(); len(c.Voters.Members) != count || len(c.Voters.Orders) != 1 || c.NeverVoted != voters.SetOf(count) {
			t.Errorf("%d members came back as %d, with %d orders and the set %b", count, len(c.Voters.Members), len(c.Voters.Orders), c.NeverVoted)
		}
		restored.Close()
	}
}
