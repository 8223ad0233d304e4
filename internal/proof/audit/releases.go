package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/proof/audit/mesh"
	"example.com/rulebook/internal/proof/rig"
)

// lastSource unpacks the last release, and returns its folder.
var lastSource = sync.OnceValue(func() string {
	folder := filepath.Join(*dir, "first.source")
	unpack(lastRelease, folder)
	return folder
})

// lastBinary builds the last release's rulebook, and returns its path.
var lastBinary = sync.OnceValue(func() string {
	binary := filepath.Join(*dir, "first")
	compile(lastSource(), binary)
	return binary
})

// create makes a cluster's folders with init or restore.
func (a *audit) create(home string, members int, args ...string) {
	if args[0] == "init" {
		args = append(slices.Clip(args), "--trust", "caller")
	}
	a.replicas = must(a.Make(home, members, args...))
	for i, r := range a.replicas {
		if *period > 0 {
			a.replicas[i] = a.Program(r.Dir, a.Binary, "serve", "--dir", r.Dir, "--snapshot-every", period.String())
		}
	}
}

// createOld is create with the last release, which the replicas run until install gives them another.
func (a *audit) createOld(home string, members int, args ...string) {
	current := a.Binary
	a.Binary = lastBinary()
	a.replicas = must(a.Make(home, members, args...))
	a.Binary = current
	for i, r := range a.replicas {
		a.replicas[i] = a.Program(r.Dir, mesh.Binary(r), "serve", "--dir", r.Dir)
		a.install(lastBinary(), i)
	}
}

// replace restarts a replica on another binary, more or less gently.
func (a *audit) replace(binary string, replica int) {
	a.did("install "+filepath.Base(binary), replica)
	a.install(binary, replica)
	[]func(...int){a.terminate, a.slay, a.kill}[a.random.IntN(3)](replica)
	a.start(replica)
}

// rollVoters takes the voters to a release one by one, with a hardship after every so many, and stalls while the releases are mixed. It calls busy before every step.
func (a *audit) rollVoters(binary string, every int, busy func()) {
	order, faults := a.shuffled(voters), a.deal(a.hardships())
	a.copyDisks(voters...)
	for n, i := range order {
		a.mustReturn()
		busy()
		a.replace(binary, i)
		a.mustReturn()
		if (n+1)%every == 0 {
			a.suffer(faults[n%len(faults)])
		}
		if n+1 == len(voters)/2 {
			a.fillSome(order[:n+1])
		}
		if n+1 == len(voters)/2+1 && !a.annexed {
			a.amidNoise(func(g *guests) { a.jolt(g, 15) })
		}
	}
}

// raiseUnder raises the level just as a hardship falls. Then disks of the last release return, and every voter must have the level.
func (a *audit) raiseUnder(fault hardship) {
	few, raised := a.mostThatMayFail(), make(chan error)
	a.did("raise the level")
	go func() {
		var err error
		eventually(patience, func() bool {
			_, err = a.operator.RaiseLevel(context.Background(), nextLevel)
			return err == nil
		})
		raised <- err
	}()
	a.linger(30 * time.Millisecond)
	fault(few)
	if err := <-raised; err != nil {
		a.fail("format", "the level does not rise: %v", err)
	}
	a.mustReturn()
	a.suffer(func(few []int) {
		a.kill(few...)
		a.putBack(few...)
		a.start(few...)
	})
	if behind := a.unready(func(s status.Status) bool { return s.Level == nextLevel }); len(behind) > 0 {
		a.fail("format", "%v lack the level that was raised", names(behind))
	}
	if !eventually(patience, func() bool { return errorOf(a.operator.Trust(context.Background(), "caller")) == nil }) {
		a.fail("probation", "the caller cannot be trusted after the raise")
	}
}

// cross takes the cluster and its archivers from the last release to the next level, with a trip all the way back, through rewrites and every hardship.
// The command lines of both releases call it meanwhile, and one archive must span it all.
func (a *audit) cross() {
	a.say("episode cross")
	defer a.useEveryWay(a.Binary, lastBinary())()
	program := filepath.Join(*dir, "archiver")
	check(os.Symlink(lastBinary(), program))
	s := a.startArchiveBy(program, must(os.MkdirTemp(*dir, "archive-")))
	var waits []func() error
	for trip, binary := range []string{a.Binary, lastBinary(), a.Binary} {
		doors := a.shuffled(observers)
		a.rollVoters(binary, trip+1, func() {
			if len(doors)%2 == 1 { // three to a roll, since each check of the archive replays them all
				a.nthRewrite(&waits)
			}
			if len(doors) > 0 {
				a.replace(binary, doors[0])
				doors = slices.Delete(doors, 0, 1)
			}
		})
	}
	if errorOf(a.operator.RaiseLevel(context.Background(), nextLevel)) == nil {
		a.fail("format", "the level rose while the archivers lacked it")
	}
	check(os.Remove(program))
	check(os.Symlink(a.Binary, program))
	for _, archiver := range s.archivers {
		a.bounce("archive", archiver)
	}
	a.mustRecover("a roll")
	a.sweeping(&waits)
	time.Sleep(3 * time.Second) // for the archivers' reports, so that the first try is the one that meets the fault
	a.raiseUnder(a.deal(a.everyHardship())[0])
	a.mustAllSucceed(waits)
	a.mustRecover("raising the level")
	a.stopLoad() // since the replays need the cores
	a.mustRestore(s, a.checkArchive(s))
	a.stopLoad = a.startLoad()
	a.retireArchive(s)
	a.checkLogs()
}

// lastRelease is the commit of 1.5.0, and nextLevel the first format level that it lacks.
const lastRelease, nextLevel = "1944ce24", 7

// install chooses the program of the replicas' next starts.
func (a *audit) install(binary string, replicas ...int) {
	for _, i := range replicas {
		check(os.RemoveAll(mesh.Binary(a.replicas[i])))
		check(os.Symlink(binary, mesh.Binary(a.replicas[i])))
	}
}

// found starts seven voters and an observer of the last release, in seats, so that more can join them.
func (a *audit) found(binary string) {
	shop, home, old := must(rig.Open("")), filepath.Join(*dir, "cluster"), lastBinary()
	shop.Binary = old
	a.Mesh, a.template = &mesh.Mesh{Workshop: shop}, must(os.ReadFile(filepath.Join(*dir, "rules.wasm")))
	roster, observers, members = nil, []int{mesh.Size}, members[:mesh.Size+1]
	args := []string{"init", "--dir", home, "--rules", a.module(1, "none").file()}
	for _, name := range mesh.Names[:mesh.Size] {
		_, s := a.seat(name)
		args = append(args, "--replica", s.Place)
	}
	must(a.Run(args...))
	_, s := a.seat("do1")
	must(a.Run("credentials", s.Place, "--role", "observer", "--front-door", "--dir", home))
	shop.Binary = binary
	a.callers = connect(home)
	a.install(old, members...)
	a.start(members...)
}

// levels mixes the two releases under faults, goes back, and goes forward again. The level may rise only once every voter has the new one.
func (a *audit) levels() {
	old := lastBinary()
	roll := func(binary string, replicas ...int) {
		for _, i := range replicas {
			a.replace(binary, i)
			a.mustAnswer("a new binary", i)
		}
	}
	raise, order := func() error { return a.cli(nil, "level", "--raise", fmt.Sprint(nextLevel), "--yes") }, a.shuffled(voters)
	for _, binary := range []string{a.Binary, old} { // first all the way and back, each time in a rewrite
		wait := a.rewrite()
		roll(binary, members...)
		a.mustSucceed(wait)
		a.startSnapshots(members...)()
	}
	wait := a.rewrite()
	a.copyDisks(members...)
	roll(a.Binary, order[:4]...)
	a.rage(voters, order[2:5], 6)
	a.mustRecover("faults among two releases")
	roll(old, order[:2]...)
	roll(a.Binary, slices.Concat(order[:2], order[4:6], observers)...)
	a.mustSucceed(wait)
	_, err := a.operator.RaiseLevel(context.Background(), nextLevel)
	if err == nil || raise() == nil {
		a.fail("format", "the level rose while a voter lacked it")
	}
	roll(a.Binary, order[6])
	raised := make(chan bool)
	go func() { raised <- eventually(patience, func() bool { return raise() == nil }) }()
	a.linger(300 * time.Millisecond)
	a.kill(voters...)
	a.start(voters...)
	if !<-raised {
		a.fail("format", "the level does not rise: %v", raise())
	}
	a.mustRecover("raising the level")

	three := order[:3] // the old release returns on a disk of each level, and on an empty one
	a.kill(three...)
	check(a.replicas[three[0]].ReplaceDisk(a.replicas[three[0]].Dir + ".old"))
	a.wipe(three[1])
	a.install(old, three...)
	a.excuse(exits, three...)
	end := a.silent(three...)
	a.start(three...)
	a.mustServe("three binaries lack the level")
	for _, i := range three {
		if !eventually(patience/2, func() bool { return !a.replicas[i].Running() || a.status(i).State == "halted" }) {
			a.fail("format", "it lacks the level, and has neither halted nor stopped: %+v", a.status(i))
		}
	}
	a.kill(three...)
	end()
	a.install(a.Binary, three...)
	a.start(three...)
	a.mustRecover("binaries that were too old")
	a.checkLogs()
}
