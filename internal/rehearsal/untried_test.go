package rehearsal

import (
	"fmt"
	"strings"
	"testing"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
)

func TestAMethodThatNoCallUsedIsNoPass(t *testing.T) {
	found := func(l *ledger, module []byte) string {
		return findings(plan.Judge([]*plan.Plan{l.wholeAccount(t, module, Request{})}))
	}
	faulty := moduleIn("testdata/purse/faulty")
	wantText(t, found(purses(t, "set ada 7", "count ada 0"), faulty), "warned", "none of the recent calls used add, check, give, close, so the next rules' code for that was not tried")
	wantText(t, found(purses(t, "set ada 7"), moduleIn("testdata/purse/first")), "passed")

	l := subscribers(t, day)
	l.apply(l.call("pay", `{"account": "ada"}`), l.call("balance", `{"account": "ada"}`))
	if got := found(l, plansModule("dearer")); !strings.Contains(got, "used open, so") || !strings.Contains(got, "no sampled key has the timer renew") {
		t.Errorf("with no timer set, got %s", got)
	}
}

func TestTheTimersOfLargeKeysAreAllFollowed(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs 40 MB of records")
	}
	const keys = 1000
	l := emptyLedger(t, machine.Genesis{Module: plansModule("v1"), Level: release.Highest}, machine.Options{}, 1<<20)
	for i := range keys {
		l.apply(l.call("open", `{"account": "%d", "count": 1, "region": %q, "in": %d}`, i, strings.Repeat("x", 40_000), 20*day))
	}
	l.memory.Forget(l.Machine)
	if p := l.rehearse(t, "v1", Request{}); p.Timers.Keys != keys || strings.Contains(findings(p), "were left out") {
		t.Errorf("it followed %d keys, and says %s", p.Timers.Keys, findings(p))
	}
}

// The key's timer has run every second, so its call was answered only after some tries.
func TestARepairsPlanKnowsWhatWasAnsweredAndWhichTimersKeepTheirCode(t *testing.T) {
	l := subscribers(t, 1, "mercury", "north")
	l.apply(command.Command{Body: command.RaiseLevel{Level: release.Highest}})
	split := command.Command{Body: command.Activate{Module: l.stageModule(plansModule("split")), Replaces: 1}}
	must(0, l.Apply(l.Time()+3000e9, [][]byte{split.Append(nil)}, nil))
	l.memory.Forget(l.Machine)
	tries := 0
	for ; tries == 0 || l.receipts[l.Index()].Reason == protocol.CatchingUp; tries++ {
		l.apply(l.call("balance", `{"account": "mercury"}`))
	}
	p := l.rehearse(t, "split", Request{Repair: true})
	wantText(t, fmt.Sprint(tries > 1, p.Commands.Replayed, p.Commands.Methods[0].WereOK), "true 1 1")
	if !strings.Contains(findings(p), "1 of 3 keys have timers that were due before the migration began") {
		t.Errorf("got %s", findings(p))
	}
}

func TestARepairsPlanKnowsThatAStuckRecordWasDeleted(t *testing.T) {
	bank := func(name string) []byte { return variantIn("../machine/testdata/rules", name) }
	l := emptyLedger(t, machine.Genesis{Module: bank("whole"), Level: release.Highest}, machine.Options{}, 1<<20)
	l.apply(l.call("set", `{"key": "a", "note": "panic"}`), l.call("set", `{"key": "b"}`))
	l.apply(command.Command{Body: command.Activate{Module: l.stageModule(bank("tenths")), Replaces: 1}})
	l.apply(l.call("remove", `{"key": "a"}`))
	m := l.rehearseModule(t, bank("fixed"), Request{Repair: true}).Commands.Methods[0]
	wantText(t, fmt.Sprint(m.Calls, m.WereOK, m.Differ), "1 1 0")
}

func TestReplicasThatDisagreeBlockARehearsal(t *testing.T) {
	l := purses(t, "set ada 7")
	a, b := l.account(t, "testdata/purse/first"), l.account(t, "testdata/purse/first")
	b.Replicas[0].Digest = protocol.Digest{1}
	if got := findings(plan.Judge([]*plan.Plan{a, b})); !strings.HasPrefix(got, "blocked\ndisagreement") {
		t.Errorf("got %s", got)
	}
}

// The conversion gives a note to an account that had none, and a row of SIMs.
func TestAFieldThatWasZeroHasLostItsValueOnceItIsFilled(t *testing.T) {
	steps := func(name string) []byte { return variantIn("../machine/testdata/steps", name) }
	l := emptyLedger(t, machine.Genesis{Module: steps("a11"), Level: release.Highest}, machine.Options{}, 1<<20)
	l.apply(l.call("open", `{"key": "a"}`))
	wantText(t, l.rehearseModule(t, steps("a21p"), Request{}).Records.OnlyFilled, "[table:sim]")
}

func TestAKeyThatIsStuckUnderEitherVersionMovesNoTotal(t *testing.T) {
	s := &lockstep{old: side{world: &world{usedStuck: []string{"a"}}}, next: side{world: new(world)}}
	wantText(t, s.countable([]change{{key: "a"}, {key: "b"}})[0].key, "b")
}

func variantIn(folder, name string) []byte {
	return []byte(strings.Replace(string(moduleIn(folder)), "variant="+strings.Repeat("_", len(name)), "variant="+name, 1))
}
