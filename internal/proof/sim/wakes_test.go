package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/wire"
	"example.com/rulebook/internal/sandbox"
)

// These are the modules of the rules in duesFolder. Those that fail do so for member 7.
const (
	cheap = iota + 1
	dear
	broken
	bare
	jammed
	rewritten

	duesFolder = "../../../cmd/rulebook/testdata/dues/"
)

var duesRules = sync.OnceValue(func() *Rules {
	rules := &Rules{level: release.Highest}
	for i, name := range []string{"cheap", "dear", "broken", "bare", "jammed", "rewritten"} {
		rules.programs[cheap+i] = must(sandbox.Load(must(build.Module(context.Background(), duesFolder+name)), sandbox.Options{}))
	}
	return rules
})

// club is three voters that run those rules, with no client but the test.
type club struct {
	*world
	t *testing.T
}

type joining struct {
	First, Last, Grow int
	In, Every         int64 // milliseconds
}

func (j joining) call() command.Command {
	return command.Command{Body: command.Call{Method: "join", Args: must(duesRules().programs[cheap].Description().Find("join").Args.Marshal(nil, &j))}}
}

func inClub(t *testing.T, script func(c club), stored ...command.Command) {
	inClubFrom(t, 1, release.Highest, script, stored...)
}

func inClubFrom(t *testing.T, seed uint64, level int, script func(c club), stored ...command.Command) {
	t.Parallel()
	rules := *duesRules()
	rules.stored, rules.level = stored, level
	w := newWorld(&rules, rand.New(rand.NewPCG(seed, 1)), 3, tracer())
	w.weather, w.sweepRecords = fairWeather, 4096
	err := w.play(replica.DefaultSizes(), func() {
		w.runFor(3 * time.Second)
		script(club{w, t})
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (c club) leader() *host { return c.machines[c.lastLeader] }

func (c club) status() status.Status { return c.leader().boot.replica.Status() }

func (c club) await(what string, limit time.Duration, done func() bool) {
	c.t.Helper()
	if !c.runUntil(limit, done) {
		c.t.Fatalf("not within %v: %s", limit, what)
	}
}

func (c club) do(cmd command.Command) *machine.Receipt {
	c.t.Helper()
	r := &request{Command: cmd}
	c.issue(r, cmd.Kind() != command.KindStage, func() {})
	c.await("an answer", time.Minute, func() bool { return r.receipt != nil })
	if r.receipt.Outcome != machine.OK {
		c.t.Fatalf("%v: %+v", cmd.Kind(), r.receipt)
	}
	return r.receipt
}

func (c club) join(j joining) {
	for last := j.Last; j.First <= last; j.First += 100 {
		j.Last = min(j.First+99, last)
		c.do(j.call())
	}
}

// backlog leaves so many members overdue, and the timers paused.
func (c club) backlog(members int) {
	c.do(command.Command{Body: command.PauseTimers{}})
	c.join(joining{First: 1, Last: members})
}

func (c club) activate(version int, how command.Activate) {
	how.Replaces = c.do(command.Command{Body: command.Ping{}}).Version
	how.Module = c.stage(module(version))
	c.do(command.Command{Body: how})
}

func (c club) stage(code []byte) protocol.Hash {
	hash := protocol.HashOf(code)
	for offset := 0; offset < len(code); offset += protocol.ChunkSize {
		chunk := code[offset:min(len(code), offset+protocol.ChunkSize)]
		c.do(command.Command{Body: command.Stage{Module: hash, Size: uint32(len(code)), Offset: uint32(offset), Chunk: chunk}})
	}
	return hash
}

func (c club) gift() command.Command {
	return command.Command{Body: command.Job{Name: "gift", JobID: "1", Args: must(c.rules.programs[cheap].Description().Jobs[0].Args.FromJSON(nil, []byte("{}")))}}
}

// wakes returns the logged time of every wake that a leader has sent out, in order.
func (c club) wakes() (times []int64) {
	for _, data := range c.entries {
		var b wire.Batch
		if b.Parse(data) != nil {
			continue
		}
		for _, cmd := range b.Commands {
			if command.KindOf(cmd) == command.KindWake {
				times = append(times, b.Time)
			}
		}
	}
	slices.Sort(times)
	return times
}

// expect lets some time pass, and then checks the wakes so far, and what every voter says of the timer.
func (c club) expect(after time.Duration, wakes int, want status.Timer, late bool) {
	c.t.Helper()
	c.runFor(after)
	if got := len(c.wakes()); got != wakes {
		c.t.Errorf("there have been %d wakes, and should be %d", got, wakes)
	}
	want.Name = "bill"
	for _, h := range c.machines[1:] {
		if got := h.boot.replica.Status().Timers; got.Timers[0] != want || (got.LagSeconds > 0) != late {
			c.t.Errorf("%s says %+v", h.who.Name, got)
		}
	}
}

func TestAnIdleClusterWakesATimerPromptlyAndOnce(t *testing.T) {
	inClub(t, func(c club) {
		c.join(joining{First: 1, Last: 1, In: 1003, Every: 1003})
		joined := c.requests[0].receipt.Time
		c.expect(5500*time.Millisecond, 5, status.Timer{Set: 1}, false)
		for i, at := range c.wakes() {
			if late := time.Duration(at-joined) - time.Duration(i+1)*1003*time.Millisecond; late < 0 || late > 25*time.Millisecond {
				t.Errorf("wake %d came %v after its time", i, late)
			}
		}
	})
}

func TestStepMeetsPause(t *testing.T) {
	inClub(t, func(c club) {
		c.backlog(300)
		c.expect(5*time.Second, 0, status.Timer{Set: 300}, true)
		look := c.rules.programs[cheap].Description().Find("look")
		reply := c.do(command.Command{Body: command.Call{Method: "look", Args: must(look.Args.FromJSON(nil, []byte(`{"member": "3"}`)))}}).Reply
		if got := string(must(look.Reply.ToJSON(nil, reply))); got != `{"paid":1,"gifts":0,"every":0,"grow":0,"notes":""}` {
			t.Errorf("a call during the pause saw %s", got)
		}
		c.do(command.Command{Body: command.ResumeTimers{}})
		c.expect(time.Second, 299, status.Timer{}, false)
	})
}

func TestANewLeaderCarriesOnWaking(t *testing.T) {
	inClub(t, func(c club) {
		const members, inFlight = 10_000, 300
		c.backlog(members)
		c.do(command.Command{Body: command.ResumeTimers{}})
		c.await("some are billed", time.Second, func() bool { return c.status().Timers.Timers[0].Set < members*3/4 })
		old := c.leader()
		old.crash()
		c.runFor(1900 * time.Millisecond) // before any second try
		if left, wakes := c.status().Timers.Timers[0].Set, len(c.wakes()); left > 0 || wakes > members+inFlight {
			t.Fatalf("%d are left after %d wakes", left, wakes)
		}
		old.start()
		c.expect(5*time.Second, len(c.wakes()), status.Timer{}, false)
	})
}

func TestWakesAndAJobShareOneCap(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs 300,000 steps")
	}
	inClub(t, func(c club) {
		const members = 150_000
		c.backlog(members)
		c.do(c.gift()) // which bills those that it reaches, so those are not woken
		c.do(command.Command{Body: command.ResumeTimers{}})
		var before, fastest uint64
		for c.status().Job.State != status.JobDone {
			c.runFor(500 * time.Millisecond)
			s := c.status()
			steps := 2 * s.Job.Done // a bill and a gift
			before, fastest = steps, max(fastest, 2*(steps-before))
		}
		if wakes := len(c.wakes()); fastest < 45_000 || fastest > 52_000 || wakes < members/4 || wakes > members*3/4 {
			t.Errorf("it ran up to %d steps a second, with %d wakes", fastest, wakes)
		}
	})
}

func TestAMigrationRunsOverdueTimersAtThePaceOfSteps(t *testing.T) {
	inClub(t, func(c club) {
		c.backlog(5000)
		c.activate(rewritten, command.Activate{})
		if c.runFor(200 * time.Millisecond); c.status().Timers.Timers[0].Set < 2500 {
			t.Errorf("it has left %+v", c.status().Timers)
		}
		c.expect(2*time.Second, 0, status.Timer{}, false)
	})
}

// Another version could read other values from the same bytes.
func TestAJobStartsOnlyUnderTheVersionThatItsArgumentsWereEncodedFor(t *testing.T) {
	inClub(t, func(c club) {
		gift := c.gift().Body.(command.Job)
		gift.Replaces = 1
		job := &request{Command: command.Command{Body: gift}}
		c.activate(dear, command.Activate{})
		c.issue(job, true, func() {})
		if c.runFor(time.Second); job.receipt.Reason != protocol.WrongPredecessor || c.status().Job != nil {
			t.Errorf("it got %+v", job.receipt)
		}
	})
}

func TestAWaitingTimerIsWokenOnlyByAVersionThatHasIt(t *testing.T) {
	inClub(t, func(c club) {
		c.activate(broken, command.Activate{})
		c.join(joining{First: 1, Last: 10})
		c.expect(10*time.Second, 10, status.Timer{Set: 1, Failed: 1}, false)
		c.join(joining{First: 11, Last: 15, In: 5000})
		c.activate(bare, command.Activate{})
		c.expect(20*time.Second, 15, status.Timer{Set: 6, Failed: 1, Waiting: 5, Undeclared: true}, false)
		c.each((*host).crash)
		c.each((*host).start)
		c.expect(10*time.Second, 15, status.Timer{Set: 6, Failed: 1, Waiting: 5, Undeclared: true}, false)
		c.do(command.Command{Body: command.Rollback{Replaces: 3}})
		c.expect(time.Second, 21, status.Timer{Set: 1, Failed: 1}, false)
		c.activate(dear, command.Activate{})
		c.expect(time.Second, 22, status.Timer{}, false)
	})
}

func TestAStuckConversionIsNotWoken(t *testing.T) {
	inClub(t, func(c club) {
		c.join(joining{First: 1, Last: 10, In: 5000})
		c.activate(jammed, command.Activate{})
		c.expect(20*time.Second, 9, status.Timer{Set: 1}, true)
		c.activate(rewritten, command.Activate{Repair: true})
		c.expect(time.Second, 10, status.Timer{}, false)
	})
}

func TestWakesThatAFullQuotaRefusesBackOff(t *testing.T) {
	inClub(t, func(c club) {
		c.join(joining{First: 1, Last: 10, In: 1000, Grow: 2000})
		c.do(command.Command{Body: command.SetQuotas{Quotas: settings.Quotas{Records: 1024}}})
		c.expect(25*time.Second, 40, status.Timer{Set: 10}, true) // after 1, 3, 7 and 15 seconds
		c.do(command.Command{Body: command.SetQuotas{Quotas: settings.Quotas{Records: 1 << 20}}})
		c.expect(time.Second, 50, status.Timer{}, false)
	})
}

// The refused timers have many due times, and are too many to try between two rests.
func TestTimersThatTheQuotaRefusesDoNotHoldUpLaterOnes(t *testing.T) {
	inClub(t, func(c club) {
		const refused = 5000
		c.do(command.Command{Body: command.PauseTimers{}})
		c.join(joining{First: 1, Last: refused, Grow: 20})
		c.join(joining{First: 0, Last: 0, In: 1000, Grow: -1})
		c.do(command.Command{Body: command.SetQuotas{Quotas: settings.Quotas{Records: 1024}}})
		resumed := c.now // Their pause of 10 s may begin before the operator has the answer.
		c.do(command.Command{Body: command.ResumeTimers{}})
		c.expect(2*time.Second, refused+1, status.Timer{Set: refused}, true)
		c.expect(resumed+10*time.Second-c.now, refused+1, status.Timer{Set: refused}, true)
		c.expect(4*time.Second, 2*refused+1, status.Timer{Set: refused}, true)
	})
}

func TestAConversionThatEmitsEventsKeepsToThePaceOfSteps(t *testing.T) {
	for every, wantDone := range []bool{true, false} {
		t.Run(fmt.Sprint("events=", every), func(t *testing.T) {
			inClub(t, func(c club) {
				c.join(joining{First: 1, Last: 8000, In: 1e9, Every: int64(every)})
				c.activate(rewritten, command.Activate{})
				if c.runFor(500 * time.Millisecond); (c.status().Migration == nil) != wantDone {
					t.Errorf("the migration is at %+v", c.status().Migration)
				}
				c.await("it ends", 2*time.Second, func() bool { return c.status().Migration == nil })
			})
		})
	}
}

// Each wake runs twenty timers, so at first the pace allows only 250 a second.
func TestThePaceCountsEveryStepOfAWake(t *testing.T) {
	inClub(t, func(c club) {
		c.do(command.Command{Body: command.PauseTimers{}})
		c.join(joining{First: 1, Last: 600, Every: 1000})
		c.runFor(20 * time.Second)
		c.do(command.Command{Body: command.ResumeTimers{}})
		if c.runFor(200 * time.Millisecond); len(c.wakes()) > 300 {
			t.Errorf("there have been %d wakes", len(c.wakes()))
		}
		c.await("it catches up", 3*time.Second, func() bool { return c.status().Timers.LagSeconds < 1 })
	})
}

// Steps that are dropped cost as much as those that are stored, and they come again in every round.
func TestThePaceCountsTheStepsThatAFullQuotaDrops(t *testing.T) {
	inClub(t, func(c club) {
		c.do(command.Command{Body: command.PauseTimers{}})
		c.join(joining{First: 1, Last: 600, Every: 1000, Grow: 1})
		c.do(command.Command{Body: command.SetQuotas{Quotas: settings.Quotas{Records: 1024}}})
		c.runFor(20 * time.Second)
		c.do(command.Command{Body: command.ResumeTimers{}})
		if c.runFor(200 * time.Millisecond); len(c.wakes()) > 300 {
			t.Errorf("there have been %d wakes", len(c.wakes()))
		}
		c.await("each has been tried", 3*time.Second, func() bool { return len(c.wakes()) >= 600 })
	})
}

func TestALongBacklogOfOneKeyIsWokenUntilItHasCaughtUp(t *testing.T) {
	const day = 24 * 3600 * 1000
	inClub(t, func(c club) { // it joined sixty years ago
		if lag, wakes := c.status().Timers.LagSeconds, len(c.wakes()); lag > 0 || wakes < 5 || wakes > 50 {
			t.Errorf("it is %v s behind after %d wakes", lag, wakes)
		}
	}, joining{First: 1, Last: 1, Every: day}.call())
}

func TestTimerMeetsAScheduleThatAwaitsVotes(t *testing.T) {
	inClub(t, func(c club) {
		slow, restarted := c.machines[c.lastLeader%3+1], c.machines[(c.lastLeader+1)%3+1]
		slow.compilesIn = 15 * time.Second
		c.activate(broken, command.Activate{At: epoch.Add(c.now + 5*time.Second).UnixNano()})
		c.join(joining{First: 1, Last: 10, In: 5000})
		restarted.crash()
		restarted.compilesIn = time.Minute
		restarted.start()
		c.do(command.Command{Body: command.Ready{Module: protocol.HashOf(module(broken)), Voter: uint8(restarted.voter), Refusal: lifecycle.Withdrawn.Refusal, Incapable: true}})
		c.expect(8*time.Second, 0, status.Timer{Set: 10}, true)
		c.expect(10*time.Second, 10, status.Timer{Set: 1, Failed: 1}, false) // so they ran under the scheduled version
	})
}

func TestAnObserverCannotWakeOrStartAJob(t *testing.T) {
	inClub(t, func(c club) {
		c.addObservers(1, "A")
		c.settleObservers()
		before := c.status().Index
		commands := []command.Command{
			{Body: command.Ping{}}, {Body: command.Wake{Key: []byte("1")}}, c.gift(), {Body: command.DropTable{Name: "record@1"}}, {Body: command.PauseTimers{}}, {Body: command.ResumeTimers{}},
		}
		for i, cmd := range commands {
			c.intrude(c.leader(), parcelOf(2, uint64(i+1), cmd.Append(nil)))
			if c.runFor(time.Second); c.status().Index != before+1 { // only the ping
				t.Fatalf("after an observer's %v, the index has gone from %d to %d", cmd.Kind(), before, c.status().Index)
			}
		}
	})
}

func TestOldModulesStayCompiledWhileTheirTimersAreOutstanding(t *testing.T) {
	inClub(t, func(c club) {
		const compiling = 5 * time.Second
		c.backlog(10)
		for _, version := range []int{dear, bare, broken} {
			c.activate(version, command.Activate{})
		}
		c.runFor(30 * time.Second) // for a snapshot, from which it will start
		h := c.machines[c.lastLeader%3+1]
		keeps := func() bool { return slices.Contains(h.programs.kept, protocol.HashOf(module(cheap))) }
		if !keeps() {
			t.Error("it has let go of the first module")
		}
		h.crash()
		h.compilesIn = compiling
		h.start()
		serves := func() bool { return h.boot.replica.Status().State == status.Serving }
		if c.runUntil(compiling, serves) {
			t.Error("it serves before it has compiled the first module")
		}
		c.await("it serves", 4*compiling, serves)
		c.do(command.Command{Body: command.ResumeTimers{}})
		c.await("it lets go of the module", time.Second, func() bool { return !keeps() })
	})
}

func TestATimerThatIsNotYetDueKeepsNoOldModule(t *testing.T) {
	const month = 30 * 24 * 3600 * 1000
	inClub(t, func(c club) {
		c.join(joining{First: 11, Last: 20, Every: month})
		for _, version := range []int{dear, broken, dear} { // beyond the reach of two rollbacks
			c.activate(version, command.Activate{})
		}
		c.expect(time.Second, 10, status.Timer{Set: 10}, false)
		c.each(func(h *host) {
			if kept := h.programs.kept; len(kept) == 0 || slices.Contains(kept, protocol.HashOf(module(cheap))) {
				t.Errorf("%s keeps %v", h.who.Name, kept)
			}
		})
	})
}

func TestAModuleThatWasLetGoIsCompiledAsTheBacklogNearsIt(t *testing.T) {
	inClub(t, func(c club) {
		h := c.machines[c.lastLeader%3+1]
		h.crash()
		h.memory = 4 << 30 // for two versions at each end
		h.start()
		c.backlog(1)
		for i, version := range []int{cheap, broken, dear, cheap, dear} {
			c.activate(version, command.Activate{})
			c.join(joining{First: 2 + i, Last: 2 + i})
		}
		c.runFor(time.Second)
		if slices.Contains(h.programs.kept, protocol.HashOf(module(broken))) {
			t.Fatal("it has kept version 3 of 6")
		}
		loads := h.programs.loads[broken]
		c.join(joining{First: 1, Last: 1}) // which runs the last timer of version 1
		c.await("it compiles version 3", time.Second, func() bool { return h.programs.loads[broken] > loads })
	})
}

// No call touches a member, so only wakes can bill it. Meanwhile leaders change, batches are undone, and states are loaded and copied.
func TestEveryTimerIsWokenThroughStorms(t *testing.T) {
	t.Parallel()
	count := min(*seeds, 24)
	if testing.Short() {
		count = 8
	}
	for seed := range count {
		c := club{newWorld(duesRules(), rand.New(rand.NewPCG(seed, 0)), 5, tracer()), t}
		err := c.play(c.pickSizes(), func() {
			c.brewStorm()
			for member := range 100 {
				c.after(c.upTo(stormLasts), func() {
					c.issue(&request{Command: joining{First: member, Last: member, In: c.rng.Int64N(2000)}.call()}, true, func() {})
				})
			}
			c.runFor(stormLasts)
			c.calm()
			c.settle("after the storm")
			if !c.runUntil(calmLasts, func() bool { return c.allBilled(100) }) {
				c.fail("stuck", "the leader says %+v", c.status().Timers)
			}
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func (c club) allBilled(members uint64) bool {
	return !slices.ContainsFunc(c.machines[1:], func(h *host) bool {
		if h.boot == nil {
			return false
		}
		s := h.boot.replica.Status()
		return s.Timers == nil || s.Timers.LagSeconds > 0 || s.Timers.Timers[0].Set > 0 || s.Tables[2].Rows != members
	})
}
