package main

import (
	"slices"
	"syscall"
	"time"

	"example.com/rulebook/api/status"
)

func without(replicas []int, some ...int) []int {
	return slices.DeleteFunc(slices.Clone(replicas), func(i int) bool { return slices.Contains(some, i) })
}

// some returns from one to most of the replicas.
func (a *audit) some(replicas []int, most int) []int {
	return a.shuffled(replicas)[:1+a.random.IntN(min(most, len(replicas)))]
}

// restarts loses three voters in a rewrite, and restarts the processes of the other four again and again. They must serve each time, unaided.
func (a *audit) restarts() {
	wait, order := a.rewrite(), a.lineup()
	a.kill(order[:3]...)
	for range 5 {
		down := a.some(order[3:], 4)
		for range 1 + a.random.IntN(3) {
			[]func(...int){a.slay, a.slay, a.terminate}[a.random.IntN(3)](down...)
			a.start(down...)
			a.linger(time.Second)
		}
		a.mustServe("four machines have stayed up")
	}
	a.start(order[:3]...)
	a.mustSucceed(wait)
}

// mustExcuse waits until the others say that they would get over a power cut without some voters that are away.
func (a *audit) mustExcuse(away ...int) {
	if !eventually(patience/2, func() bool {
		return !slices.ContainsFunc(others(away), func(i int) bool {
			s := a.account(i)
			return !slices.Equal(s.Excused, names(away)) || s.Margin == nil || !s.Margin.PowerCut
		})
	}) {
		a.fail("excusal", "only %v are away, and they are not excused", names(away))
	}
}

// excusal cuts the power while one voter is away, twice and with an old disk. Then that voter is readmitted, and is the only one to keep
// the latest answers. Three others return on disks from the time of its excusal, beside three that never heard of its end.
func (a *audit) excusal() {
	order := a.lineup()
	away, forgetful, ignorant := order[0], order[1:4], order[4:]
	a.killAloud(away)
	a.mustExcuse(away)
	a.copyDisks(order[1:]...)
	for old := range 2 {
		a.kill(voters...)
		a.forget(forgetful[:old]...)
		a.start(order[1:]...)
		a.mustServe("only an excused voter is missing after a power cut")
		a.mustExcuse(away)
	}
	a.copyDisks(forgetful...)
	heal := a.isolate("both", ignorant[:2+a.random.IntN(2)]...)
	a.start(away)
	eventually(10*time.Second, func() bool { return a.answers(away) })
	between(ignorant, order[:4], a.Net.Cut)
	a.linger(3 * time.Second)
	a.kill(voters...)
	a.forget(forgetful...)
	a.Net.Break(members...)
	heal()
	between(ignorant, order[:4], a.Net.Mend)
	a.start(order[1:]...) // they may serve, but only if nothing is lost
	time.Sleep(6 * time.Second)
	a.start(away)
}

// launder leaves the latest answers with one voter. Three others go back to old or empty disks, and restart several times
// on machines that stay up, so that a witness might come to speak for those disks. They and the three that missed the answers must wait.
func (a *audit) launder() {
	for _, first := range []func(...int){a.slay, a.kill} {
		order := a.shuffled(voters)
		keeper, forgetful, ignorant := order[0], order[1:4], order[4:]
		heal := a.isolate("both", ignorant...)
		a.mustServe("three are isolated")
		a.copyDisks(forgetful...)
		a.mustServe("three are isolated")
		a.linger(time.Second)
		first(forgetful...)
		a.slay(keeper)
		a.forget(forgetful...)
		a.Net.Break(members...)
		heal()
		end := a.silent(members...)
		for range 3 {
			a.start(order[1:]...)
			time.Sleep(2500 * time.Millisecond)
			[]func(...int){a.slay, a.terminate}[a.random.IntN(2)](slices.Concat(forgetful, ignorant[:a.random.IntN(4)])...)
		}
		end()
		a.start(voters...)
		a.mustRecover("old disks on machines that stayed up")
	}
}

// marginOf returns what a voter says, once it has noticed who is away. It may claim no more to spare than there are.
func (a *audit) marginOf(up []int) *status.Margin {
	var margin *status.Margin
	if !eventually(patience/2, func() bool {
		margin = a.account(up[a.random.IntN(len(up))]).Margin
		return margin != nil && margin.Spare == len(up)-len(voters)/2-1
	}) {
		a.fail("margin", "with %v up, it is %+v", names(up), margin)
		return nil
	}
	return margin
}

// margin takes voters away in turn, some for long enough to be excused, and then does whatever the status says is safe.
// The others see each voter go, so the next margin must be true at once.
func (a *audit) margin() { a.tryMargins(a.killAloud, func(...int) {}) }

// hush is margin with silent deaths. Nobody can know of one at once, so it reads the next margin only when the dead answer again.
func (a *audit) hush() {
	a.tryMargins(a.killInSilence, func(up ...int) { a.mustAnswer("the margin was tried", up...) })
}

func (a *audit) tryMargins(kill, settle func(...int)) {
	for _, missing := range []int{1, 2, 3, 1 + a.random.IntN(3)} {
		order := a.lineup()
		up := order[missing:]
		for _, i := range order[:missing] {
			[]func(...int){a.slay, a.kill}[a.random.IntN(2)](i)
			time.Sleep([]time.Duration{0, 7 * time.Second}[a.random.IntN(2)])
		}
		for _, deed := range a.random.Perm(4) {
			a.mustServe("a majority is up")
			if m := a.marginOf(up); m != nil {
				a.tryMargin(m, a.shuffled(up), deed, kill)
				settle(up...)
			}
		}
		a.start(voters...)
		a.mustRecover("trying the margin")
	}
}

func (a *audit) tryMargin(m *status.Margin, up []int, deed int, kill func(...int)) {
	i := up[0]
	restart, reboot := m.Restart[roster[i]], m.Reboot[roster[i]]
	a.say("  spare %d, power cut %v; restarting %s %s, and rebooting it %s", m.Spare, m.PowerCut, roster[i], restart, reboot)
	switch {
	case deed == 0:
		if allowed := a.cli(nil, "status", "--may-restart", roster[i]) == nil; allowed && m.Spare == 0 || restart == status.Stops {
			a.fail("margin", "--may-restart %s gave %v, with %+v", roster[i], allowed, m)
		} else if a.slay(i); allowed {
			a.mustServe("a voter restarts that may")
		}
	case deed == 1 && reboot != status.Stops:
		if kill(i); reboot == status.Serves {
			a.mustServe("a machine reboots that may")
		}
	case deed == 2 && m.Spare > 0:
		kill(up[:m.Spare]...)
		a.mustServe("the spare voters are lost")
	case deed == 3 && m.PowerCut:
		a.kill(up...)
	}
	a.start(up...)
	a.mustServe("all that the margin allowed has been done")
}

// tumult deals faults of every kind on top of one another in a rewrite, with long calms in which voters are excused and readmitted.
func (a *audit) tumult() {
	wait := a.rewrite()
	a.copyDisks(voters...)
	a.rage(voters, a.shuffled(voters)[:3], 25)
	a.mustRecover("a tumult")
	a.mustSucceed(wait)
}

// rage deals some faults, without waiting for the last to end, and then ends them all. Only the forgetful get old or empty disks.
func (a *audit) rage(among, forgetful []int, faults int) {
	for range faults {
		some := a.some(among, []int{1, 1, 3, len(among)}[a.random.IntN(4)])
		if leader := slices.IndexFunc(among, a.leads); leader >= 0 && a.random.IntN(2) == 0 && !slices.Contains(some, among[leader]) {
			some[0] = among[leader]
		}
		stop := []func(...int){a.slay, a.kill}[a.random.IntN(2)]
		switch fault := a.random.IntN(10); {
		case fault < 2:
			stop(some...)
			a.start(some[a.random.IntN(2):]...)
		case fault == 2:
			stop(among...)
			a.start(a.shuffled(among)[a.random.IntN(2):]...)
		case fault == 3:
			between(some, without(among, some...), a.Net.Cut)
			a.did("split", some...)
		case fault == 4:
			a.signal("pause", syscall.SIGSTOP, some...)
			a.linger(1500 * time.Millisecond)
			a.signal("resume", syscall.SIGCONT, some...)
		case fault < 7 && len(forgetful) > 0:
			some = a.some(forgetful, len(forgetful))
			stop(some...)
			a.forget(some...)
			a.start(some...)
		default:
			between(among, among, a.Net.Mend)
			a.start(a.shuffled(among)[a.random.IntN(2):]...)
		}
		a.linger([]time.Duration{200, 1500, 1500, 8000}[a.random.IntN(4)] * time.Millisecond)
	}
	between(among, among, a.Net.Mend)
	a.start(among...)
}

// leads goes by the statuses of the last moment, so that it never waits for a replica.
func (a *audit) leads(replica int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range slices.Backward(a.history.Statuses) {
		if s.Name == roster[replica] || a.now()-s.At > time.Second {
			return s.Name == roster[replica] && s.Role == "leader"
		}
	}
	return false
}
