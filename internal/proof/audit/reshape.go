package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/api"
	membership "example.com/rulebook/api/voters"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/mesh"
)

// seat makes room for a member under a new name, and returns its place in the roster.
func (a *audit) seat(name string) (int, mesh.Seat) {
	s := must(a.Seat(filepath.Join(*dir, "cluster", name)))
	roster, a.replicas = append(roster, name), append(a.replicas, s.Process)
	return len(roster) - 1, s
}

// reshape replaces the binaries, raises the level, and changes the voters some number of times, all under faults and beside two archivers.
func (a *audit) reshape(times int) {
	a.say("episode levels")
	a.levels()
	shelf := a.startArchive()
	check(os.Symlink(shelf.credentials, filepath.Join(a.home, "archiver"))) // so that a rotation renews them
	harms := map[string]func(change){"reshape": a.harmChange, "haunt": a.haunt, "apprentice": a.apprentice, "decay": a.decay, "interregnum": a.interregnum}
	plan := slices.Repeat([]string{"reshape", "reshape", "haunt"}, times)[:times]
	for _, name := range append(plan, slices.Repeat([]string{"apprentice", "decay", "interregnum"}, 3)...) {
		a.makeRoomForARemoval(shelf)
		c := a.planChange()
		a.copyDisks(voters...)
		a.say("episode %s: %v, of %v", name, c.args[1:3], names(voters))
		harms[name](c)
		a.mustHaveChanged(c)
		a.checkLogs()
		if a.broke("voters") || a.broke("recovery") {
			break // since we can no longer tell who votes
		}
	}
	a.checkArchive(shelf)
	a.regroup(func() { members = slices.Concat(voters, observers) })
	a.say("episode detour")
	a.detour()
	for _, name := range []string{"quarrel", "gamble"} {
		a.mustRecover("the last episode")
		a.say("episode %s, of %v", name, names(voters))
		map[string]func(){"quarrel": a.quarrel, "gamble": a.gamble}[name]()
	}
	a.mustRecover("overrides after changes of voters")
}

// regroup stops all that reads the roster, while that is edited.
func (a *audit) regroup(edit func()) {
	a.stopLoad()
	a.stopPoll()
	edit()
	a.stopPoll, a.stopLoad = a.poll(), a.startLoad()
}

// reach connects the callers to the next place in the roster.
func (k *callers) reach(place client.Replica) {
	conn := dial(place.Address, tlsConfig(k.home+"/caller", k.home+"/caller"))
	k.places, k.conns, k.stubs = append(k.places, place), append(k.conns, conn), append(k.stubs, api.NewRulebookClient(conn))
}

// makeRoomForARemoval rotates the credentials after every third removal. Until then, the next must be refused.
func (a *audit) makeRoomForARemoval(shelf *shelf) {
	if a.removals < 3 {
		return
	}
	a.removals = 0
	removal := membership.Change{Step: membership.Remove, Member: membership.Member{Name: roster[voters[0]]}, Force: true}
	if _, err := a.operator.ChangeVoters(context.Background(), removal); err == nil || !strings.Contains(err.Error(), "rulebook rotate") {
		a.fail("voters", "a fourth removal under one authority got: %v", err)
	}
	a.did("rotate")
	check(a.cli(nil, "voters", "--dir", a.home))
	a.regroup(func() {
		members = slices.Concat(voters, observers)
		for _, step := range []string{"trust", "switch", "retire"} {
			must(a.Run("rotate", step, "--dir", a.home))
		}
		a.terminate(members...)
		for _, archiver := range shelf.archivers {
			a.bounce("archive", archiver)
		}
		a.start(members...)
		a.reconnect()
	})
	a.mustRecover("a rotation")
}

// reconnect has the callers read their credentials again. Their file lacks the removed voters, which keep their places in the roster.
func (a *audit) reconnect() {
	former := a.callers
	former.close()
	a.callers = connect(a.home)
	for _, conn := range a.conns {
		conn.Close()
	}
	a.deadline, a.places, a.conns, a.stubs = former.deadline, nil, nil, nil
	for _, place := range former.places {
		a.reach(place)
	}
}

// change is one run of `rulebook voters`. Each of in and out has one replica or none.
type change struct {
	args    []string
	in, out []int
	fewest  int // voters, at any moment of it
}

// planChange chooses to add, remove or move a voter, so that there are from three to nine.
func (a *audit) planChange() (c change) {
	verb := []string{"add", "remove", "remove", "move", "move"}[a.random.IntN(5)]
	if len(voters) == 3 && verb == "remove" {
		verb = "add"
	} else if len(voters) == 9 && verb == "add" {
		verb = "remove"
	}
	c.args, c.fewest = []string{"voters", verb}, len(voters)
	if verb != "add" {
		c.out, c.fewest = a.lineup()[a.random.IntN(2):][:1], len(voters)-1
		c.args = append(c.args, roster[c.out[0]])
	}
	a.regroup(func() {
		if verb != "remove" {
			i, s := a.seat(fmt.Sprint("abc"[a.random.IntN(3):][:1], len(roster)))
			a.reach(client.Replica{Address: s.Address})
			c.in, c.args = []int{i}, append(c.args, s.Place)
		}
		members = slices.Concat(voters, c.in, observers)
	})
	a.install(a.Binary, c.in...)
	c.args = append(c.args, "--yes", "--force", "--rotate-later", "--dir", a.home, "--credentials", a.home+"/operator")
	return c
}

// undertake runs the command again and again until it succeeds, and interrupts the first run. It returns once any newcomer has started.
func (a *audit) undertake(c change) (wait func()) {
	done, first := make(chan error, 1), time.Duration(a.random.IntN(4000))*time.Millisecond
	a.did(c.args[1], slices.Concat(c.out, c.in)...)
	go func() {
		var err error
		for limit, until := first, time.Now().Add(3*patience); time.Now().Before(until); limit = patience / 2 {
			ctx, cancel := context.WithTimeout(context.Background(), limit)
			_, err = a.Workshop.Run(ctx, c.args...)
			if cancel(); err == nil {
				break
			}
			a.say("  again, after %.400q", err)
			time.Sleep(time.Second)
		}
		done <- err
	}()
	for _, i := range c.in {
		a.awaitFolder(i)
		a.start(i)
	}
	return func() {
		if err := <-done; err != nil {
			a.fail("voters", "%v does not end: %v", c.args[:3], err)
			a.showStatus()
		}
	}
}

// awaitFolder waits for a newcomer's folder. If none comes, it clears what is there, so that the run can go on.
func (a *audit) awaitFolder(replica int) {
	folder := a.replicas[replica].Dir
	written := func() bool { return len(must(filepath.Glob(folder+"/[^.]*.*"))) >= 4 }
	if !eventually(patience, written) {
		a.fail("voters", "%s is never written", folder)
		check(os.RemoveAll(folder))
		eventually(patience, written)
	}
	time.Sleep(100 * time.Millisecond)
}

// apprentice leaves a newcomer a learner. With half of the voters it must answer nothing, and the cluster must get over a power cut without it.
func (a *audit) apprentice(c change) {
	a.excuse(exits, c.out...)
	for _, i := range c.in {
		ctx, cancel := context.WithCancel(context.Background())
		go func() { a.awaitFolder(i); cancel() }()
		_, _ = a.Workshop.Run(ctx, c.args...) // it waits for the learner, until it is interrupted
		a.start(i)
		if !eventually(patience/2, func() bool { return a.status(i).State == "serving" }) {
			a.fail("door", "a learner has not caught up: %+v", a.status(i))
		}
		side := append(a.lineup()[:len(voters)/2], i)
		heal := a.isolate("both", side...)
		time.Sleep(4 * time.Second)
		heal()
		a.kill(slices.Concat(voters, c.in)...)
		a.start(voters...)
		a.mustServe("only a learner is missing after a power cut")
	}
	a.undertake(c)()
}

// decay damages as many disks as may be, in a change and a power cut. One that its replica refuses is emptied, as an operator would.
func (a *audit) decay(c change) {
	harmed := a.shuffled(without(voters, c.out...))[:(c.fewest-1)/2]
	a.excuse(exits, harmed...)
	all := slices.Concat(voters, c.in)
	wait := a.slowly(c)
	[]func(...int){a.slay, a.kill}[a.random.IntN(2)](all...)
	for _, i := range harmed {
		a.did("damage", i)
		a.say("  %s", must(a.replicas[i].Damage(a.random)))
	}
	between(all, all, a.Net.Mend)
	a.start(all...)
	eventually(patience, func() bool {
		for _, i := range harmed {
			if !a.replicas[i].Running() {
				a.did("refused its disk", i)
				a.wipe(i)
				a.start(i)
			}
		}
		return !slices.ContainsFunc(harmed, func(i int) bool { return !a.answers(i) })
	})
	wait()
}

// interregnum cuts the power in a change, and vouches for the true disks of all but one voter. Nothing may be lost, and the change must end.
func (a *audit) interregnum(c change) {
	if c.fewest < 3 {
		a.haunt(c)
		return
	}
	all, missing := slices.Concat(voters, c.in), a.shuffled(without(voters, c.out...))[0]
	wait := a.slowly(c)
	a.kill(all...)
	between(all, all, a.Net.Mend)
	a.start(without(all, missing)...)
	time.Sleep(3 * time.Second)
	a.did("vouch")
	a.override()
	var err error
	if !eventually(patience/2, func() bool {
		err = a.cli(nil, "vouch", "--yes", "--accept-loss", "--force", "--timeout", "10s") // a power cut may have left a disk in doubt
		return err == nil || slices.ContainsFunc(without(all, missing), a.answers)
	}) {
		a.fail("vouch", "in a change of voters: %v", err)
	}
	a.mustServe("all voters but one are vouched for")
	a.start(missing)
	wait()
	a.endOverride()
}

// slowly undertakes a change over slow links, so that it takes a while, and returns soon after a voter has begun to come or go.
func (a *audit) slowly(c change) (wait func()) {
	all, lag := slices.Concat(voters, c.in), time.Duration(a.random.IntN(40))*time.Millisecond
	between(all, all, func(from, to int) { a.Net.Lag(from, to, lag) })
	a.excuse(exits, c.out...) // it refuses to start, once it knows
	wait, watcher := a.undertake(c), a.lineup()[0]
	changes := a.account(watcher).Voters.Changes + uint64(len(c.in)*len(c.out)*2*a.random.IntN(2)) // a move has two steps
	for until := time.Now().Add(20 * time.Second); time.Now().Before(until); time.Sleep(5 * time.Millisecond) {
		list := a.account(watcher).Voters
		if m, number := list.Unsettled(); number != 0 && list.Changes >= changes || list.Changes > changes+1 || len(list.Members) == 0 {
			a.say("  %s is %s", m.Name, m.Stage)
			break
		}
	}
	a.linger(4*lag + time.Millisecond)
	return wait
}

// harmChange deals faults from the moment at which a change is under way, at times in a rewrite.
func (a *audit) harmChange(c change) {
	var waits []func() error
	if a.random.IntN(2) == 0 {
		a.sweeping(&waits)
	}
	wait := a.slowly(c)
	a.rage(slices.Concat(voters, c.in), a.shuffled(voters)[:(c.fewest-1)/2], 1+a.random.IntN(6))
	wait()
	a.mustAllSucceed(waits)
}

// haunt makes a change while some voters are cut off. Then they meet the removed voter and others on disks from before it,
// which may make a majority of the voters that all of them remember. They must answer nothing.
func (a *audit) haunt(c change) {
	order := a.shuffled(without(voters, c.out...))
	ignorant := order[:(c.fewest-1)/2]
	ghosts := slices.Concat(c.out, order[len(ignorant):])[:c.fewest/2]
	side, rest := slices.Concat(ignorant, ghosts), without(slices.Concat(voters, c.in, observers), slices.Concat(ignorant, ghosts)...)
	between(ignorant, without(members, ignorant...), a.Net.Cut)
	a.did("isolate", ignorant...)
	end := a.silent(ignorant...)
	a.excuse(exits, c.out...)
	a.undertake(c)()
	a.mustServe("the voters have changed without a minority")
	a.linger(2 * time.Second)
	[]func(...int){a.slay, a.kill}[a.random.IntN(2)](side[a.random.IntN(2)*len(ignorant):]...)
	a.did("old disk", ghosts...)
	for _, i := range ghosts {
		check(a.replicas[i].ReplaceDisk(a.replicas[i].Dir + ".old"))
	}
	between(side, rest, a.Net.Cut)
	a.Net.Break(members...)
	between(side, side, a.Net.Mend)
	endGhosts := a.silent(ghosts...)
	a.start(side...)
	time.Sleep(8 * time.Second)
	end()
	endGhosts()
	between(side, rest, a.Net.Mend)
}

// mustHaveChanged requires every member to list exactly the new voters, the removed one to stop for good, and the first clients still to be served.
func (a *audit) mustHaveChanged(c change) {
	voters = without(slices.Concat(voters, c.in), c.out...)
	a.removals += len(c.out)
	a.mustRecover("a change of voters")
	want := slices.Sorted(slices.Values(names(voters)))
	for _, i := range slices.Concat(voters, observers) {
		var got []string
		if !eventually(patience/2, func() bool {
			got = nil
			for _, m := range a.account(i).Voters.Members {
				if m.Stage != membership.Removed {
					got = append(got, m.Name+string(m.Stage))
				}
			}
			return slices.Equal(slices.Sorted(slices.Values(got)), want)
		}) {
			a.fail("voters", "%s lists %v, and should list %v", roster[i], got, want)
		}
	}
	for _, i := range c.out {
		end := a.silent(i)
		a.mustRetire(i)
		end()
		a.kill(i)
		a.wipe(i)
	}
	for _, through := range a.clients {
		if got := a.await(through, a.probe("topup", 1)); got.Answer == nil {
			a.fail("client", "it has not followed the voters: %+v", got)
		}
	}
}

// mustRetire requires a removed voter to stop and say why, twice.
func (a *audit) mustRetire(replica int) {
	for range 2 {
		if a.start(replica); a.replicas[replica].Gone(patience / 2) {
			continue
		}
		a.fail("voters", "it was removed, and runs on: %+v", a.account(replica))
		return
	}
	if text := must(os.ReadFile(a.replicas[replica].Log())); !strings.Contains(string(text), "was removed from the cluster") {
		a.fail("voters", "%s never says that it was removed", roster[replica])
	}
}
