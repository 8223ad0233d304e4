package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
)

// rollback is one request for the previous rules, and its result.
type rollback struct {
	replaces uint32
	index    uint64
	err      error
}

func (a *audit) rollBack(replaces uint32) error { return a.rollBackWithin(2*patience, replaces) }

func (a *audit) rollBackWithin(limit time.Duration, replaces uint32) error {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	a.did("rollback")
	index, err := a.operator.Rollback(ctx, replaces)
	a.say("  rollback of version %d: index %d, error %v", replaces, index, err)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.rollbacks = append(a.rollbacks, rollback{replaces, index, err})
	return err
}

// checkRollbacks requires the rollbacks in the list to be those that were answered, or left unknown.
func (a *audit) checkRollbacks(list []client.Version) {
	for _, r := range a.rollbacks {
		if r.err == nil && (int(r.replaces) >= len(list) || list[r.replaces].Why != "rollback" || list[r.replaces].First != r.index+1) {
			a.fail("rollback", "%+v was lost", r)
		}
	}
	for _, v := range list {
		asked := func(r rollback) bool { return r.replaces+1 == v.Number && (r.err == nil || client.Unknown(r.err)) }
		if v.Why == "rollback" && !slices.ContainsFunc(a.rollbacks, asked) {
			a.fail("rollback", "nobody was told of %+v", v)
		}
	}
}

func (a *audit) outlook() (outlook client.Outlook) {
	var err error
	eventually(patience, func() bool {
		outlook, err = a.operator.Outlook(context.Background())
		return err == nil
	})
	return must(outlook, err)
}

// mustFollow requires a successor of the version to come, with nobody's help.
func (a *audit) mustFollow(check string, version uint32) {
	if !eventually(patience, func() bool { return a.active().Number > version }) {
		a.fail(check, "nothing follows version %d: %+v", version, a.outlook())
	}
}

// mustSettle requires any migration to end.
func (a *audit) mustSettle() {
	if !eventually(patience, func() bool { return a.outlook().Migration == nil }) {
		a.fail("layouts", "the migration does not end: %+v", a.outlook().Migration)
	}
}

// mustAllWarn requires every member to list an alarm with these words.
func (a *audit) mustAllWarn(check, words string) {
	for _, i := range members {
		if !eventually(patience/9, func() bool { return strings.Contains(strings.Join(a.status(i).Alarms, "\n"), words) }) {
			a.fail(check, "no alarm says %q: %+v", words, a.status(i))
		}
	}
}

// probation activates rules that fail one call in twenty, and strikes while the failures are counted.
// The second time that lasts long enough for the count to come from snapshots.
func (a *audit) probation() {
	for _, terms := range []*client.Terms{nil, {Window: 100_000, Allowed: 500}} {
		order, before := a.lineup(), a.active()
		wait := a.submit(a.next(0, "faulty"), client.UpgradeOptions{Probation: terms}, client.Active)
		if terms != nil {
			a.startSnapshots(members...)()
			a.kill(members...)
			a.forget(order[:3]...)
			a.start(members...)
			a.mustRecover("a blackout on probation")
		}
		a.linger(1500 * time.Millisecond)
		a.strike(order)
		a.mustFollow("probation", before.Number+1)
		_ = wait() // it may or may not have seen the rules return
		a.mustRecover("a fault on probation")
	}
}

// jump activates rules that decline half of the charges, and then rules that fail one method, on the usual terms and unannounced.
// It strikes while the calls are counted.
func (a *audit) jump() {
	for _, flaw := range []string{"stingy", "brittle"} {
		var earlier []*history.Command
		for range 200 {
			earlier = append(earlier, a.command("charge", history.Args{Account: "a1", Amount: 1}), a.command("settle", history.Args{Account: "a1"}))
		}
		a.insistAll([]*history.Command{a.command("topup", history.Args{Account: "a1", Amount: 1_000_000})})
		a.insistAll(earlier)
		order, before := a.lineup(), a.active()
		wait := a.submit(a.next(0, flaw), client.UpgradeOptions{}, client.Active)
		a.linger(300 * time.Millisecond)
		a.strike(order)
		a.mustFollow("jump", before.Number+1)
		_ = wait() // it may or may not have seen the rules return
		a.mustRecover("a fault before a jump")
	}
}

// phantom sends a leader that has just been cut off more failures than probation allows.
// It may bring back the previous rules on its own, and must then undo that.
func (a *audit) phantom() {
	terms := client.Terms{Window: 1_000_000, Allowed: 400}
	a.mustSucceed(a.submit(a.next(0, "touchy"), client.UpgradeOptions{Probation: &terms}, client.Done))
	version, leader := a.active().Number, a.lineup()[0]
	traps := make([]*history.Command, 2*terms.Allowed)
	for i := range traps {
		traps[i] = a.command("settle", history.Args{Account: "a1", To: "tripwire"})
	}
	heal := a.isolate([]string{"both", "mute"}[a.random.IntN(2)], leader)
	var burst sync.WaitGroup
	for _, c := range traps {
		burst.Go(func() { a.attempt(c, leader, true) })
	}
	a.mustServe("the leader is isolated")
	a.linger(3 * time.Second)
	heal()
	burst.Wait()
	a.insistAll(traps)
	a.mustFollow("probation", version)
}

// distrust has a second caller send twice as many failures as probation allows, before and after a power cut.
// The rules must stay while it is not trusted, and return at the right call once it is.
func (a *audit) distrust() {
	name, folder := a.admit()
	stranger, ctx := connectAs(a.home, folder), context.Background()
	defer stranger.close()
	terms := client.Terms{Window: 1_000_000, Allowed: 100}
	trip := func(untrusted bool) {
		var burst sync.WaitGroup
		for n := range 2 * int(terms.Allowed) {
			c := a.command("settle", history.Args{Account: "a1", To: "tripwire"})
			c.Caller, c.Foreign, c.Untrusted = name, true, untrusted
			burst.Go(func() {
				eventually(patience, func() bool {
					return a.record(c, func() history.Attempt { return stranger.anyWay(n, rand.IntN(len(members)), c) }).Answer != nil
				})
			})
		}
		burst.Wait()
	}
	blackOut := func(change func(context.Context, string) (uint64, error)) {
		a.startSnapshots(members...)()
		if !eventually(patience, func() bool { return errorOf(change(ctx, name)) == nil }) {
			a.fail("trust", "it cannot be changed")
		}
		a.kill(members...)
		a.forget(a.shuffled(voters)[:len(voters)/2]...)
		a.start(members...)
		a.mustRecover("a blackout on probation")
	}
	a.mustSucceed(a.submit(a.next(0, "touchy"), client.UpgradeOptions{Probation: &terms}, client.Done))
	version := a.active().Number
	trip(true)
	must(a.operator.Trust(ctx, name))
	blackOut(a.operator.Distrust)
	trip(true)
	if active := a.active(); active.Number != version {
		a.fail("trust", "an untrusted caller alone brought %+v", active)
	}
	blackOut(a.operator.Trust)
	trip(false)
	a.mustFollow("trust", version)
}

// noReturn has a new layout fail its probation. It must stay, with its sweep paused through a crash, until corrected rules come.
func (a *audit) noReturn() {
	m := a.next(1, "faulty")
	_ = a.submit(m, client.UpgradeOptions{Probation: &client.Terms{Window: 10_000, Allowed: 1}}, client.Done)()
	eventually(patience, func() bool { return a.active().Probation.Failures > 1 })
	before := a.outlook()
	a.strike(a.lineup())
	a.mustRecover("a fault after a failed probation")
	a.mustRefuse("rollback", "a return across a change of layout", a.rollBack(before.Active.Number))
	after := a.outlook()
	if after.Active.Number != m.progress.Version || before.Migration != nil && (after.Migration == nil || !after.Migration.Paused) {
		a.fail("probation", "%+v and %+v became %+v and %+v", m.progress, before.Migration, after.Active, after.Migration)
	}
	a.mustAllWarn("probation", fmt.Sprintf("version %d failed", m.progress.Version))
	wait := a.submit(a.next(0, "none"), client.UpgradeOptions{Repair: after.Migration != nil}, client.Active)
	a.say("  resume: %v", a.operator.ResumeSweep(context.Background()))
	a.mustSucceed(wait)
	a.mustSettle()
}

// stepBack races two rollbacks of one version through a fault, and then goes a step further back.
func (a *audit) stepBack() {
	a.upgrade(0)
	a.upgrade(0)
	version, order := a.active().Number, a.lineup()
	results := make(chan error)
	for range 2 {
		delay := time.Duration(a.random.IntN(20)) * time.Millisecond
		time.AfterFunc(delay, func() { results <- a.rollBack(version) })
	}
	a.linger(30 * time.Millisecond)
	a.strike(order)
	one, other := <-results, <-results
	if (one == nil) == (other == nil) {
		a.fail("rollback", "exactly one rival should win: %v, %v", one, other)
	}
	a.mustRefuse("rollback", "the loser", cmp.Or(one, other))
	if err := a.rollBack(version + 1); err != nil {
		a.fail("rollback", "a second step back failed: %v", err)
	}
}

func (a *audit) mustRollBack(version uint32) {
	if err := a.rollBack(version); err != nil {
		a.fail("rollback", "a good rollback failed: %v", err)
	}
}

// unwind goes four steps back with no pause, and harms nothing itself.
func (a *audit) unwind() {
	const steps = 4
	for range steps {
		a.upgrade(0)
	}
	version := a.active().Number
	for step := range uint32(steps) {
		a.mustRollBack(version + step)
	}
}

// retreat goes five steps back with no pause, under guests. One voter is away, and two have just restarted and compiled none
// of those rules. One step loses the leader or the operator's replica as it waits, and the operator walks away from the last.
func (a *audit) retreat() {
	const steps = 5
	_, leave := a.invite()
	defer leave()
	for range steps {
		a.upgrade(0)
	}
	version, order := a.active().Number, a.lineup()
	a.startSnapshots(order[4:6]...)()
	a.kill(order[4:]...)
	a.start(order[4:6]...)
	a.mustAnswer("they have restarted", order[4:6]...)
	fatal, victim := 1+a.random.Uint32N(steps-2), order[0]
	for step := range uint32(steps - 1) {
		var killing sync.WaitGroup
		if step == fatal {
			victim = []int{victim, place(a.operator.Current())}[a.random.IntN(2)]
			delay := time.Duration(a.random.IntN(500)) * time.Millisecond
			killing.Go(func() { time.Sleep(delay); a.kill(victim) })
		}
		a.mustRollBack(version + step)
		killing.Wait()
	}
	last := version + steps - 1
	if a.rollBackWithin(time.Duration(1+a.random.IntN(800))*time.Millisecond, last) != nil {
		time.Sleep(3 * time.Second) // it may come all the same, but only if the operator was left in doubt
		_ = a.rollBack(last)
	}
	a.mustFollow("rollback", last)
	a.start(victim, order[6])
	a.mustRecover("a run of rollbacks")
	a.mustCarry("those that missed the rollbacks are needed", order[4:]...)
}

// namesake asks a leader that has just been cut off for a rollback, which it may run and must take back.
// The others meanwhile give that version's number to other rules, and then go back twice themselves.
func (a *audit) namesake() {
	a.upgrade(0)
	m, version, order := a.next(0, "none"), a.active().Number, a.lineup()
	_, _ = a.operator.Rehearse(context.Background(), m.code, client.UpgradeOptions{}, nil) // only to stage it
	folder := filepath.Join(a.home, "operator")
	leader := stub(a.Address(order[0]), tlsConfig(folder, folder))
	ctx, cancel := context.WithTimeout(context.Background(), patience/9)
	defer cancel()
	_, _ = leader.Ping(ctx, &api.PingRequest{}) // only to connect
	heal := a.isolate([]string{"both", "mute"}[a.random.IntN(2)], order[:2]...)
	a.did("rollback", order[0])
	_, err := leader.Rollback(ctx, &api.RollbackRequest{Replaces: version})
	if a.say("  %v", err); err == nil {
		a.fail("minority", "%s rolled back alone", roster[order[0]])
	}
	a.mustSucceed(a.submit(m, client.UpgradeOptions{Grace: time.Second}, client.Done))
	heal()
	a.mustAnswer("they have taken a rollback back", order[:2]...)
	a.mustRollBack(version + 1)
	a.mustRollBack(version + 2)
}

// twins races a rollback against an upgrade to the very module that the rollback brings back. Exactly one may be told that it won.
func (a *audit) twins() {
	for range 3 {
		m := a.next(0, "none")
		m.again = &module{Settings: m.Settings, code: m.code}
		a.mustSucceed(a.submit(m, client.UpgradeOptions{}, client.Done))
		a.upgrade(0)
		version := a.active().Number
		wait := a.submit(m.again, client.UpgradeOptions{Replaces: version}, client.Compiling)
		a.linger(10 * time.Millisecond)
		one, other := a.rollBack(version), wait()
		if (one == nil) == (other == nil) {
			a.fail("rollback", "exactly one rival should win: %v, %v", one, other)
		}
		a.mustRefuse("rollback", "the loser", cmp.Or(one, other))
	}
}
