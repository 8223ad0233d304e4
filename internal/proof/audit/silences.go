package main

import (
	"slices"
	"time"

	membership "example.com/rulebook/api/voters"
)

// atSite returns the voters at the same site as one of them.
func atSite(replica int) []int {
	return slices.DeleteFunc(slices.Clone(voters), func(i int) bool { return roster[i][0] != roster[replica][0] })
}

// setPatience returns what puts back the setting that it replaced.
func (a *audit) setPatience(setting string) (undo func()) {
	var before struct{ Patience membership.Patience }
	if !eventually(patience, func() bool { return a.cli(&before, "patience") == nil }) ||
		!eventually(patience, func() bool { return a.cli(nil, "patience", setting) == nil }) {
		a.fail("excusal", "the patience cannot be set to %s", setting)
	}
	return func() { a.setPatience(before.Patience.String()) }
}

// silence lets a machine die without a word, and then its whole site. Neither may be excused until the patience allows.
// Then the rest must get over the reboot of half the voters, and over a power cut with an old disk.
func (a *audit) silence() {
	defer a.setPatience("forever")()
	for _, lost := range []func(leader int) []int{func(leader int) []int { return []int{leader} }, atSite} {
		a.setPatience("forever")
		dead := lost(a.lineup()[0])
		rest := a.shuffled(others(dead))
		a.copyDisks(rest[0])
		a.killInSilence(dead...)
		time.Sleep(8 * time.Second)
		if excused := a.account(rest[0]).Excused; excused != nil {
			a.fail("excusal", "%v died in silence, and %v are excused with no end to the patience", names(dead), excused)
		}
		a.setPatience("5s")
		for old, rebooted := range [][]int{rest[:len(voters)/2], rest} {
			a.mustExcuse(dead...)
			a.kill(rebooted...)
			a.forget(rest[:old]...)
			a.start(rebooted...)
			a.mustServe("only voters that died in silence are missing")
		}
		a.start(dead...)
		a.mustRecover("a long silence")
	}
}

// impatience is a tumult in which voters are soon excused for their silence.
func (a *audit) impatience() {
	defer a.setPatience("5s")()
	a.tumult()
}

// spare needs nine voters. In a rewrite they lose the leader's site in silence, and must then do without any one more.
func (a *audit) spare() {
	wait, dead := a.rewrite(), atSite(a.lineup()[0])
	a.killInSilence(dead...)
	a.mustServe("a site has died")
	leader := without(a.lineup(), dead...)[0]
	heal := a.isolate("both", leader)
	a.mustServe("a site has died, and the next leader is cut off")
	heal()
	a.mustAnswer("it was cut off", leader)
	for _, i := range a.shuffled(others(dead))[:3] {
		next := roster[without(others(dead), i)[0]]
		a.killInSilence(i)
		if a.cli(nil, "status", "--may-restart", next) == nil {
			a.fail("margin", "%s may restart, just after the last spare voter has died", next)
		}
		a.mustServe("a site has died, and another machine reboots")
		a.start(i)
		a.mustAnswer("a reboot", i)
	}
	a.start(dead...)
	a.mustSucceed(wait)
}
