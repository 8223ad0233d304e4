package main

import (
	"context"
	"iter"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/rulebook/internal/proof/audit/mesh"
	"example.com/rulebook/internal/proof/rig"
	"example.com/rulebook/internal/proof/rig/clock"
)

// stall stops each replica in spells of its own, until stop is called. They may be killed and started meanwhile, but not frozen.
func (a *audit) stall(fault string, spells func(*rand.Rand) iter.Seq[rig.Spell], replicas ...int) (stop func()) {
	a.did(fault, replicas...)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, i := range replicas {
		own, began := spells(rand.New(rand.NewPCG(a.random.Uint64(), 6))), time.Now()
		running.Go(func() {
			for s := range own {
				if clock.Wait(ctx, s.At-time.Since(began)) != nil {
					return
				}
				a.hold(s.For, i)
			}
		})
	}
	return func() { cancel(); running.Wait() }
}

// hold stops replicas for a moment.
func (a *audit) hold(length time.Duration, replicas ...int) {
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		a.booting.RLock()
		for _, i := range replicas {
			a.replicas[i].Signal(signal)
		}
		a.booting.RUnlock()
		if signal == syscall.SIGSTOP {
			time.Sleep(length)
		}
	}
	a.count("stall", len(replicas))
}

// distance gives the links between sites their usual delays, so that a stall finds commands under way. Mending a link ends its delay.
func (a *audit) distance(from, to int) {
	oneWay := map[string]time.Duration{"ab": 5, "ac": 10, "bc": 15}
	here, there := roster[from][0], roster[to][0]
	a.Net.Lag(from, to, oneWay[string([]byte{min(here, there), max(here, there)})]*time.Millisecond)
}

// elections counts the times that a voter has become the leader, and those at which it took over from one that had fallen silent.
func (a *audit) elections() (all, takeovers int) {
	for _, i := range voters {
		for line := range strings.Lines(string(must(os.ReadFile(a.replicas[i].Log())))) {
			if strings.Contains(line, `msg="new leader" replica=`+roster[i]+" leader="+roster[i]) {
				if all++; strings.Contains(line, "fell silent") {
					takeovers++
				}
			}
		}
	}
	return all, takeovers
}

// amidNoise has every voter stall now and then, at distant sites, while guests call them and harm is done.
// The leader must have changed and the guests must have moved, or the episode has shown nothing.
func (a *audit) amidNoise(harm func(g *guests)) {
	a.gentle.Store(true) // since busy voters wait longer before they take over, and those with one core never do
	defer a.gentle.Store(false)
	small := slices.DeleteFunc(slices.Clone(voters), func(i int) bool { return a.cores[i] > 1 })
	if len(small) > 0 {
		a.terminate(small...)
		a.start(small...)
		a.mustReturn()
	}
	between(voters, voters, a.distance)
	g, leave := a.invite()
	electionsBefore, takeoversBefore := a.elections()
	quiet := a.stall("noise", rig.Noise, voters...)
	harm(g)
	quiet()
	leave()
	between(voters, voters, a.Net.Mend)
	elections, takeovers := a.elections()
	elections, takeovers = elections-electionsBefore, takeovers-takeoversBefore
	a.count("takeover amid noise", takeovers)
	a.count("new leader amid noise", elections)
	a.count("guest's copy amid noise", int(g.resent.Load()))
	if a.say("  the leader changed %d times, %d of them by a takeover", elections, takeovers); elections == 0 || g.resent.Load() == 0 {
		a.fail("takeover", "the leader changed %d times and guests sent %d copies, so stalls were not checked", elections, g.resent.Load())
	}
}

// noise lasts through an upgrade and a rewrite.
func (a *audit) noise() {
	a.amidNoise(func(*guests) {
		time.Sleep(8 * time.Second)
		a.upgrade(0)
		a.upgrade(1)
		time.Sleep(8 * time.Second)
	})
}

// starve lets the leader, and then a minority with the leader, run for only a quarter of the time, through rewrites.
func (a *audit) starve() {
	a.amidNoise(func(*guests) {
		for _, count := range []int{1, len(voters) / 2} {
			stop := a.stall("starve", rig.Starvation, a.lineup()[:count]...)
			time.Sleep(5 * time.Second)
			a.upgrade(1)
			stop()
		}
	})
}

// flurry harms the leader and the guests' replicas about once a second, in rewrites.
func (a *audit) flurry() {
	var waits []func() error
	a.amidNoise(func(g *guests) {
		for range 3 {
			a.nthRewrite(&waits)
			a.jolt(g, 25)
		}
	})
	a.mustAllSucceed(waits)
}

// jolt deals faults that last about as long as a takeover. Most leave the leader, and perhaps its site, with batches that no majority has.
// A guest's replica stalls just then, so that the guest's second copies reach a voter that holds the receipts of such batches.
// A desertion lasts until the other sites have elected a leader, so those batches are then undone.
func (a *audit) jolt(g *guests, times int) {
	for range times {
		fault := []string{"brief pause", "brief pause", "brief cut", "brief muteness", "brief deafness", "desertion", "desertion", "broken connections"}[a.random.IntN(8)]
		leader, length := a.lineup()[0], time.Duration(8*math.Pow(30, a.random.Float64())*float64(time.Millisecond))
		side, guest := []int{leader}, a.random.IntN(len(sites))
		if a.random.IntN(2) == 0 || fault == "desertion" {
			side, guest = siteOf(leader), slices.Index(sites, strings.ToUpper(roster[leader][:1]))
		}
		door, rest := place(g.clients[guest].Current()), others(side)
		for _, in := range side {
			for _, out := range rest {
				if fault == "brief cut" || fault == "brief muteness" || fault == "desertion" {
					a.Net.Cut(in, out)
				}
				if fault == "brief cut" || fault == "brief deafness" {
					a.Net.Cut(out, in)
				}
			}
		}
		switch a.count(fault, 1); fault {
		case "brief pause":
			a.hold(length, leader, door)
		case "broken connections":
			a.Net.Break(leader, mesh.Guest)
		case "desertion":
			time.Sleep(15 * time.Millisecond)
			a.hold(150*time.Millisecond, door)
			time.Sleep(600 * time.Millisecond)
		default:
			a.linger(length / 2)
			a.hold(length, door)
			a.linger(length)
		}
		between(side, rest, func(from, to int) { a.Net.Mend(from, to); a.distance(from, to) })
		a.linger(time.Second)
	}
}

// havoc adds deaths, power cuts and old disks to those faults, so that a vote, an offer or a batch that was not saved is missed.
func (a *audit) havoc() {
	var waits []func() error
	a.copyDisks(voters...)
	a.amidNoise(func(g *guests) {
		for round := range 8 {
			a.nthRewrite(&waits)
			a.jolt(g, 5)
			few := a.mostThatMayFail()
			a.hold(time.Duration(10+a.random.IntN(30))*time.Millisecond, few[0])
			switch round % 4 {
			case 0:
				a.slay(few...)
			case 1:
				a.kill(few...)
			case 2:
				a.kill(few...)
				a.forget(few...)
			case 3:
				a.kill(voters...)
				a.forget(few[:a.random.IntN(len(few)+1)]...)
			}
			a.start(voters...)
			a.mustReturn()
		}
	})
	a.mustAllSucceed(waits)
}
