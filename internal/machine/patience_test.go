package machine

import (
	"bytes"
	"testing"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/machine/command"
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
	if c := restored.Catalog(); c.Patience != voters.Forever || c.NeverVoted != 1<<(m.Catalog().Founders+1) {
		t.Errorf("got the patience %v, and the set %b", c.Patience, c.NeverVoted)
	}
}
