package main

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
	"example.com/rulebook/internal/proof/audit/mesh"
)

// resolve names the wrong replicas, which must do no harm, and then a right one when the service has stopped.
func (a *audit) resolve() {
	a.override()
	order := a.lineup()
	wrongly := func(i int) {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		a.did("resolve wrongly", i)
		a.say("  %v", a.operator.ResolveAcceptingLoss(ctx, roster[i]))
	}
	alarmed := a.spoil("diverge", order[1])
	wrongly(order[1])
	a.mustAlarm(alarmed, order[1])
	a.replaceHalted(order[1])
	a.mustRecover("resolving for a replica that was outvoted")

	heal := a.isolate("both", order[4:]...)
	a.mustServe("three are isolated")
	wrong := a.random.IntN(4)
	a.spoil("diverge", order[wrong])
	wrongly(order[4]) // it is behind
	time.Sleep(3 * time.Second)
	right := order[(wrong+1)%4]
	a.did("resolve", right)
	var err error
	if !eventually(patience/3, func() bool {
		_, err = a.Run("resolve", roster[right], "--yes", "--accept-loss", "--timeout", "10s", "--credentials", a.home+"/operator")
		return err == nil || a.answers(right)
	}) {
		a.fail("resolve", "%v", err)
	}
	a.mustServe("a dispute among four is resolved")
	heal()
	a.restartHalted(order[:4]...)
}

// restartHalted is what the manual asks for after a resolve, or once a disk is mended. No other replica has cause to halt.
func (a *audit) restartHalted(replicas ...int) {
	eventually(patience/3, func() bool {
		return !slices.ContainsFunc(replicas, func(i int) bool { return a.status(i).State != "halted" && !a.answers(i) })
	})
	for _, i := range replicas {
		if a.status(i).State == "halted" {
			a.kill(i)
			a.start(i)
		}
	}
}

// staging leaves uploads unfinished and spoils one. None may activate, or stand in the way of a good upgrade.
func (a *audit) staging() {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	folder := filepath.Join(a.home, "operator")
	s, before := stub(a.Address(a.random.IntN(mesh.Size)), tlsConfig(folder, folder)), a.active()
	var m *module
	for range 20 {
		m = a.next(0, "none")
		hash, size := hashOf(m.code), uint32(len(m.code))
		a.did("spoiled upload")
		for _, offset := range []uint32{1 << 16, 1, size, 1<<32 - 1<<16} {
			_, _ = s.Stage(ctx, &api.Chunk{Module: hash, Size: size, Offset: offset, Data: make([]byte, 1<<16)}) // it may refuse them
		}
		if _, err := s.Activate(ctx, &api.Activation{Module: hash, Replaces: before.Number}); err == nil {
			a.fail("hostile", "an unfinished module was activated")
		}
	}
	// The first try may find out that a chunk was wrong. The second has no excuse.
	code := m.code
	if a.submit(m, client.UpgradeOptions{}, client.Done)() != nil {
		m.code = code
		a.mustSucceed(a.submit(m, client.UpgradeOptions{}, client.Done))
	}
}

// rollback returns to a module that has ruled before, with one replica replaying it all afterwards.
func (a *audit) rollback() {
	first := a.next(0, "none")
	again, absent := *first, a.lineup()[a.random.IntN(2)]
	first.again = &again
	a.kill(absent)
	a.mustSucceed(a.submit(first, client.UpgradeOptions{}, client.Done))
	a.upgrade(0)
	a.mustSucceed(a.submit(&again, client.UpgradeOptions{}, client.Done))
	a.start(absent)
}

// oldMajority offers a version that four hosts cannot run. It must not activate.
func (a *audit) oldMajority() {
	order := a.random.Perm(mesh.Size)
	undo := a.flip("old_host", order[:4]...)
	a.kill(voters...)
	a.start(voters...)
	a.mustRecover("a restart with four old hosts")
	m := a.next(0, "none")
	code := m.code
	if a.submit(m, client.UpgradeOptions{}, client.Done)() == nil {
		a.fail("halt", "a version that only three hosts can run was activated")
	}
	a.mustServe("an upgrade was refused")
	undo()
	for _, pair := range [][]int{order[:2], order[2:4]} {
		a.kill(pair...)
		a.start(pair...)
		a.mustRecover("mending old hosts")
	}
	m.code = code // their refusals must not outlive them
	a.mustSucceed(a.submit(m, client.UpgradeOptions{}, client.Done))
}

// rotate replaces every credential under load, as the manual says, with a blackout in the middle of one step.
// After that the old ones must be refused.
func (a *audit) rotate() {
	caller, former := filepath.Join(a.home, "caller"), filepath.Join(*dir, "former")
	check(os.RemoveAll(former))
	check(os.CopyFS(former, os.DirFS(caller)))
	blackout := a.random.IntN(3)
	for n, step := range []string{"trust", "switch", "retire"} {
		a.did("rotate " + step)
		must(a.Run("rotate", step, "--dir", a.home))
		order := a.lineup()
		for g, group := range [][]int{slices.Concat(order[:3], observers[:3]), slices.Concat(order[3:6], observers[3:]), order[6:]} {
			if n == blackout && g == 2 {
				group = voters
			}
			a.kill(group...)
			a.start(group...)
			a.mustRecover("a restart at the step " + step)
		}
		a.restartCallers()
	}
	for _, i := range members {
		c := a.loose()
		a.record(c, func() history.Attempt {
			got := a.viaHTTP(webClient(tlsConfig(caller, former)), i, c)
			if got.Unknown = false; got.Answer != nil {
				a.fail("access", "%s takes retired credentials", roster[i])
			}
			return got
		})
	}
}

// restartCallers has them read their credentials again.
func (a *audit) restartCallers() {
	a.stopLoad()
	a.stopPoll()
	a.close()
	deadline := a.deadline
	a.callers = connect(a.home)
	a.deadline = deadline
	a.stopPoll, a.stopLoad = a.poll(), a.startLoad()
}
