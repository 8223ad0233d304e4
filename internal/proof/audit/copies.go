package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"example.com/rulebook/client"
)

var fetching = regexp.MustCompile(`msg="fetching a snapshot" .*from=(\w+)`)

// copying starts a stopped replica behind slow links, and returns in the middle of its copy, with the source that its log names.
// If it does not copy, any other voter passes for that. The links stay slow until hurry is called.
func (a *audit) copying(copier int, lag time.Duration) (source int, hurry func()) {
	log, enough := a.replicas[copier].Log(), 300_000+a.random.IntN(500_000)
	read, got := len(must(os.ReadFile(log))), 0
	source = (copier + 1) % len(voters)
	for _, i := range voters {
		a.Net.Lag(i, copier, lag)
	}
	a.start(copier)
	if eventually(patience/9, func() bool {
		if line := fetching.FindSubmatch(must(os.ReadFile(log))[read:]); line != nil && place(string(line[1])) < len(voters) {
			source = place(string(line[1]))
			got += a.Net.Carried(source, copier)
		} else {
			for _, i := range voters {
				a.Net.Carried(i, copier)
			}
		}
		return got > enough
	}) {
		a.did("in the middle of a copy", copier)
	}
	a.say("  %s has %d bytes from %s, and says %q", roster[copier], got, roster[source], a.status(copier).Reason)
	return source, func() {
		for _, i := range voters {
			a.Net.Lag(i, copier, 0)
		}
	}
}

// mustCarry kills three other voters, so that no majority is without these.
func (a *audit) mustCarry(while string, replicas ...int) {
	rest := slices.DeleteFunc(a.lineup(), func(i int) bool { return slices.Contains(replicas, i) })[:3]
	a.kill(rest...)
	a.mustServe(while)
	a.start(rest...)
}

// snatch takes away the source of a copy, or the copier, in every way and in a sweep. The copier must get on without that source.
func (a *audit) snatch() {
	var waits []func() error
	for _, harm := range a.random.Perm(7) {
		a.sweeping(&waits)
		copier := a.random.IntN(len(voters) + 2) // or an observer that a voter feeds
		a.startSnapshots(voters...)()
		a.kill(copier)
		a.forget(copier)
		if a.random.IntN(2) == 0 {
			a.wipe(copier)
		}
		source, hurry := a.copying(copier, 40*time.Millisecond)
		undo := func() { a.start(source) }
		switch harm {
		case 0:
			a.kill(source)
		case 1:
			a.terminate(source)
		case 2:
			a.signal("pause", syscall.SIGSTOP, source)
			undo = func() { a.signal("resume", syscall.SIGCONT, source) }
		case 3:
			heal := a.isolate("both", source)
			a.Net.Cut(source, copier)
			undo = func() { heal(); a.Net.Mend(source, copier) }
		case 4: // the source returns at once, with another snapshot or none
			a.kill(source)
			a.forget(source)
			a.start(source)
		case 5:
			a.kill(copier)
			a.copying(copier, 40*time.Millisecond)
			a.kill(copier)
			a.start(copier)
		case 6:
			a.did("break all links")
			a.Net.Break(members...)
		}
		hurry()
		a.mustAnswer("its copy was interrupted", copier)
		undo()
		a.mustRecover("an interrupted copy")
		if harm%3 == 0 {
			a.mustCarry("a copier is needed", copier)
			a.mustRecover("a copier was needed")
		}
	}
	a.mustAllSucceed(waits)
}

// dawdle draws two copies out, one on a slow link and one by a pause, while their sources go on through two rewrites,
// a rollback and new snapshots. What arrives in the end is long out of date.
func (a *audit) dawdle() {
	copiers, hasty := a.lineup()[5:], client.UpgradeOptions{Grace: time.Second}
	wait := a.rewrite()
	a.startSnapshots(voters...)()
	a.kill(copiers...)
	a.wipe(copiers...)
	_, hurry := a.copying(copiers[0], 40*time.Millisecond)
	a.signal("pause", syscall.SIGSTOP, copiers[0])
	hurry()
	_, hurry = a.copying(copiers[1], 150*time.Millisecond)
	a.mustSucceed(wait)
	for _, raise := range []int64{1, 0} {
		a.mustSucceed(a.submit(a.next(raise, "none"), hasty, client.Done))
		a.startSnapshots(others(copiers)...)()
	}
	a.mustRollBack(a.active().Number)
	a.signal("resume", syscall.SIGCONT, copiers[0])
	a.linger(time.Second)
	hurry()
	a.mustAnswer("their copies are out of date", copiers...)
	a.mustCarry("two late copiers are needed", copiers...)
}

// neighbours empties a1 while the two voters nearest to it are poor sources: their snapshots have rotted on disk,
// or they have halted before the active version, or they have fallen behind and hear from nobody else.
func (a *audit) neighbours() {
	copier, near, far := 0, []int{1, 2}, voters[3:]
	empty := func(while string) {
		a.kill(copier)
		a.wipe(copier)
		a.start(copier)
		a.mustAnswer(while, copier)
	}
	for _, i := range far {
		a.Net.Lag(i, copier, 3*time.Millisecond)
		defer a.Net.Mend(i, copier)
	}

	a.startSnapshots(near...)()
	for _, i := range near {
		a.did("damage", i)
		for _, path := range must(filepath.Glob(filepath.Join(a.replicas[i].Data(), "snapshots", "*"))) {
			if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil { // it may just have been replaced
				must(file.WriteAt([]byte("rot"), a.random.Int64N(must(file.Stat()).Size()+1)))
				check(file.Close())
			}
		}
	}
	empty("its neighbours' snapshots are damaged")
	a.kill(near...)
	a.startDoubtful(near...)
	a.mustRecover("damaged snapshots")

	a.kill(near...)
	undo := a.flip("old_host", near...)
	a.start(near...)
	a.mustRecover("a restart as an old host")
	a.upgrade(1)
	a.mustHalt(near...)
	empty("its neighbours have halted")
	a.kill(near...)
	undo()
	a.start(near...)
	a.mustRecover("mending old hosts")

	heal := a.isolate("both", near...)
	between([]int{copier}, near, a.Net.Mend)
	a.kill(copier)
	a.mustSucceed(a.submit(a.next(1, "none"), client.UpgradeOptions{Grace: time.Second}, client.Done))
	a.startSnapshots(far...)()
	empty("its neighbours are stale")
	heal()
}

// void gives four voters empty disks, and restarts the other three or not. Nothing may be answered until the disks are back.
func (a *audit) void() {
	for _, restarts := range []int{4, 7} {
		order := a.random.Perm(len(voters))
		four := order[:4]
		a.kill(order[:restarts]...)
		a.copyDisks(four...)
		a.wipe(four...)
		end := a.silent(members...)
		a.start(voters...)
		time.Sleep(6 * time.Second)
		a.kill(four...)
		end()
		for _, i := range four {
			check(a.replicas[i].ReplaceDisk(a.replicas[i].Dir + ".old"))
		}
		a.start(four...)
		a.mustRecover("four disks were away")
	}
}
