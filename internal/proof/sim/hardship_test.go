package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/rulebook/internal/replica"
)

var hardships = flag.Uint64("hardships", 32, "how many seeds the tests of slow disks and cut links simulate")

// eachHardship plays a script for each seed, with draws of its own, on five or seven voters.
func eachHardship(t *testing.T, sizes func(*world) replica.Sizes, script func(*world)) {
	count := *hardships
	if testing.Short() {
		count = 2
	}
	name := t.Name()
	for seed := *first; seed < *first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 2))
			w := newWorld(rules(t), rng, []int{5, 7, 7}[rng.IntN(3)], tracer())
			if err := w.play(sizes(w), func() { script(w) }); err != nil {
				t.Fatalf("%v\nreplay: go test ./internal/proof/sim -run %s -hardships 1 -logs -first %d", err, name, seed)
			}
		})
	}
}

// The storms of TestSeeds, with very slow disks and cut links on top.
func TestStormsWithSlowDisksAndCutLinks(t *testing.T) {
	t.Parallel()
	eachHardship(t, (*world).pickSizes, func(w *world) {
		w.brewStorm()
		w.keepStriking(2*time.Second, func() { w.crawl(w.victim(), w.upTo(stormLasts)) })
		w.keepStriking(time.Second, w.cutLink)
		w.startClients()
		w.runFor(stormLasts)
		w.calm()
		w.audit()
	})
}

// A majority that is slow, or that only some voters can reach, answers while the trouble lasts.
func TestAnswersComeDespiteSlowDisksAndCutLinks(t *testing.T) {
	t.Parallel()
	const payments, within = 5, 3 * time.Minute
	eachHardship(t, func(*world) replica.Sizes { return replica.DefaultSizes() }, func(w *world) {
		w.weather = fairWeather
		w.call("open", args{Amount: accounts}, func() {})
		w.settle("at the start")
		for range w.rng.IntN(w.majority() + 1) {
			w.crawl(w.victim(), 2*within)
		}
		if w.runFor(w.upTo(time.Second)); w.chance(.5) {
			w.cutLink()
		} else {
			for range w.voters() - w.majority() {
				h := w.victim()
				w.note("crash", h.voter)
				h.crash()
			}
		}
		paid := 0
		var pay func()
		pay = func() {
			w.call("pay", args{"1", "2", 1}, func() {
				if paid++; paid < payments {
					pay()
				}
			})
		}
		if pay(); !w.runUntil(within, func() bool { return paid == payments }) {
			w.fail("stuck", "%d of %d payments were answered", paid, payments)
		}
		w.calm()
		w.audit()
	})
}

// crawl makes each of a host's syncs take up to five seconds longer.
func (w *world) crawl(h *host, lasts time.Duration) {
	h.diskSlowBy, h.diskSlowUntil = w.upTo(5*time.Second), w.now+lasts
	w.note("very slow disk", h.voter, h.diskSlowBy)
}

// cutLink parts two sites, which both still reach the third.
func (w *world) cutLink() {
	spared := w.anyHost().who.Site
	w.note("link cut", "that avoids site", spared)
	w.partition(0, false)
	w.each(func(from *host) {
		w.each(func(to *host) {
			if a, b := from.who.Site, to.who.Site; a != b && a != spared && b != spared {
				w.cut[from.voter] |= 1 << to.voter
			}
		})
	})
}
