package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/mesh"
	"example.com/rulebook/internal/proof/rig"
)

// echo runs an upgrade twice, as after a lost terminal. A rollback, and then a failed probation, must still bring back the rules from before it.
func (a *audit) echo() {
	a.upgrade(0)
	for _, flaw := range []string{"none", "faulty"} {
		before, m := a.active(), a.next(0, flaw)
		m.again = &module{Settings: m.Settings, code: m.code}
		options := client.UpgradeOptions{Probation: &client.Terms{Window: 1_000_000, Allowed: 1000}}
		a.mustSucceed(a.submit(m, options, client.Done))
		_ = a.submit(m.again, options, client.Done)() // it may be refused, or count as done
		last := max(m.progress.Version, m.again.progress.Version)
		if flaw == "none" {
			a.mustRollBack(last)
		}
		if a.mustFollow("rollback", last); a.active().Module != before.Module {
			a.fail("rollback", "after a repeated upgrade, %+v came back in place of %+v", a.active(), before)
			a.upgrade(0)
		}
	}
}

// haste cuts the power, and vouches for four voters while three are missing. No disk can prove that it has lost nothing, so that needs the operator's consent.
func (a *audit) haste() {
	order := a.lineup()
	a.kill(voters...)
	a.start(order[:4]...)
	for _, i := range order[:4] {
		eventually(patience, func() bool { return strings.Contains(a.status(i).Reason, "vouch") })
	}
	a.did("vouch", order[:4]...)
	if a.cli(nil, "vouch", "--yes", "--timeout", "10s") == nil || a.operator.Vouch(context.Background(), roster[order[0]]) == nil {
		a.fail("vouch", "it went ahead without --accept-loss, while three voters were missing")
	}
	a.start(voters...)
}

// linchpin loses site A, and cuts one link among the other four. Every answer needs all four, so none may be restarted.
func (a *audit) linchpin() {
	four := a.shuffled([]int{3, 4, 5, 6})
	a.kill(0, 1, 2)
	between(four[:1], four[1:2], a.Net.Cut)
	a.did("cut a link", four[:2]...)
	time.Sleep(5 * time.Second)
	a.mustServe("two of four voters reach all the others")
	for _, i := range four {
		if a.cli(nil, "status", "--may-restart", roster[i]) == nil {
			a.fail("margin", "--may-restart approves %s, one of the last four", roster[i])
		}
	}
	between(four[:1], four[1:2], a.Net.Mend)
	a.start(0, 1, 2)
}

// briefly runs a command that should be refused, and reports whether it was, and did not have to be ended.
func (a *audit) briefly(args ...string) (refused bool) {
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	_, err := a.Workshop.Run(ctx, args...)
	a.say("  %.300v", err)
	return err != nil && ctx.Err() == nil
}

// folders names the wrong ones: an archive as a voter's disk, an empty mount point as that archive, and another cluster's for a new voter.
// None of that may change anything.
func (a *audit) folders() {
	s, victim := a.startArchive(), a.lineup()[1]
	rig.Crash(s.archivers...)
	files := func() string { return fmt.Sprint(must(filepath.Glob(s.folder + "/*/*"))) }
	before := files()
	check(os.Rename(s.folder, s.folder+".unmounted"))
	check(os.Mkdir(s.folder, 0o755))
	a.did("unmount an archive")
	a.briefly("archive", "--to", s.folder, "--credentials", a.home+"/operator") // it may also wait for the mount
	if made := must(filepath.Glob(s.folder + "/*")); len(made) > 0 {
		a.fail("slip", "an archiver began again on an empty mount point: %v", made)
	}
	check(os.RemoveAll(s.folder))
	check(os.Rename(s.folder+".unmounted", s.folder))

	a.terminate(victim)
	a.did("serve from an archive", victim)
	if !a.briefly("serve", "--dir", a.replicas[victim].Dir, "--data", s.folder) || files() != before {
		a.fail("slip", "a voter took an archive for its disk, and %s became %s", before, files())
	}
	a.start(victim)
	a.mustRecover("a start on the wrong folder")

	foreign, ports, changes := must(os.MkdirTemp(*dir, "foreign-")), must(a.Ports(2)), a.account(victim).Voters.Changes
	must(a.Make(foreign, mesh.Size, "init", "--rules", *dir+"/rules.wasm"))
	a.did("add a voter from another cluster's folder")
	place := fmt.Sprintf("b9@B=127.0.0.1:%d:%d", ports[0], ports[1])
	if !a.briefly("voters", "add", place, "--yes", "--force", "--dir", foreign, "--credentials", a.home+"/operator") || a.account(victim).Voters.Changes != changes {
		a.fail("slip", "a voter was admitted with another cluster's folder: %+v", a.account(victim).Voters)
	}
}
