package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
)

// plan schedules a module for a little while after it has been compiled.
// If that time has passed before the schedule is logged, the cluster must refuse it, and plan chooses a later one.
func (a *audit) plan(m *module, delay time.Duration) (due time.Time) {
	_, _ = a.operator.Rehearse(context.Background(), m.code, client.UpgradeOptions{}, nil) // only to stage it
	for code := m.code; ; m.code, delay = code, 2*delay {
		due = time.Now().Add(delay)
		wait := a.submit(m, client.UpgradeOptions{At: due}, client.Scheduled)
		if e, _ := errors.AsType[*client.Error](wait()); e == nil || e.Code != protocol.TimePassed || time.Now().Before(due) {
			a.mustSucceed(wait)
			return due
		}
		a.mustRefuse("schedule", "a schedule whose time had passed", m.err)
	}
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
	a.mustSucceed(a.submit(a.next(0, "touchy"), client.UpgradeOptions{Probation: &terms}, client.Done))
	m, version := a.next(0, "none"), a.active().Number
	due := a.plan(m, 8*time.Second)
	traps := make([]*history.Command, terms.Allowed+1)
	for i := range traps {
		traps[i] = a.command("settle", history.Args{Account: "a1", To: "tripwire"})
	}
	a.insistAll(traps)
	if m.dropped = a.versions()[version].Why == "probation"; !m.dropped {
		return // the machine was so slow that the schedule came first, which the history's checks judge
	}
	a.strike(a.lineup())
	time.Sleep(time.Until(due) + time.Second)
	a.mustRecover("a fault before a lapse")
	if s := a.outlook().Schedule; s == nil || s.Lapsed == "" {
		a.fail("schedule", "%+v should have lapsed", s)
	}
	a.mustAllWarn("schedule", fmt.Sprintf("f%06d was refused when due", m.Fee))
	if err := a.operator.CancelSchedule(context.Background()); err != nil {
		a.fail("schedule", "a lapsed schedule cannot be canceled: %v", err)
	}
}

// queue schedules a new layout behind a paused migration. That might outlast its time, so it must be refused.
// After a fault and the migration's end it must be taken, and rule every command from its time on.
func (a *audit) queue() {
	wait := a.submit(a.next(1, "none"), client.UpgradeOptions{}, client.Active)
	a.did("pause the sweep")
	paused := a.operator.PauseSweep(context.Background()) == nil // unless it has already ended
	m, version := a.next(1, "none"), a.active().Number
	if code := m.code; paused {
		err := a.submit(m, client.UpgradeOptions{At: time.Now().Add(time.Hour)}, client.Scheduled)()
		if e, _ := errors.AsType[*client.Error](err); e == nil || e.Code != protocol.MigrationRunning || a.outlook().Schedule != nil {
			a.fail("schedule", "behind a paused migration, it ended with %#v", err)
		}
		m.code = code
	}
	a.strike(a.lineup())
	a.mustRecover("a fault with the sweep paused")
	if o := a.outlook(); paused && (o.Active.Number != version || o.Migration == nil || !o.Migration.Paused) {
		a.fail("schedule", "a paused migration should hold it up: %+v, %+v", o.Active, o.Migration)
	}
	a.say("  resume: %v", a.operator.ResumeSweep(context.Background()))
	a.say("  %v", wait()) // the client may have given up at the pause
	a.mustSettle()
	a.plan(m, 2*time.Second)
	a.mustFollow("schedule", version)
	a.mustSettle()
}

// crowd uploads many other modules while one is scheduled. It must be kept, for an empty replica too.
func (a *audit) crowd() {
	version, blank := a.active().Number, a.minority()
	a.plan(a.next(0, "none"), 10*time.Second)
	for i := range 40 {
		a.did("hostile module")
		_, err := a.operator.Upgrade(context.Background(), tiny(sections{0: sized(fmt.Sprint(version, i))}), client.UpgradeOptions{}, nil)
		a.mustRefuse("hostile", "a module without rules", err)
	}
	a.startSnapshots(voters...)()
	a.kill(blank...)
	a.wipe(blank...)
	a.start(blank...)
	a.mustFollow("schedule", version)
}

// downgrade schedules a version that three voters cannot run, and loses a fourth before it is due.
// The three must halt at that time, and not make up a majority under the old rules.
func (a *audit) downgrade() {
	version, order := a.active().Number, a.random.Perm(len(voters))
	old, lost := order[:3], order[3]
	a.kill(old...)
	undo := a.flip("old_host", old...)
	a.start(old...)
	a.mustRecover("a restart as an old host")
	due := a.plan(a.next(0, "none"), 4*time.Second)
	a.kill(lost)
	time.Sleep(time.Until(due) + time.Second) // logged time trails ours a little
	end := a.silent(members...)
	time.Sleep(3 * time.Second)
	end()
	end = a.silent(old...)
	a.start(lost)
	a.mustServe("four voters can run the scheduled version")
	a.mustFollow("schedule", version)
	a.mustHalt(old...)
	a.kill(old...)
	end()
	a.mustStayBefore(a.active().First, old...)
	undo()
	a.start(old...)
}

// late schedules modules for times that pass as they are uploaded, compiled or activated. Each must be refused
// for certain, or else rule every command from its time on, which the history's checks judge.
func (a *audit) late() {
	for _, delay := range []time.Duration{-time.Second, 100 * time.Millisecond, time.Duration(a.random.IntN(3000)) * time.Millisecond, 0, 0, 0} {
		m, version := a.next(0, "none"), a.active().Number
		if delay == 0 { // only the activation is left to race its time
			_, _ = a.operator.Rehearse(context.Background(), m.code, client.UpgradeOptions{}, nil)
			delay = time.Duration(a.random.IntN(20)) * time.Millisecond
		}
		err := a.submit(m, client.UpgradeOptions{At: time.Now().Add(delay)}, client.Scheduled)()
		if m.dropped = err != nil; !m.dropped {
			a.mustFollow("schedule", version)
		} else if e, _ := errors.AsType[*client.Error](err); e == nil || e.Code != protocol.TimePassed || e.Unknown {
			a.fail("schedule", "a late schedule ended with %#v", err)
		}
	}
}
