package main

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
)

// strike does one random harm to replicas that were chosen beforehand, so that it lands at once.
func (a *audit) strike(order []int) {
	if a.remote() {
		return
	}
	some := order[:1+a.random.IntN(3)]
	switch a.random.IntN(6) {
	case 0:
		a.kill(voters...)
		a.start(voters...)
	case 1:
		heal := a.isolate("both", some...)
		a.linger(4 * time.Second)
		heal()
	case 2:
		a.kill(some...)
		a.forget(some...)
		a.start(some...)
	case 3:
		wait := a.startSnapshots(voters...)
		a.linger(300 * time.Millisecond)
		a.kill(voters...)
		a.wipe(some...)
		a.start(voters...)
		wait()
	case 4:
		a.signal("pause", syscall.SIGSTOP, some...)
		a.linger(3 * time.Second)
		a.signal("resume", syscall.SIGCONT, some...)
	case 5:
		wrong := []int{order[0], observers[a.random.IntN(len(observers))]}
		a.mustAlarm(a.spoil("diverge", wrong...), wrong...)
		a.replaceHalted(wrong...)
	}
}

func (a *audit) harmUpgrade() {
	for _, phase := range []client.Phase{client.Staging, client.Compiling} {
		order := a.lineup()
		wait := a.submit(a.next(a.random.Int64N(2), "none"), client.UpgradeOptions{}, phase)
		a.linger(map[client.Phase]time.Duration{client.Staging: 50 * time.Millisecond, client.Compiling: 2 * time.Second}[phase])
		a.strike(order)
		a.mustSucceed(wait)
		a.mustRecover("a fault while " + string(phase))
	}
}

func (a *audit) harmMigration() {
	order := a.lineup()
	wait := a.submit(a.next(1, "none"), client.UpgradeOptions{}, client.Active)
	a.linger(300 * time.Millisecond)
	a.strike(order)
	a.mustSucceed(wait)
}

// stuck activates a conversion that traps on some records, crashes in that state, and repairs it.
func (a *audit) stuck() {
	m := a.next(1, "stuck")
	err := a.submit(m, client.UpgradeOptions{}, client.Done)()
	if e, _ := errors.AsType[*client.Error](err); e == nil || e.Code != client.CodeRecordsStuck || m.progress.Stuck == 0 {
		a.fail("stuck", "the upgrade ended with %v", err)
		return
	}
	waiting := a.command("transfer", history.Args{Account: "a1", To: m.progress.StuckKeys[0], Amount: 1})
	a.attempt(waiting, 0, true)
	if a.submit(a.next(1, "none"), client.UpgradeOptions{}, client.Done)() == nil {
		a.fail("stuck", "a further layout was activated over stuck records")
	}
	a.strike(a.lineup())
	a.mustRecover("a fault with stuck records")
	a.mustSucceed(a.submit(a.next(0, "none"), client.UpgradeOptions{Repair: true}, client.Done))
	if !a.insist(waiting, patience) {
		a.fail("stuck", "a refused command does not succeed after the repair")
	}
}

// race submits rivals for one place, and a successor that must wait for the winner's migration.
func (a *audit) race() {
	v := a.active()
	submit := func(raise int64, replaces uint32) func() error {
		return a.submit(a.module(int64(v.Layout)+raise, "none"), client.UpgradeOptions{Replaces: replaces}, client.Staging)
	}
	successor, first, second := submit(2, v.Number+1), submit(1, v.Number), submit(1, v.Number)
	if one, other := first(), second(); (one == nil) == (other == nil) {
		a.fail("upgrade", "exactly one rival should win: %v, %v", one, other)
	}
	a.mustSucceed(successor)
}

// behind has replicas replay three versions and two layouts, from their own disks and from nothing. Then the rest depend on them.
func (a *audit) behind() {
	order := a.lineup()
	a.kill(order[4:]...)
	for _, raise := range []int64{1, 0, 1} {
		a.upgrade(raise)
	}
	a.wipe(order[6])
	a.start(order[4:]...)
	a.mustRecover("missing three upgrades")
	a.kill(order[:3]...)
	a.mustServe("three of the four replicas have just caught up")
	a.start(order[:3]...)
}

func (a *audit) oldHost() { a.outdate(a.minority(), observers) }

// outdate gives replicas a host that cannot run the next version. They must halt before it, and the doors go on answering.
func (a *audit) outdate(old, doors []int) {
	a.kill(old...)
	undo := a.flip("old_host", old...)
	a.start(old...)
	a.mustRecover("a restart as an old host")
	a.upgrade(a.random.Int64N(2))
	first, end := a.active().First, a.silent(old...)
	a.mustServe("a minority cannot run the version")
	a.mustAnswer("old hosts have halted", doors...)
	a.mustHalt(old...)
	a.kill(old[0]) // a restart must not get it past the activation either
	a.start(old[0])
	time.Sleep(3 * time.Second)
	a.kill(old...)
	end()
	a.mustStayBefore(first, old...)
	undo()
	a.start(old...)
}

// mustHalt requires old hosts to say that they have halted, and their probes to agree.
func (a *audit) mustHalt(old ...int) {
	for _, i := range old {
		if !eventually(patience/3, func() bool { return a.status(i).State == "halted" }) {
			a.fail("halt", "an old host has not halted: %+v", a.status(i))
		}
	}
	a.mustBeUnready(old...)
}

// mustStayBefore requires that old hosts have never reported the first index of a version.
func (a *audit) mustStayBefore(first uint64, old ...int) {
	a.mu.Lock()
	at := slices.IndexFunc(a.history.Statuses, func(s history.Status) bool { return s.Index >= first && slices.Contains(names(old), s.Name) })
	seen := a.history.Statuses
	a.mu.Unlock()
	if at >= 0 {
		a.fail("halt", "the version starts at %d, and an old host reports %+v", first, seen[at])
	}
}

// retire removes a method. Its old commands must keep their answers, even for a client that never knew it, and new ones be refused.
func (a *audit) retire() {
	a.upgrade(0)
	gifts := make([]*history.Command, 100)
	for i := range gifts {
		gifts[i] = a.command("gift", history.Args{Account: "a3", Amount: 1})
	}
	a.insistAll(gifts)
	a.mustSucceed(a.submit(a.next(a.random.Int64N(2), "lean"), client.UpgradeOptions{}, client.Done))
	a.strike(a.lineup())
	a.insistAll(gifts)

	newcomer := goClient(filepath.Join(a.home, "caller"), sites[0])
	defer newcomer.Close()
	old := gifts[slices.IndexFunc(gifts, func(c *history.Command) bool { return c.Attempts[0].Via != "http" })]
	fresh := a.loose()
	fresh.Method = "gift"
	for c, code := range map[*history.Command]string{old: "", fresh: "unknown_method"} {
		got := a.record(c, func() history.Attempt { return fromClient(newcomer.Do(context.Background(), forClient(c, a.deadline))) })
		if got.Code != code {
			a.fail("once", "token %d, of a method that is gone, should get %q: %+v", c.Args.Token, code, got)
		}
	}
	a.upgrade(0)
}

// abandon has the operator walk away from rewrites: early, as they are activated, and after that. What it was told must be true,
// and the cluster must finish by itself what has begun.
func (a *audit) abandon() {
	begun := func(client.Progress) bool { return true }
	compiled := func(p client.Progress) bool { return p.Ready == len(voters) }
	for _, when := range []func(client.Progress) bool{begun, compiled, compiled, activated} {
		a.walkAway(a.next(1, "none"), when)
		time.Sleep(time.Second) // for an activation that was under way
		a.mustSettle()
	}
}

func activated(p client.Progress) bool { return p.Phase == client.Active }

// walkAway starts an upgrade, and interrupts it just after it has got so far.
func (a *audit) walkAway(m *module, when func(client.Progress) bool) {
	delay := time.Duration(a.random.IntN(3000)) * time.Microsecond
	operator := goClient(filepath.Join(a.home, "operator"), sites[0])
	defer operator.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	defer cancel()
	a.did("abandon an upgrade")
	m.terms = lenient
	m.progress, m.err = operator.Upgrade(ctx, m.code, client.UpgradeOptions{Probation: &lenient}, func(p client.Progress) {
		if when(p) {
			time.AfterFunc(delay, cancel)
		}
	})
	a.say("  %s, version %d, error %v, unknown %v", m.progress.Phase, m.progress.Version, m.err, client.Unknown(m.err))
}

// idle leaves a rewrite to a cluster that has no callers and no operator, and crashes it. Only statuses are asked for until it has ended.
// Then a scheduled time passes in silence, and the first command must meet the new version.
func (a *audit) idle() {
	a.stopLoad()
	defer func() { a.stopLoad = a.startLoad() }()
	m := a.next(1, "slow")
	a.walkAway(m, activated)
	a.kill(members...)
	a.forget(a.random.Perm(len(voters))[:3]...)
	a.start(members...)
	for _, i := range members {
		if !eventually(patience, func() bool {
			s := a.status(i)
			return s.State == "serving" && s.Version == m.progress.Version && s.Migration == history.Migration{}
		}) {
			a.fail("layouts", "an idle replica does not finish the migration: %+v", a.status(i))
		}
	}
	time.Sleep(time.Until(a.plan(a.next(0, "none"), 3*time.Second)) + time.Second)
	a.mustServe("a scheduled time has passed in silence")
	a.mustFollow("schedule", m.progress.Version)
}
