package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/loop"
	"example.com/rulebook/internal/sandbox"
)

// tariff is one of any number of modules with the same rules.
func tariff(number int) []byte { return []byte{dear, byte(number)} }

func (h *host) serves() bool { return h.boot != nil && h.boot.replica.Status().State == status.Serving }

// upgradeTo waits for every voter, as the client does for those that serve.
func (c club) upgradeTo(code []byte, terms protocol.Terms) {
	c.t.Helper()
	hash := c.stage(code)
	c.runFor(100 * time.Millisecond)
	c.await("all are ready", time.Minute, func() bool {
		staged := c.leader().boot.replica.Catalog().Find(hash)
		return staged != nil && !slices.ContainsFunc(staged.Votes, func(v lifecycle.Vote) bool { return !v.Ready })
	})
	c.do(command.Command{Body: command.Activate{Module: hash, Replaces: c.version(), Probation: terms}})
}

func (c club) version() uint32 { return c.do(command.Command{Body: command.Ping{}}).Version }

func (c club) rollBack() { c.do(command.Command{Body: command.Rollback{Replaces: c.version()}}) }

func (c club) restart(h *host) {
	c.t.Helper()
	h.crash()
	h.start()
	c.await(h.who.Name+" serves again", time.Minute, h.serves)
}

// forbidWaits gives each host a slow compiler, and fails the test if the machine of one that serves has to run that.
func (c club) forbidWaits() {
	for _, h := range slices.Concat(c.machines[1:], c.observers) {
		h.compilesIn = time.Second + c.upTo(300*time.Millisecond)
		h.programs.onCompile = func() {
			if b := h.boot; b != nil && b.onLane && b.lastLane == loop.MachineLane && h.serves() {
				c.t.Errorf("at %v, %s holds up its calls to compile a module", c.now, h.who.Name)
			}
		}
	}
}

// An operator tries, activates and rolls back modules at random, while replicas restart.
func TestNoReplicaThatServesWaitsForTheCompiler(t *testing.T) {
	t.Parallel()
	for seed := range max(min(*seeds, 16), *moreTellings) {
		level := release.LowestServed + int(seed)%(release.Highest-release.LowestServed+1)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inClubFrom(t, seed, level, func(c club) {
				c.addObservers(1, "A")
				c.settleObservers()
				c.forbidWaits()
				c.operateAtRandom()
			})
		})
	}
}

func (c club) operateAtRandom() {
	for made := 1; made < 12; {
		terms := pick(c.world, protocol.Terms{}, protocol.UsualTerms)
		catalog := c.leader().boot.replica.Catalog()
		_, obstacle := catalog.Previous()
		switch roll := c.rng.IntN(12); {
		case roll < 2:
			made++
			c.stage(tariff(made))
		case roll < 5:
			made++
			c.upgradeTo(tariff(made), terms)
		case roll < 6:
			c.upgradeTo(tariff(1+c.rng.IntN(made)), terms)
		case roll < 9 && obstacle == nil:
			c.rollBack()
			c.runFor(100 * time.Millisecond)
		case roll < 10:
			c.restart(c.observers[0])
			c.runFor(12 * time.Second) // It has no vote to withdraw, so nothing waits while it compiles the staged modules again.
		default:
			c.runFor(pick(c.world, 0, 30*time.Second)) // for a snapshot
			c.restart(c.machines[1+c.rng.IntN(3)])
		}
	}
}

func TestTwoRollbacksWaitForNothingAfterDryRunsAndRestarts(t *testing.T) {
	inClub(t, func(c club) {
		c.forbidWaits()
		for number := range 3 {
			c.upgradeTo(tariff(number), protocol.Terms{})
		}
		for number := range 7 {
			c.stage(tariff(10 + number))
		}
		c.runFor(30 * time.Second)
		for _, h := range c.machines[1:] {
			c.restart(h)
		}
		began := c.now
		c.rollBack()
		if c.rollBack(); c.now-began >= time.Second {
			t.Errorf("two rollbacks took %v, which is as long as a compilation", c.now-began)
		}
		// The third waits for the compiler, but behind at most one of the dry runs.
		if c.rollBack(); c.now-began > 7*time.Second {
			t.Errorf("three rollbacks took %v", c.now-began)
		}
	})
}

// Each version fails its probation, and so brings back the one before. Eight are as many as a replica keeps compiled.
func TestEightVersionsThatFailInARowWaitForNoCompiler(t *testing.T) { failInARow(t, 8) }

func TestTwelveVersionsThatFailInARowWaitForNoCompiler(t *testing.T) {
	if known.Bug(t, "holds up its calls to compile a module") {
		return
	}
	failInARow(t, 12)
}

func failInARow(t *testing.T, versions int) {
	const blind = bare // whose place it takes
	program := must(sandbox.Load(must(build.Module(t.Context(), duesFolder+"blind")), sandbox.Options{}))
	look := command.Command{Body: command.Call{Method: "look", Args: must(program.Description().Find("look").Args.FromJSON(nil, []byte(`{"member": "1"}`)))}}
	inClub(t, func(c club) {
		c.rules.programs[blind] = program
		c.forbidWaits()
		for number := range versions {
			c.upgradeTo([]byte{blind, byte(number)}, protocol.Terms{Window: 1000})
		}
		c.runFor(2 * time.Minute) // so that no probation still waits for other callers
		for calls := 0; c.leader().boot.replica.Catalog().Active().Module != protocol.HashOf(module(cheap)); calls++ {
			if calls == 1000 {
				t.Fatalf("the first rules are not back, and version %d is active", c.version())
			}
			call := &request{Command: look}
			c.issue(call, true, func() {})
			c.await("an answer", time.Minute, func() bool { return call.receipt != nil })
		}
	})
}

func TestAnUpgradeDoesNotCountOnWhatVotersCompiledBeforeTheyRestarted(t *testing.T) {
	inClub(t, func(c club) {
		c.forbidWaits()
		for number := range 4 {
			c.stage(tariff(number))
		}
		c.runFor(30 * time.Second)
		for _, h := range c.machines[1:] {
			c.restart(h)
		}
		c.upgradeTo(tariff(0), protocol.Terms{})
	})
}

func TestARestartedVoterCompilesAScheduledModuleBeforeItServes(t *testing.T) {
	inClub(t, func(c club) {
		c.forbidWaits()
		c.activate(dear, command.Activate{At: epoch.Add(c.now + time.Hour).UnixNano()})
		c.stage(tariff(1))
		c.runFor(30 * time.Second)
		h := c.machines[c.lastLeader%3+1]
		if c.restart(h); !slices.Contains(h.programs.compiled, protocol.HashOf(module(dear))) {
			t.Error("it serves without the scheduled module")
		}
	})
}

// All the voters are refused memory at once: as a version begins, as they compile a module, and as one loads its state.
func TestVotersGoOnByThemselvesAfterAShortageOfMemory(t *testing.T) {
	inClub(t, func(c club) {
		limit := func(on bool) { c.each(func(h *host) { h.programs.shortOfMemory = on }) }
		complains := func(h *host) bool {
			return slices.ContainsFunc(h.boot.replica.Status().Alarms, func(a string) bool { return strings.Contains(a, "refuses it memory") })
		}
		c.join(joining{First: 1, Last: 10, In: 60_000})
		c.activate(rewritten, command.Activate{})
		limit(true)
		call := &request{Command: joining{First: 11, Last: 11, In: 60_000}.call()}
		c.issue(call, true, func() {})
		c.runFor(5 * time.Second)
		if h := c.machines[1]; call.receipt != nil || h.serves() || !complains(h) {
			t.Fatalf("without memory, a call got %+v, and a voter says %+v", call.receipt, h.boot.replica.Status())
		}
		c.machines[2].crash()
		c.machines[2].start()
		c.runFor(time.Second)
		limit(false)
		c.await("the call is answered", 3*time.Second, func() bool { return call.receipt != nil })
		if call.receipt.Outcome != machine.OK {
			t.Errorf("the call got %+v", call.receipt)
		}
		c.each(func(h *host) {
			c.await(h.who.Name+" recovers", 10*time.Second, func() bool { return h.serves() && !complains(h) })
		})

		limit(true)
		hash := c.stage([]byte{rewritten, 1})
		votes := func(holds func(lifecycle.Vote) bool) func() bool {
			return func() bool {
				staged := c.machines[1].boot.replica.Catalog().Find(hash)
				return staged != nil && !slices.ContainsFunc(staged.Votes, func(v lifecycle.Vote) bool { return !holds(v) })
			}
		}
		c.await("they say that they cannot run a module", time.Second, votes(func(v lifecycle.Vote) bool { return v.Incapable }))
		limit(false)
		c.await("they take that back", 5*time.Second, votes(func(v lifecycle.Vote) bool { return v.Ready }))
	})
}
