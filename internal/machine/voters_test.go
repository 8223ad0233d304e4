package machine

import (
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
)

func TestOnlyThoseWhoVoteCanActivate(t *testing.T) {
	m := startBank(t)
	module := variant(t, "tenths")
	hash := protocol.HashOf(module)
	expect := func(c command.Command, want string) {
		t.Helper()
		var got string
		if err := m.Apply(0, [][]byte{c.Append(nil)}, func(_ int, r *Receipt) { got = r.Reason }); err != nil || got != want {
			t.Fatalf("%v got %q, %v, want %q", c.Kind(), got, err, want)
		}
	}
	setVoters := func(changes uint64, stages ...voters.Stage) command.Command {
		list := voters.List{Revision: voters.Revision{Changes: changes}}
		for _, stage := range stages {
			list.Members = append(list.Members, voters.Member{Stage: stage})
		}
		return command.Command{Body: command.SetVoters{Voters: list}}
	}
	if err := m.Refound(2); err != nil {
		t.Fatal(err)
	}
	for offset := 0; offset < len(module); offset += protocol.ChunkSize {
		expect(command.Command{Body: command.Stage{Module: hash, Size: uint32(len(module)), Offset: uint32(offset), Chunk: module[offset:min(len(module), offset+protocol.ChunkSize)]}}, "")
	}
	admit := setVoters(1, voters.Voter, voters.Voter, voters.Learner)
	expect(admit, protocol.WrongLevel)
	expect(command.Command{Body: command.RaiseLevel{Level: release.ChangingVoters}}, "")
	expect(admit, "")
	expect(admit, protocol.VotersChanged)
	expect(setVoters(2, voters.Voter), protocol.VotersChanged)

	// A learner's word is kept, in a snapshot too, and counts once it votes.
	activate := command.Command{Body: command.Activate{Module: hash, Replaces: 1}}
	expect(command.Command{Body: command.Ready{Module: hash, Voter: 1}}, "")
	expect(command.Command{Body: command.Ready{Module: hash, Voter: 3}}, "")
	expect(activate, protocol.NotReady)
	m = restore(t, save(t, m.Snapshot()), m.options)
	defer m.Close()
	expect(setVoters(2, voters.Voter, voters.Voter, voters.Promoting), "")
	expect(activate, "")
}
