package machine

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
)

// meddle orders n calls, and among them whatever a format level has a say in.
func (a *author) meddle(n int) {
	for range n {
		a.busy(1)
		c := a.calls[len(a.calls)-1-a.IntN(min(len(a.calls), 20))]
		switch a.IntN(20) {
		case 0, 1, 2:
			c.ID, c.Deadline, c.Life, c.Grace = command.ID{1, byte(a.IntN(50))}, a.now+5*second, []int64{1, 30, 400}[a.IntN(3)]*second, a.IntN(4) > 0
			a.calls = append(a.calls, c)
			a.apply(c)
		case 3, 4:
			c.By = []string{"shop", "bank", protocol.NoRelays}[a.IntN(3)]
			a.applyEncoded(c.Append(command.AppendStamp(nil, "observer")))
		case 5:
			a.apply(command.Command{Body: command.SetRelays{Relays: [][]string{{"*"}, {"*", "shop"}, {"shop:add", "*:get"}, {protocol.NoRelays}}[a.IntN(4)]}})
		case 6: // from too little for any conversion, to plenty
			quota := a.m.Catalog().Limits.StateBytes
			a.apply(command.Command{Body: command.SetQuotas{Quotas: settings.Quotas{Records: (quota-a.m.room())*[]int64{85, 89, 100, 200}[a.IntN(4)]/100 + 1}}})
		case 7:
			a.apply(command.Command{Body: command.Resume{}})
		case 8, 9:
			if g := a.m.Catalog().Migration; g != nil && len(g.StuckKeys) > 1 {
				method := []string{"get", "set", "remove"}[a.IntN(3)]
				a.apply(command.Command{Body: command.Call{Method: method, Args: arguments(a.t, a.m, method, fmt.Sprintf(`{"key": %q}`, g.StuckKeys[0]))}})
			}
		}
	}
}

// composeRaise returns a history that is raised to a level after some of its stages, or at once.
func composeRaise(t *testing.T, seed uint64, level uint32, after int) []moment {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 3)), t: t, m: start(t, genesis(t, seed), Options{})}
	defer a.m.Close()
	a.history = []moment{{after: observe(a.m)}}
	for i, stage := range []func(){
		func() { a.busy(300); a.meddle(100) },
		func() { a.upgrade("dearer", false); a.meddle(100) },
		func() {
			a.activate("dearer", command.Activate{Probation: protocol.Terms{Window: 1000, Allowed: 8}})
			a.meddle(150)
		},
		func() { a.upgrade("tenths", false); a.meddle(15) },
		func() {
			a.apply(command.Command{Body: command.SetQuotas{Quotas: settings.Quotas{Records: 1}}})
			a.busy(100)
			a.meddle(200)
		},
		func() { a.activate("fixed", command.Activate{Repair: true, At: a.now + 2*second}); a.meddle(100) },
	} {
		if i == after {
			a.apply(command.Command{Body: command.RaiseLevel{Level: level}})
		}
		stage()
	}
	return a.history
}

// Wherever a history is raised to the highest level, no choice of a replica's own changes a result before or after.
func TestARaiseIsTheSameForEveryReplica(t *testing.T) {
	t.Parallel()
	var receipts []string
	for i, after := range []int{4, 0, 2, 5}[:seeds()] {
		seed := uint64(i)
		history := composeRaise(t, seed, release.Highest, after)
		replayAstray(t, history, seed)
		wantFailures, wantTrace := replayAtOnce(t, history, seed, 1)
		if failures, trace := replayAtOnce(t, history, seed, 5); !reflect.DeepEqual(failures, wantFailures) || !reflect.DeepEqual(trace, wantTrace) {
			t.Errorf("five workers left another trace, or reported the failures\n%q\nand not\n%q", failures, wantFailures)
		}
		if i == 0 {
			replayRestored(t, history, seed)
		}
		for _, m := range history {
			receipts = append(receipts, m.receipt)
		}
	}
	for _, want := range []string{protocol.RecordStuck, protocol.NotRelayed, protocol.DeadlineTooFar, "would take the records too far past"} {
		if !slices.ContainsFunc(receipts, func(r string) bool { return strings.Contains(r, want) }) {
			t.Errorf("no history met %q", want)
		}
	}
}
