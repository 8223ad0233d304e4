package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
	"example.com/rulebook/internal/proof/rig"
)

// doorsOf returns the flags that send a command to these replicas alone.
func (a *audit) doorsOf(replicas []int) (flags []string) {
	for _, i := range replicas {
		flags = append(flags, "--addr", a.places[i].Address)
	}
	return flags
}

// tail reads the feed through some replicas with `rulebook feed`, which is killed every few seconds and resumed from its last line.
func (a *audit) tail(replicas []int) (stop func()) {
	after, name, writes := a.highest.Load(), a.latestHistory(), 0
	end := a.repeat(func(random *rand.Rand) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(1+random.IntN(8))*time.Second)
		defer cancel()
		r := history.Reading{Via: "rulebook feed at observers", After: after, Through: after}
		args := []string{"feed", "--after", fmt.Sprint(after), "--history", name, "--marks", "--credentials", a.home + "/operator"}
		text, _ := a.Workshop.Run(ctx, append(args, a.doorsOf(replicas)...)...)
		a.scan(&r, name, bytes.NewReader(text))
		a.keepReading(r)
		if after, writes = r.Through, writes+len(r.Writes); ctx.Err() == nil { // they have restarted, and lack what follows
			after = max(after, a.highest.Load())
			time.Sleep(200 * time.Millisecond)
		}
	})
	return func() {
		end()
		if a.say("  the observers fed %d writes", writes); writes == 0 {
			a.fail("feed", "%v fed nothing", names(replicas))
		}
	}
}

// sideDoor loads a file of calls and reads the feed through observers alone, while they, their parents and the voters are killed.
func (a *audit) sideDoor() {
	defer a.tail(observers)()
	a.loadFile(a.doorsOf(faraway), func(round int) []int {
		return [][]int{a.feeders()[:2], faraway, slices.Concat(a.lineup()[:3], faraway[:1]), voters}[round]
	})
}

// canopy grows a tree of observers with one core each, three levels deep or more, which take their share of the load and feed a reader.
// It harms those that feed others, through a rewrite. Then it freezes four voters, and no level may answer.
func (a *audit) canopy() {
	tree, fell := a.growTree(14)
	defer fell()
	defer a.tail(tree)()
	var waits []func() error
	for round := range 6 {
		a.mustAnswer("a tree stands", tree...)
		levels := a.levelsOf(tree)
		if a.say("  the tree's levels are %v", levels); round == 0 && len(levels) < 3 {
			a.fail("tree", "it has only the levels %v", levels)
		}
		a.sweeping(&waits)
		parents := slices.DeleteFunc(slices.Clone(tree), func(i int) bool { return len(a.status(i).Feeds) == 0 })
		if len(parents) == 0 {
			continue
		}
		switch some := a.some(parents, 3); round % 3 {
		case 0:
			a.freeze(some...)
			a.mustAnswer("parents are paused", without(tree, some...)...)
			a.signal("resume", syscall.SIGCONT, some...)
		case 1:
			a.kill(some...)
			a.wipe(some...)
			a.startSmall(some...)
		case 2:
			a.mustRunActive(some...)
			a.mustAlarm(a.spoil("diverge", some...), some...)
			a.rage(voters, nil, 3)
		}
	}
	a.mustAllSucceed(waits)
	a.mustAnswer("a tree stands", tree...)
	four := a.lineup()[:4]
	a.freeze(four...)
	end := a.silent(members...)
	time.Sleep(4 * time.Second)
	end()
	a.signal("resume", syscall.SIGCONT, four...)
}

// mustRunActive waits for replicas to reach the active version. One that is still compiling it
// may skip ahead to a snapshot, and so drop a fault that waits for its next write.
func (a *audit) mustRunActive(replicas ...int) {
	version := a.active().Number
	for _, i := range replicas {
		if !eventually(patience, func() bool { return a.status(i).Version >= version }) {
			a.fail("version", "not yet at version %d: %+v", version, a.status(i))
		}
	}
}

func (a *audit) startSmall(replicas ...int) {
	for _, i := range replicas {
		a.boot(i, 1)
	}
}

// growTree makes more observers members, at a site of their own, until fell is called.
func (a *audit) growTree(count int) (tree []int, fell func()) {
	before, ports, config := len(roster), must(a.Ports(2*count)), tlsConfig(a.home+"/caller", a.home+"/caller")
	a.regroup(func() {
		for n := range count {
			name, address := fmt.Sprint("e", a.tokens.Add(1)), fmt.Sprint("127.0.0.1:", ports[2*n])
			folder, conn := filepath.Join(*dir, name), dial(address, config)
			must(a.Run("credentials", fmt.Sprint(name, "@E=", address, ":", ports[2*n+1]), "--role", "observer", "--dir", a.home, "-o", folder))
			tree, roster, a.replicas = append(tree, len(roster)), append(roster, name), append(a.replicas, a.Serve(folder))
			a.places, a.conns, a.stubs = append(a.places, client.Replica{Address: address}), append(a.conns, conn), append(a.stubs, api.NewRulebookClient(conn))
		}
		members = slices.Concat(members, tree)
		a.startSmall(tree...)
	})
	return tree, func() {
		a.regroup(func() {
			a.checkLogsOf(a.processes(tree))
			rig.Crash(a.processes(tree)...)
			for _, conn := range a.conns[before:] {
				conn.Close()
			}
			members, roster, a.replicas = members[:before], roster[:before], a.replicas[:before]
			a.places, a.conns, a.stubs = a.places[:before], a.conns[:before], a.stubs[:before]
		})
	}
}

// levelsOf counts the observers of a tree at each distance from the voters.
func (a *audit) levelsOf(tree []int) (counts []int) {
	for level := voters; len(counts) < len(members); {
		var children []int
		for _, i := range level {
			for _, child := range a.status(i).Feeds {
				children = append(children, slices.Index(roster, child.Name))
			}
		}
		if level = without(children, -1); len(level) == 0 {
			break
		}
		counts = append(counts, len(level)-len(without(level, tree...)))
	}
	for len(counts) > 0 && counts[len(counts)-1] == 0 {
		counts = counts[:len(counts)-1]
	}
	return counts
}
