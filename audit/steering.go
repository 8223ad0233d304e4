package main

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/rulebook/audit/history"
	"example.com/rulebook/client"
)

// rollback is one request for the previous rules, and its result.
type rollback struct {
	replaces uint32
	index    uint64
	err      error
}

func (a *audit) rollBack(replaces uint32) error {
	a.did("rollback")
	index, err := a.operator.Rollback(context.Background(), replaces)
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

// phantom sends a leader that has just been cut off more failures than probation allows.
// It may bring back the previous rules on its own, and must then undo that.
func (a *audit) phantom() {
	terms := client.Terms{Window: 1_000_000, Allowed: 400}
	a.mustSucceed(a.submit(a.next(0, "none"), client.UpgradeOptions{Probation: &terms}, client.Done))
	version, leader := a.active().Number, a.lineup()[0]
	traps := make([]*history.Command, 2*terms.Allowed)
	for i := range traps {
		traps[i] = a.command("trap", history.Args{Account: "a1", To: "a2", Amount: 1})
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

// noReturn has a new layout fail its probation. It must stay, with its sweep paused through a crash, until corrected rules come.
func (a *audit) noReturn() {
	m := a.next(1, "faulty")
	_ = a.submit(m, client.UpgradeOptions{Probation: &client.Terms{Window: 10_000, Allowed: 1}}, client.Done)()
	eventually(patience, func() bool { return a.active().Probation.Failures > 1 })
	before := a.outlook()
	a.strike(a.lineup())
	a.mustRecover("a fault after a failed probation")
	if a.rollBack(before.Active.Number) == nil {
		a.fail("rollback", "rules returned across a change of layout")
	}
	after := a.outlook()
	if after.Active.Number != m.progress.Version || before.Migration != nil && (after.Migration == nil || !after.Migration.Paused) {
		a.fail("probation", "%+v and %+v became %+v and %+v", m.progress, before.Migration, after.Active, after.Migration)
	}
	if s := a.status(0); len(s.Alarms) == 0 {
		a.fail("probation", "no alarm: %+v", s)
	}
	wait := a.submit(a.next(0, "none"), client.UpgradeOptions{}, client.Active)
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
	if one, other := <-results, <-results; (one == nil) == (other == nil) {
		a.fail("rollback", "exactly one rival should win: %v, %v", one, other)
	}
	if err := a.rollBack(version + 1); err != nil {
		a.fail("rollback", "a second step back failed: %v", err)
	}
}

// plan schedules a module for a little while after it has been compiled. If that took too long, it is due at once.
func (a *audit) plan(m *module, delay time.Duration) (due time.Time) {
	_, _ = a.operator.Rehearse(context.Background(), m.code, client.UpgradeOptions{}, nil) // only to stage it
	due = time.Now().Add(delay)
	a.mustSucceed(a.submit(m, client.UpgradeOptions{At: due}, client.Scheduled))
	m.waits = m.waits || time.Now().After(due)
	return due
}

// schedule lets the time of an upgrade come in the middle of a fault, and then with every member down.
func (a *audit) schedule() {
	order, version := a.lineup(), a.active().Number
	time.Sleep(time.Until(a.plan(a.next(1, "none"), 4*time.Second)) - 300*time.Millisecond)
	a.linger(400 * time.Millisecond)
	a.strike(order)
	a.mustFollow("schedule", version)
	a.mustSettle()
	a.mustRecover("a fault at a scheduled time")

	due := a.plan(a.next(a.random.Int64N(2), "none"), 4*time.Second)
	a.startSnapshots(order[2:5]...)()
	a.kill(members...)
	a.forget(order[:3]...)
	time.Sleep(time.Until(due))
	a.start(members...)
	a.mustFollow("schedule", version+1)
	a.mustSettle()
}

// cancel races a schedule's time. Whichever the operator is told must be true.
func (a *audit) cancel() {
	for range 2 {
		m, version := a.next(0, "none"), a.active().Number
		time.Sleep(time.Until(a.plan(m, 2*time.Second)) - 40*time.Millisecond)
		a.linger(50 * time.Millisecond)
		a.did("cancel")
		err := a.operator.CancelSchedule(context.Background())
		a.say("  %v", err)
		if m.dropped = err == nil; !m.dropped {
			a.mustFollow("schedule", version)
		}
		time.Sleep(time.Second)
	}
}

// lapse schedules an upgrade over rules that then fail their probation. It must be refused when due, with an alarm.
func (a *audit) lapse() {
	terms := client.Terms{Window: 1_000_000, Allowed: 1500}
	a.mustSucceed(a.submit(a.next(0, "none"), client.UpgradeOptions{Probation: &terms}, client.Done))
	m, version := a.next(0, "none"), a.active().Number
	due := a.plan(m, 8*time.Second)
	traps := make([]*history.Command, terms.Allowed+1)
	for i := range traps {
		traps[i] = a.command("trap", history.Args{Account: "a1", To: "a2", Amount: 1})
	}
	a.insistAll(traps)
	if m.dropped = a.versions()[version].Why == "probation"; !m.dropped {
		return // the machine was so slow that the schedule came first, which the history's checks judge
	}
	a.strike(a.lineup())
	time.Sleep(time.Until(due) + time.Second)
	a.mustRecover("a fault before a lapse")
	if s := a.outlook().Schedule; s == nil || s.Lapsed == "" || len(a.status(0).Alarms) == 0 {
		a.fail("schedule", "%+v should have lapsed, with an alarm: %+v", s, a.status(0))
	}
	if err := a.operator.CancelSchedule(context.Background()); err != nil {
		a.fail("schedule", "a lapsed schedule cannot be canceled: %v", err)
	}
}

// queue schedules a new layout behind a paused migration. It must wait, through a fault, and come when that ends.
func (a *audit) queue() {
	wait := a.submit(a.next(1, "none"), client.UpgradeOptions{}, client.Active)
	a.did("pause the sweep")
	paused := a.operator.PauseSweep(context.Background()) == nil // unless it has already ended
	m, version := a.next(1, "none"), a.active().Number
	m.waits = paused
	time.Sleep(time.Until(a.plan(m, 2*time.Second)))
	a.strike(a.lineup())
	a.mustRecover("a fault with the sweep paused")
	if o := a.outlook(); paused && (o.Active.Number != version || o.Migration == nil || !o.Migration.Paused) {
		a.fail("schedule", "a paused migration should hold it up: %+v, %+v", o.Active, o.Migration)
	}
	a.say("  resume: %v", a.operator.ResumeSweep(context.Background()))
	a.say("  %v", wait()) // the client may have given up at the pause
	a.mustFollow("schedule", version)
	a.mustSettle()
}
