package machine

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/release"
)

func onProbation(expected string) command.Activate {
	return command.Activate{Probation: protocol.Terms{Window: 150, Allowed: 100}, Rises: outcomes.Rises{Limits: outcomes.Usual, Expected: expected}}
}

// addNothing orders calls that the variant "whole" takes, and that any fee has declined.
func (a *author) addNothing(n int, by string) {
	c := call(a.t, a.m, "add", `{"key": "empty"}`)
	c.By = by
	for range n {
		a.apply(c)
	}
}

func (a *author) addAsShop(key string, amount int) {
	c := call(a.t, a.m, "add", `{"key": %q, "amount": %d}`, key, amount)
	c.By = "shop"
	a.apply(c)
}

func (a *author) expectVerdict(number uint32, verdict protocol.Verdict, jump protocol.Jump) {
	a.t.Helper()
	if p := a.m.Catalog().Versions[number-1].Probation; p.Verdict != verdict || p.Jump != jump {
		a.t.Fatalf("the probation of version %d is %#v, want %s with %#v", number, p, verdict, jump)
	}
}

func composeJumps(t *testing.T, seed uint64) []moment {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 5)), t: t, m: start(t, genesis(t, seed), Options{})}
	defer a.m.Close()
	a.history = []moment{{after: observe(a.m)}}
	a.addNothing(5, "shop") // which are not counted
	a.apply(command.Command{Body: command.RaiseLevel{Level: 5}})
	jump := protocol.Jump{Method: "add", Outcome: "declined", Before: protocol.Outcomes{Calls: 100}, Now: protocol.Outcomes{Calls: 81, Declined: 81}}

	a.addNothing(100, "shop")
	a.activate("fee", onProbation("")) // in which add has another position
	a.addNothing(80, "shop")
	a.expectVerdict(2, protocol.ProbationRunning, protocol.Jump{})
	a.addNothing(101, "shop")
	a.expectVerdict(2, protocol.ProbationFailed, jump)

	scheduled := onProbation("move")
	scheduled.At = a.now + 30*24*3600*second
	a.activate("dearer", scheduled)
	a.now = scheduled.At
	a.addNothing(181, "shop")
	a.expectVerdict(4, protocol.ProbationFailed, jump)

	a.activate("dearer", onProbation("add,move"))
	a.addNothing(150, "shop")
	a.expectVerdict(6, protocol.ProbationPassed, protocol.Jump{})

	a.apply(command.Command{Body: command.Rollback{Replaces: 6}})
	a.addNothing(100, "shop")
	a.activate("dearer", onProbation(""))
	a.addNothing(150, "mallory")
	a.expectVerdict(8, protocol.ProbationPassed, protocol.Jump{})

	// The previous rules would decline these too.
	a.apply(command.Command{Body: command.Rollback{Replaces: 8}})
	a.addNothing(100, "shop")
	a.activate("dearer", onProbation(""))
	for range 150 {
		a.addAsShop("empty", -1)
	}
	a.expectVerdict(10, protocol.ProbationPassed, protocol.Jump{})

	// They would take each withdrawal only after the payment just before it.
	a.apply(command.Command{Body: command.Rollback{Replaces: 10}})
	a.addNothing(3, "shop")
	longer := onProbation("")
	longer.Probation.Window = 200
	a.activate("fee", longer)
	for i := range 100 {
		a.addAsShop(fmt.Sprint("new", i), 1000)
		a.addAsShop(fmt.Sprint("new", i), -999)
	}
	a.expectVerdict(12, protocol.ProbationFailed, protocol.Jump{Method: "add", Outcome: "declined", Before: protocol.Outcomes{Calls: 3}, Now: protocol.Outcomes{Calls: 180, Declined: 90}})
	return a.history
}

func TestAJumpIsTheSameHoweverItIsRun(t *testing.T) {
	t.Parallel()
	history := composeJumps(t, 0)
	replayAstray(t, history, 0)

	options := Options{Loader: new(loader), Workers: 4, Grain: 1}
	m := start(t, genesis(t, 0), options)
	replayBatches(t, m, history, len(history))
	for m.Rewind(0); m.Index() < uint64(len(history)-1); {
		replayBatches(t, m, history, 61)
		saved := save(t, m.Snapshot())
		m.Close()
		m = restore(t, saved, options)
	}
	m.Close()
}

func TestTheCountsOfMethodsAreInTheDigest(t *testing.T) {
	for level, change := range map[int]func(*Machine){
		5:               func(m *Machine) { m.methods.Recent[0].Declined++ },
		release.Highest: func(m *Machine) { m.counts.Recent[0][3].Declined++ },
	} {
		m := startAt(t, level)
		apply(t, m, call(t, m, "add", `{"key": "a"}`))
		before := m.Digest()
		if change(m); m.Digest() == before {
			t.Errorf("at level %d, another count left the same digest", level)
		}
	}
}

func TestRisesAreChecked(t *testing.T) {
	for _, c := range []struct {
		level          int
		expected, want string
	}{{3, "", protocol.WrongLevel}, {4, "add,mvoe", protocol.UnknownMethod}, {4, "add,", protocol.UnknownMethod}, {4, "add,add", protocol.BadArguments}} {
		a := &author{Rand: rand.New(rand.NewPCG(1, 1)), t: t, m: startAt(t, c.level)}
		a.activate("dearer", onProbation(c.expected))
		if got := a.history[len(a.history)-1].receipt; !strings.Contains(got, c.want) || a.m.Catalog().Active().Number != 1 {
			t.Errorf("at level %d the activation came to %s, want %s", c.level, got, c.want)
		}
	}
}
