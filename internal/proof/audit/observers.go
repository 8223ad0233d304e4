package main

import (
	"slices"
	"syscall"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
)

// faraway are the observers of the site that has no voter.
var faraway = observers[2:]

// feeders returns the observers in random order, but with those that feed others first.
func (a *audit) feeders() []int {
	order, feeds := slices.Clone(observers), map[int]int{}
	a.random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	for _, i := range order {
		feeds[i] = len(a.status(i).Feeds)
	}
	slices.SortStableFunc(order, func(i, j int) int { return feeds[j] - feeds[i] })
	return order
}

// someDoor returns the flags that send a command to an observer, or as often none.
func (a *audit) someDoor() []string {
	return [][]string{nil, {"--addr", a.Address(observers[a.random.IntN(len(observers))])}}[a.random.IntN(2)]
}

// mustAnswer requires each of the replicas to answer.
func (a *audit) mustAnswer(while string, replicas ...int) {
	for _, i := range replicas {
		if !eventually(patience/2, func() bool { return a.answers(i) }) {
			a.fail("door", "no answer while %s: %+v", while, a.status(i))
		}
	}
}

// orphans cuts every observer off from the voters, so that they have only one another, and then has them miss a rewrite.
func (a *audit) orphans() {
	for _, how := range []string{"deaf", "mute", "both"} {
		heal := a.isolate(how, observers...)
		a.mustServe("the observers are isolated, " + how)
		a.linger(3 * time.Second)
		if how == "both" {
			a.upgrade(1)
		}
		heal()
		a.mustRecover("isolating the observers")
	}
}

// stranded leaves the old leader with two voters and all five observers: eight members against four.
func (a *audit) stranded() {
	side := slices.Concat(a.lineup()[:3], observers)
	heal := a.isolate("both", side...)
	a.mustServe("the leader is isolated with every observer")
	a.linger(3 * time.Second)
	a.kill(side[0])
	a.forget(side[0])
	a.start(side[0])
	a.linger(3 * time.Second)
	heal()
}

// parents harms whoever feeds the observers. The others must go on answering.
func (a *audit) parents() {
	order := a.feeders()
	a.signal("pause", syscall.SIGSTOP, order[0])
	a.mustAnswer("a parent is paused", order[1:]...)
	a.linger(2 * time.Second)
	a.signal("resume", syscall.SIGCONT, order[0])

	order = a.feeders()
	down := slices.Concat(a.minority(), order[:1])
	a.kill(down...)
	a.mustAnswer("a parent and some voters are dead", order[1:]...)
	a.forget(down...)
	a.start(down...)
	a.mustRecover("a parent's old disk")

	wait := a.submit(a.next(1, "none"), client.UpgradeOptions{}, client.Active)
	for range 3 { // they copy from one another, in the middle of a rewrite
		some := a.feeders()[:1+a.random.IntN(len(observers))]
		a.kill(some...)
		a.forget(some...)
		a.start(some...)
		a.linger(1500 * time.Millisecond)
	}
	a.mustSucceed(wait)
}

// deluded has a parent and its children miscompute together, and then lets an empty observer copy from rotten ones.
func (a *audit) deluded() {
	alarmed := a.spoil("diverge", observers...)
	a.mustAlarm(alarmed, observers...)
	a.replaceHalted(observers...)
	a.mustRecover("the observers miscomputed")

	alarmed = a.spoil("flip_bit", faraway[1:]...)
	a.kill(faraway[0])
	a.wipe(faraway[0])
	a.start(faraway[0])
	a.startSnapshots(faraway[1:]...)()
	a.mustAlarm(alarmed, faraway[1:]...)
	a.replaceHalted(faraway[1:]...)
}

// oldObserver makes two observers unable to run the next version. They must halt, and the rest find other parents.
func (a *audit) oldObserver() {
	order := a.feeders()
	a.outdate(order[:2], order[2:])
}

// bystanders leaves three voters with five observers, which must not add up to a majority.
func (a *audit) bystanders() {
	four := a.lineup()[a.random.IntN(4):][:4]
	a.freeze(four...)
	end := a.silent(members...)
	a.kill(faraway...)
	a.forget(faraway...)
	a.start(faraway...)
	for _, i := range observers {
		c := a.command("topup", history.Args{Account: "a0", Amount: 1})
		if a.attempt(c, i, true).Answer != nil {
			a.fail("minority", "%s answered with three voters", roster[i])
		}
	}
	time.Sleep(3 * time.Second)
	end()
	a.signal("resume", syscall.SIGCONT, four...)
}
