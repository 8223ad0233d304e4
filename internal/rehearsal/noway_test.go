package rehearsal

import (
	"strings"
	"testing"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/rehearsal/past"
)

func TestARehearsalWarnsOfAnUpgradeThatGivesUpItsRollback(t *testing.T) {
	first, next := must(build.Module(t.Context(), "../../sdk/example")), must(build.Module(t.Context(), "testdata/reading"))
	l := &ledger{Machine: must(machine.New(machine.Genesis{Seed: 1, Voters: 1, Module: first}, machine.Options{Loader: loader{}})), memory: past.Memory{Size: 1 << 20}, receipts: map[uint64]machine.Receipt{}}
	defer l.Close()
	l.memory.Forget(l.Machine)
	hash := protocol.HashOf(next)
	for at := 0; at < len(next); at += protocol.ChunkSize {
		l.apply(machine.Command{Kind: machine.Stage, Module: hash, Size: uint32(len(next)), Offset: uint32(at), Chunk: next[at:min(at+protocol.ChunkSize, len(next))]})
	}
	l.apply(machine.Command{Kind: machine.Ready, Module: hash, Voter: 1})
	participant, since := l.participant(t)
	p := plan.Judge([]*plan.Plan{must(participant.Run(Request{Module: hash, Replaces: 1, Since: since}))})
	if warnings := strings.Join(p.Warnings, "\n"); !strings.Contains(warnings, "could bring back version 1") {
		t.Errorf("it is %s, and warns %q", p.Outcome, warnings)
	}
}
