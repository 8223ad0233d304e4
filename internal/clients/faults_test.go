//go:build tools

package clients_test

import (
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/rulebook/internal/proof/rig"
)

// TestEveryPaymentArrivesOnce has all three clients pay and read the feed at once, over TLS, through one fault after another.
// A call that ends in anything but an answer fails its driver.
func TestEveryPaymentArrivesOnce(t *testing.T) {
	t.Parallel()
	for _, c := range toolchains {
		go drivers[c.name]() // They take seconds to build.
	}
	cluster := startCluster(t, "a", "b", "c")
	var all []*driver
	var links []*lossyLinks
	for _, c := range toolchains {
		all, links = append(all, startDriver(t, c.name)), append(links, cluster.lossyLinks())
	}
	useSite := func(site string) {
		for i, d := range all {
			d.connect(links[i].folder, site, time.Minute)
		}
	}
	progress := func(during string) {
		for _, d := range all {
			paid := func() int {
				count, err := strconv.Atoi(d.ask("paid"))
				check(t, err)
				return count
			}
			before := paid()
			eventually(t, d.name+" pays "+during, func() bool { return paid() > before+50 })
		}
	}

	// The feeds stay with this site's replica, which is the first to freeze.
	useSite("a")
	for _, d := range all {
		d.expect("following", "follow")
		d.expect("started", "start", d.name)
	}
	for _, name := range []string{"a", "b", "c"} {
		useSite(name)
		progress("at " + name)
		check(t, cluster.replicas[name].Freeze())
		progress("while " + name + " is frozen")
		cluster.replicas[name].Signal(syscall.SIGCONT)
		cluster.awaitAll()
	}

	for i, d := range all {
		links[i].on.Store(true)
		defer func() { t.Logf("%s lost %d connections", d.name, links[i].lost.Load()) }()
	}
	for i, d := range all {
		eventually(t, d.name+" has lost answers", func() bool { return links[i].lost.Load() > 20 })
	}
	cluster.run("upgrade", filepath.Join(scratch, "v2.wasm"), "--yes", "--skip-rehearsal", "--credentials", cluster.folder("operator"))
	progress("after the upgrade")
	for _, l := range links {
		l.on.Store(false)
	}

	leader := cluster.awaitAll()
	useSite(leader)
	progress("at the leader")
	rig.Crash(cluster.replicas[leader])
	progress("after the leader was killed")

	var answered []string
	for _, d := range all {
		answered = append(answered, strings.Fields(d.ask("stop"))...)
	}
	lines, end := cluster.feed()
	if !slices.Equal(slices.Sorted(slices.Values(answered)), slices.Sorted(slices.Values(lines))) {
		t.Errorf("the %d answers are not the %d payments that ran", len(answered), len(lines))
	}
	for _, d := range all {
		read := strings.Fields(d.ask("followed", end.Through))
		if !slices.Equal(read, lines) {
			t.Errorf("the %d lines that %s read are not the feed's %d", len(read), d.name, len(lines))
		}
	}
	for _, d := range all {
		d.expect("unknown other_types", "stamp") // It has run, so this must not be a refusal.
	}
}
