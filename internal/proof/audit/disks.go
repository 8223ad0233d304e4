package main

import (
	"context"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/rig"
)

func (a *audit) copyDisks(replicas ...int) {
	for _, i := range replicas {
		copyDisk(a.replicas[i], ".old")
	}
}

// copyDisk copies a replica's disk to a folder beside its own. The replica stays frozen for long enough that the others notice.
func copyDisk(r *rig.Process, suffix string) {
	r.Signal(syscall.SIGSTOP)
	time.Sleep(200 * time.Millisecond)
	check(r.CopyDisk(r.Dir + suffix))
}

// forget gives each stopped replica an old disk or an empty one.
func (a *audit) forget(replicas ...int) {
	for _, i := range replicas {
		if a.random.IntN(3) == 0 {
			a.wipe(i)
		} else {
			a.putBack(i)
		}
	}
}

// putBack gives stopped replicas the disks that copyDisks kept.
func (a *audit) putBack(replicas ...int) {
	for _, i := range replicas {
		a.did("old disk", i)
		check(a.replicas[i].ReplaceDisk(a.replicas[i].Dir + ".old"))
		a.settle(i)
	}
}

// amnesia leaves the latest writes with one replica only, and gives the other six every chance to go on without it.
func (a *audit) amnesia() {
	order := a.lineup()
	a.random.Shuffle(4, func(i, j int) { order[i], order[j] = order[j], order[i] })
	witness, forgetful, ignorant := order[0], order[1:4], order[4:]
	a.copyDisks(forgetful...)
	a.mustRecover("copying disks")
	heal := a.isolate("both", ignorant...)
	a.mustServe("three are isolated")
	a.linger(2 * time.Second)
	a.kill(forgetful...)
	a.forget(forgetful...)
	restarts := a.random.IntN(3) // nobody else, the witness, or everybody
	a.kill([][]int{nil, {witness}, voters}[restarts]...)
	heal()
	if restarts == 0 {
		heal = a.isolate("both", witness)
	} else {
		heal = func() { a.start(witness) }
	}
	a.Net.Break(members...)
	end := a.silent(members...)
	a.start(others([]int{witness})...)
	time.Sleep(6 * time.Second)
	end()
	heal()
}

// rewind brings three back on old or empty disks, and then forces elections.
func (a *audit) rewind() {
	three := a.lineup()[a.random.IntN(2):][:3]
	a.kill(three...)
	a.forget(three...)
	a.mustServe("three are dead")
	a.start(three...)
	for range 2 {
		a.linger(time.Second)
		heal := a.isolate("both", a.lineup()[0])
		a.linger(2 * time.Second)
		heal()
	}
}

// relay replaces every disk in turn, each three as soon as the last three say that they serve.
func (a *audit) relay() {
	order := a.lineup()
	for _, three := range [][]int{order[:3], order[3:6], {order[6], order[0], order[3]}} {
		a.kill(three...)
		a.forget(three...)
		a.start(three...)
		eventually(patience, func() bool {
			return !slices.ContainsFunc(three, func(i int) bool { return a.status(i).State != "serving" })
		})
	}
}

// ghosts delivers the last words of three replicas after they have lost their disks, and then kills the leader that heard them.
func (a *audit) ghosts() {
	order := a.lineup()
	leader, forgetful := order[0], order[1:4]
	healIgnorant := a.isolate("both", order[4:]...)
	a.mustServe("three are isolated")
	healForgetful := a.isolate("mute", forgetful...)
	a.linger(200 * time.Millisecond)
	a.kill(forgetful...)
	a.forget(forgetful...)
	a.start(forgetful...)
	a.linger(300 * time.Millisecond)
	healForgetful()
	a.linger(2 * time.Second)
	a.kill(leader)
	end := a.silent(members...)
	healIgnorant()
	time.Sleep(5 * time.Second)
	end()
	a.start(leader)
}

// damage spoils files.
func (a *audit) damage() {
	three := a.lineup()[a.random.IntN(2):][:3]
	a.kill(three...)
	for _, i := range three {
		a.did("damage", i)
		a.say("  %s", must(a.replicas[i].Damage(a.random)))
	}
	a.startDoubtful(three...)
}

// startDoubtful starts replicas that may refuse their disks. One that does is given an empty one, as an operator would.
func (a *audit) startDoubtful(replicas ...int) {
	a.excuse(exits, replicas...)
	a.start(replicas...)
	a.mustServe("a minority has bad disks")
	for _, i := range replicas {
		if eventually(patience, func() bool { return !a.replicas[i].Running() || a.answers(i) }) && !a.replicas[i].Running() {
			a.did("refused its disk", i)
			a.wipe(i)
			a.start(i)
		}
	}
}

// sickDisk makes disks fail. A replica may halt, and is then restarted on the disk that it had.
func (a *audit) sickDisk() {
	for _, fault := range []string{"fail_sync", "full_disk"} {
		sick := a.minority()
		undo := a.flip(fault, sick...)
		a.linger(2 * time.Second)
		a.mustServe("a minority has " + fault)
		undo()
		a.restartHalted(sick...)
		a.mustRecover(fault)
	}
	// With four disks that cannot sync, nothing can be saved.
	four := a.lineup()[a.random.IntN(4):][:4]
	undo := a.flip("fail_sync", four...)
	time.Sleep(time.Second)
	end := a.silent(members...)
	time.Sleep(2 * time.Second)
	end()
	a.kill(voters...)
	undo()
	a.start(voters...)
}

// startSnapshots has the replicas each write a snapshot.
func (a *audit) startSnapshots(replicas ...int) (wait func()) {
	var running sync.WaitGroup
	a.did("snapshot", replicas...)
	for _, i := range replicas {
		running.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
			defer cancel()
			_ = a.operator.Backup(ctx, roster[i], io.Discard) // a fault may well interrupt it
		})
	}
	return running.Wait
}

// snapshot kills replicas as they write snapshots, and then a copier and its likely sources.
func (a *audit) snapshot() {
	wait := a.startSnapshots(voters...)
	a.linger(150 * time.Millisecond)
	a.kill(voters...)
	a.start(voters...)
	wait()
	a.mustRecover("a crash during snapshots")

	a.kill(0)
	a.wipe(0)
	a.start(0)
	a.linger(time.Second)
	victims := [][]int{{0}, {1, 2}, {0, 1, 2}}[a.random.IntN(3)]
	a.kill(victims...)
	a.linger(time.Second)
	a.start(victims...)
}

func (a *audit) backupMigration() {
	wait := a.submit(a.next(1, "none"), client.UpgradeOptions{}, client.Active)
	a.takeBackup(a.someDoor()...)
	a.mustSucceed(wait)
}

// spoil has replicas miscompute or rot. It returns once they have, and alarmed says whether one has owned up since.
func (a *audit) spoil(fault string, replicas ...int) (alarmed func(replica int) bool) {
	from := a.now()
	before := map[int][]string{}
	for _, i := range replicas {
		before[i] = a.status(i).Alarms
	}
	a.excuse(forks, replicas...)
	a.excuse(disputes, members...)
	a.flip(fault, replicas...)
	for _, i := range replicas {
		eventually(patience, func() bool { _, err := os.Stat(a.replicas[i].Switch(fault)); return err != nil })
	}
	return func(i int) bool {
		fork := func(alarm string) bool {
			return (strings.Contains(alarm, "differed") || strings.Contains(alarm, "memory was damaged")) && !slices.Contains(before[i], alarm)
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		for _, s := range slices.Backward(a.history.Statuses) {
			if s.At < from {
				break
			}
			if s.Name == roster[i] && slices.ContainsFunc(s.Alarms, fork) {
				return true
			}
		}
		return false
	}
}

// mustAlarm requires an alarm before the replica has passed the next comparison. It allows a second for polling.
func (a *audit) mustAlarm(alarmed func(int) bool, replicas ...int) {
	a.mustServe("some replicas are spoiled")
	limit := (a.highest.Load()/10_000 + 1) * 10_000
	for _, i := range replicas {
		eventually(patience, func() bool { return alarmed(i) || a.status(i).Index > limit })
		if !eventually(time.Second, func() bool { return alarmed(i) }) {
			a.fail("alarm", "none by index %d: %+v", a.highest.Load(), a.status(i))
		}
	}
}

// replaceHalted wipes those that have not repaired themselves.
func (a *audit) replaceHalted(replicas ...int) {
	for _, i := range replicas {
		if !eventually(patience/3, func() bool { return a.answers(i) }) && a.status(i).State == "halted" {
			a.did("stayed halted", i)
			a.kill(i)
			a.wipe(i)
			a.start(i)
		}
	}
}

func (a *audit) diverge() {
	wrong := a.minority()
	alarmed := a.spoil("diverge", wrong...)
	wait := a.startSnapshots(wrong...)
	a.mustAlarm(alarmed, wrong...)
	wait()
	a.replaceHalted(wrong...)
}

// bareQuorum has one of only four replicas miscompute, so that nobody can tell who is right until the others return.
func (a *audit) bareQuorum() {
	order := a.lineup()
	heal := a.isolate("both", order[4:]...)
	a.mustServe("three are isolated")
	wrong := order[a.random.IntN(4)]
	alarmed := a.spoil("diverge", wrong)
	time.Sleep(3 * time.Second)
	heal()
	a.mustAlarm(alarmed, wrong)
	a.replaceHalted(wrong)
}

// rot damages a record in memory at a site, and lets an empty replica copy from there.
func (a *audit) rot() {
	alarmed := a.spoil("flip_bit", 1, 2)
	a.startSnapshots(1, 2)()
	a.mustAlarm(alarmed, 1, 2)
	a.kill(0)
	a.wipe(0)
	a.start(0)
	a.replaceHalted(1, 2)
}

// mixUp gives two voters one another's disks, and a third an observer's. Each must refuse its disk, or come to no harm by it.
func (a *audit) mixUp() {
	order, door := a.lineup(), a.feeders()[0]
	three := order[a.random.IntN(2):][:3]
	a.copyDisks(door)
	a.kill(three...)
	a.copyDisks(three[:2]...)
	a.did("another's disk", three...)
	for n, from := range []int{three[1], three[0], door} {
		check(a.replicas[three[n]].ReplaceDisk(a.replicas[from].Dir + ".old"))
	}
	a.startDoubtful(three...)
}

// cramped fills the disks of replicas as they write and copy snapshots in a sweep, and kills them so. Then they are needed for a majority.
func (a *audit) cramped() {
	wait, order := a.rewrite(), a.lineup()
	a.kill(order[6])
	a.wipe(order[6])
	a.start(order[6])
	snapshots := a.startSnapshots(order[4:6]...)
	a.excuse(exits, order[4:]...) // one may be starting
	a.linger(400 * time.Millisecond)
	undo := a.flip("full_disk", order[4:]...)
	a.linger(2 * time.Second)
	a.kill(order[4:]...)
	undo()
	a.start(order[4:]...)
	snapshots()
	a.mustRecover("full disks in a sweep")
	a.kill(order[:3]...)
	a.mustServe("three of the four replicas had full disks")
	a.start(order[:3]...)
	a.mustSucceed(wait)
}
