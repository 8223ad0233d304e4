package main

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
)

// A hardship is a fault that begins at once and is undone when it returns. It is given as many voters as may fail, with the leader first.
type hardship func(few []int)

// mostThatMayFail returns the leader, and as many others as leave a majority.
func (a *audit) mostThatMayFail() []int { return a.lineup()[:len(voters)/2] }

// hardships need the disks that copyDisks keeps.
func (a *audit) hardships() []hardship {
	restart := func(meanwhile func(few ...int)) hardship {
		return func(few []int) {
			a.kill(few...)
			meanwhile(few...)
			a.startSnapshots(others(few)[:2]...)()
			a.start(few...)
		}
	}
	return []hardship{
		restart(func(...int) { a.linger(2 * time.Second) }),
		restart(a.wipe),
		restart(a.putBack),
		func(few []int) {
			a.freeze(few...)
			time.Sleep(2 * time.Second)
			a.linger(2 * time.Second)
			a.signal("resume", syscall.SIGCONT, few...)
		},
		func(few []int) {
			defer a.isolate("both", few...)()
			time.Sleep(2 * time.Second)
			a.linger(2 * time.Second)
		},
		func([]int) {
			a.blackedOut.Store(true)
			a.kill(voters...)
			a.linger(2 * time.Second)
			a.start(voters...)
		},
	}
}

// everyHardship adds full disks to those. Nobody restarts a replica once its disk has room, so it must return by itself.
func (a *audit) everyHardship() []hardship {
	return append(a.hardships(), a.fillSome, a.fillAll, a.crowdOut)
}

// deal returns hardships in random order.
func (a *audit) deal(list []hardship) []hardship {
	a.random.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

// fillSome restarts replicas on disks that are suddenly full. They must answer nothing until there is room.
func (a *audit) fillSome(few []int) {
	defer a.flip("full_disk", few...)()
	a.linger(time.Second)
	a.kill(few...)
	defer a.silent(few...)()
	a.start(few...)
	time.Sleep(2 * time.Second)
	a.linger(2 * time.Second)
}

// fillAll does that to every voter.
func (a *audit) fillAll([]int) {
	a.blackedOut.Store(true)
	a.fillSome(voters)
}

// crowdOut has another file grow on every voter's volume until that is full, and restarts a minority so.
func (a *audit) crowdOut(few []int) {
	const volume, ample, step = 1 << 30, 120 << 20, 4 << 20
	defer a.set("small_disk", "1048576", voters...)()
	other := func(i int) string { return filepath.Join(a.replicas[i].Data(), "other") }
	for _, i := range voters {
		check(os.WriteFile(other(i), nil, 0o600))
		defer a.settle(i)
		defer os.Remove(other(i))
	}
	for taken := int64(volume - ample); taken <= volume; taken += step {
		for _, i := range voters {
			check(os.Truncate(other(i), taken)) // which takes no real room
		}
		a.linger(600 * time.Millisecond)
	}
	for _, i := range few {
		a.settle(i)
	}
	a.kill(few...)
	a.start(few...)
	a.linger(3 * time.Second)
}

// unready waits until every voter's status satisfies ready, and returns those whose never does.
func (a *audit) unready(ready func(status.Status) bool) (waiting []int) {
	waiting = slices.Clone(voters)
	eventually(patience, func() bool {
		waiting = slices.DeleteFunc(waiting, func(i int) bool { return ready(a.account(i)) })
		return len(waiting) == 0
	})
	return waiting
}

// suffer deals one hardship, after which every voter must serve.
func (a *audit) suffer(fault hardship) {
	fault(a.mostThatMayFail())
	a.mustReturn()
}

func (a *audit) mustReturn() {
	if waiting := a.unready(func(s status.Status) bool { return s.State == status.Serving }); len(waiting) > 0 {
		a.fail("recovery", "%v do not serve: %+v", names(waiting), a.status(waiting[0]))
	}
}

// nthRewrite begins a rewrite, unless one is under way. Only every third is slow, since each check of an archive replays them all.
func (a *audit) nthRewrite(waits *[]func() error) {
	if a.outlook().Migration == nil {
		flaw := []string{"none", "slow", "none"}[len(*waits)%3]
		*waits = append(*waits, a.submit(a.next(1, flaw), client.UpgradeOptions{}, client.Active))
	}
}

// ordeal has every hardship fall on a rewrite, while calls come by every way in, an archive is kept and exports are taken.
func (a *audit) ordeal() {
	defer a.useEveryWay(a.Binary)()
	var waits []func() error
	s := a.startArchive()
	for _, fault := range a.deal(a.everyHardship()) {
		a.nthRewrite(&waits)
		a.suffer(fault)
		if answered := a.highest.Load(); a.export("--timeout", "1m").Index < answered {
			a.fail("export", "it lacks index %d, which had been answered", answered)
		}
	}
	a.mustAllSucceed(waits)
	a.checkArchive(s)
	a.retireArchive(s)
}
