package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"example.com/rulebook/internal/proof/audit/history"
	"example.com/rulebook/internal/proof/rig"
)

// backup is what `rulebook backup --json` prints.
type backup struct {
	File               string
	Index, Unconverted uint64
	Version            uint32
}

func (a *audit) takeBackup(flags ...string) {
	answered := a.highest.Load()
	out, err := a.Run(append([]string{"backup", filepath.Join(*dir, fmt.Sprint(answered, ".backup")),
		"--json", "--timeout", "1m", "--credentials", a.home + "/operator"}, flags...)...)
	if err != nil {
		a.fail("backup", "%v", err)
		return
	}
	check(json.Unmarshal(out, &a.backup))
	a.say("  backup %+v", a.backup)
	if a.backup.Index < answered {
		a.fail("backup", "%+v lacks index %d, which had been answered", a.backup, answered)
	}
}

// restore makes a new cluster from the last backup, on the same ports.
// It must continue the history from the backup's index, and the old members must not join it.
func (a *audit) restore() {
	a.say("restoring %+v", a.backup)
	a.kill(members...)
	whole, old, deadline := a.history, a.replicas, a.deadline
	defer func() { a.history = whole }()
	versions := slices.DeleteFunc(slices.Clone(whole.Versions), func(v history.Version) bool { return v.First > a.backup.Index+1 })
	if versions[len(versions)-1].Number != a.backup.Version {
		a.fail("backup", "%+v should name version %+v", a.backup, versions[len(versions)-1])
	}
	// The commands that are kept may first show an override's name long after it. The whole history has judged those attempts.
	overrides := slices.Clone(whole.Overrides)
	for i := range overrides {
		overrides[i].To = a.now()
	}
	a.history = history.History{Began: whole.Began, Versions: versions, Overrides: append(overrides, history.Span{From: a.now(), To: a.now() + 2*patience}), Partial: true}
	for _, c := range whole.Commands {
		if answer := c.Answer(); keyed(c) && answer != nil && answer.Index <= a.backup.Index {
			kept := *c
			a.history.Commands = append(a.history.Commands, &kept)
		}
	}

	home := filepath.Join(*dir, "restored")
	a.replicas = must(a.Make(home, len(members), "restore", a.backup.File))
	former := a.callers
	a.callers = connect(home)
	a.deadline = deadline
	a.start(members...)
	a.mustRecover("a restore")
	if name := a.status(0).History; slices.ContainsFunc(whole.Statuses, func(s history.Status) bool { return s.History == name }) {
		a.fail("history", "a restore kept the name %q", name)
	}
	a.resendOld(a.history.Commands)

	a.kill(0, 1, 2)
	for i, r := range old[:2] {
		a.Net.SetDead(i, false)
		check(r.Start(2))
	}
	check(a.replicas[2].ReplaceDisk(old[2].Data()))
	a.start(2)
	a.did("old members", 0, 1, 2)
	a.excuse(exits, 2)
	end := a.silent(0, 1, 2)
	a.readAll(accountKeys()[:200])
	for until := time.Now().Add(5 * time.Second); time.Now().Before(until); time.Sleep(200 * time.Millisecond) {
		if s := former.status(0); s.State == "serving" || a.answers(2) {
			a.fail("restore", "an old member or an old disk serves: %+v", s)
		}
	}
	end()
	check(rig.PowerCut(old[:2]...))
	a.kill(2)
	a.wipe(2)
	a.start(0, 1, 2)
	a.mustRecover("the old members left")
	a.readAll(accountKeys())
	a.checkHistory("restored ", &a.history)
}
