package main

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
)

// rewrite activates a slow conversion, and returns as its sweep begins.
func (a *audit) rewrite() (wait func() error) {
	return a.submit(a.next(1, "slow"), client.UpgradeOptions{}, client.Active)
}

// sweeping makes sure that a sweep is under way, with a new rewrite if need be.
func (a *audit) sweeping(waits *[]func() error) {
	if a.outlook().Migration == nil {
		*waits = append(*waits, a.rewrite())
	}
}

func (a *audit) mustAllSucceed(waits []func() error) {
	for _, wait := range waits {
		a.mustSucceed(wait)
	}
}

// sweep kills replicas that are writing snapshots in a sweep, and brings them back on their own disks,
// on copies from earlier in a sweep, or empty. Then it kills those that they are likely to be copying from.
func (a *audit) sweep() {
	waits := []func() error{a.rewrite()}
	a.startSnapshots(members...)()
	a.copyDisks(members...)
	for range 3 {
		a.mustRecover("a fault in a sweep")
		a.sweeping(&waits)
		order, doors := a.lineup(), a.feeders()
		snapshots := a.startSnapshots(members...)
		a.linger(60 * time.Millisecond)
		down := slices.Concat(order[:3], doors[:2])
		a.kill(down...)
		a.forget(down[a.random.IntN(2):]...)
		a.start(down...)
		a.linger(1500 * time.Millisecond)
		sources := []int{order[3+a.random.IntN(4)], doors[2]}
		a.kill(sources...)
		a.start(sources...)
		snapshots()
	}
	a.mustAllSucceed(waits)
}

// unsweep cuts off one leader after another, with a follower, in a sweep. They run steps, erasures and writes
// that never become final, on records that were converted ahead, and must take all that back.
func (a *audit) unsweep() {
	var waits []func() error
	for range 6 {
		a.sweeping(&waits)
		order := a.lineup()
		heal := a.isolate([]string{"both", "mute", "deaf"}[a.random.IntN(3)], order[:1+a.random.IntN(2)]...)
		for range 100 {
			c := a.command([]string{"erase", "topup"}[a.random.IntN(2)], history.Args{Account: fmt.Sprint("a", a.random.IntN(*accounts/2)), Amount: 1})
			done := make(chan struct{})
			go func() { a.attempt(c, order[0], true); close(done) }()
			waits = append(waits, func() error { <-done; return nil })
		}
		a.mustServe("the leader is isolated in a sweep")
		a.linger(300 * time.Millisecond)
		heal()
		a.linger(300 * time.Millisecond)
	}
	a.mustAllSucceed(waits)
}

// mend repairs a conversion while its sweep runs, so that what was converted ahead comes from rules that are gone.
// One replica replays it all, and another has only a snapshot from the middle.
func (a *audit) mend() {
	ctx, order := context.Background(), a.lineup()
	flawed, repair := a.next(1, "stuck"), a.next(1, "slow")
	_, _ = a.operator.Rehearse(ctx, repair.code, client.UpgradeOptions{Repair: true}, nil) // only to stage it
	a.kill(order[1])
	overtaken := a.submit(flawed, client.UpgradeOptions{}, client.Active)
	a.linger(200 * time.Millisecond)
	a.did("pause the sweep")
	a.say("  %v", a.operator.PauseSweep(ctx)) // it may already have ended
	a.startSnapshots(order[2])()
	a.say("  resume: %v, at %+v", a.operator.ResumeSweep(ctx), a.status(order[0]).Migration)
	wait := a.submit(repair, client.UpgradeOptions{Repair: true}, client.Active)
	a.kill(order[2])
	a.start(order[1:3]...)
	a.mustSucceed(wait)
	_ = overtaken() // it may or may not have met the stuck records
}

// leap holds three replicas back while they take commands, until a snapshot is a quicker way on than the log.
// Then they are needed for a majority.
func (a *audit) leap() {
	_, leave := a.invite()
	defer leave()
	order, door := a.lineup(), a.feeders()[0]
	paused, slow := order[6], []int{order[5], door}
	a.signal("pause", syscall.SIGSTOP, paused)
	stop := a.stutter(2*time.Second, slow...)
	a.mustSucceed(a.submit(a.next(1, "slow"), client.UpgradeOptions{Grace: time.Second}, client.Done))
	wait := a.submit(a.next(1, "slow"), client.UpgradeOptions{Grace: time.Second}, client.Active)
	heavy := make([]*history.Command, 10_000)
	for i := range heavy {
		heavy[i] = a.command([]string{"spin", "spin", "topup"}[i%3], history.Args{Account: "a1", To: "a2", Amount: 1})
	}
	a.insistAt(order[:5], heavy)
	a.startSnapshots(order[:5]...)()
	stop()
	a.signal("resume", syscall.SIGCONT, paused)
	a.linger(300 * time.Millisecond)
	a.kill(order[:3]...)
	a.mustServe("two of the four replicas were far behind")
	a.start(order[:3]...)
	a.mustSucceed(wait)
}

// feeder harms the voters that feed observers, through rewrites: they stutter, miscompute while they do, and stand still.
// The observers must go on answering, and raise no alarm of their own.
func (a *audit) feeder() {
	_, leave := a.invite()
	defer leave()
	var waits []func() error
	for round := range 3 {
		a.sweeping(&waits)
		roots := slices.DeleteFunc(a.lineup(), func(i int) bool { return len(a.status(i).Feeds) == 0 })
		roots = roots[:min(len(roots), 3)]
		if round == 2 {
			a.signal("pause", syscall.SIGSTOP, roots...)
			a.mustAnswer("their voters are paused", observers...)
			a.signal("resume", syscall.SIGCONT, roots...)
			break
		}
		stop := a.stutter(time.Duration(100+200*round)*time.Millisecond, roots...)
		a.linger(time.Second)
		alarmed := a.spoil("diverge", roots...)
		a.mustAnswer("their voters stutter and miscompute", observers...)
		a.linger(time.Second)
		stop()
		a.mustAlarm(alarmed, roots...)
		a.replaceHalted(roots...)
		a.mustRecover("the observers' voters miscomputed")
	}
	a.mustAllSucceed(waits)
}
