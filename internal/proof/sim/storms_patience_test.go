//go:build long

package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/api/voters"
)

// A storm with old disks begins while a whole site is excused, which keeps turning up beside a part of the rest.
// Afterwards a site dies in silence, and the others must get over a power cut by themselves.
func TestStormsWithAnExcusedSite(t *testing.T) { searchAtMost(t, (*seeds+9)/10, runExcusedSite) }

func runExcusedSite(rules *Rules, seed uint64, trace io.Writer) (Stats, error) {
	rng := rand.New(rand.NewPCG(seed, 6))
	w := newWorld(rules, rng, []int{7, 9}[rng.IntN(2)], trace)
	return w.stats, w.play(w.pickSizes(), func() {
		w.weather = fairWeather
		w.setPatience(voters.LeastPatience)
		size, changing := w.voters(), w.chance(.3)
		if changing {
			w.allowChanges()
		}
		excused := w.siteBits("A")
		w.partition(excused, false)
		w.awaitExcusal(w.machines[2], 3)
		w.brewStorm()
		if w.spares = pick(w, 0, .5, .9); changing {
			w.keepStriking(200*time.Millisecond, func() { w.changeAtRandom(size-1, size+1) })
		} else {
			w.moves = pick(w, 0, .3)
		}
		w.keepStriking(500*time.Millisecond, func() { w.partition(pick(w, excused, w.rng.Uint64()&w.rng.Uint64()&^excused), false) })
		w.startClients()
		w.runFor(stormLasts)
		w.endStorm()
		if w.settle("after the storm"); !changing {
			w.loseSiteAndThenPower()
		}
		w.audit()
	})
}

func (w *world) siteBits(site string) (set uint64) {
	w.each(func(h *host) {
		if h.who.Site == site {
			set |= 1 << h.voter
		}
	})
	return set
}

// awaitExcusal waits until a host says that a power cut would not wait for so many voters.
func (w *world) awaitExcusal(h *host, count int) {
	if !w.runUntil(2*time.Duration(voters.LeastPatience), func() bool {
		s := h.boot.replica.Status()
		return len(s.Excused) == count && s.Margin != nil && s.Margin.PowerCut
	}) {
		w.fail("stuck", "a silent site is not excused")
	}
}

func (w *world) loseSiteAndThenPower() {
	w.runFor(time.Second)
	rest, site := slices.Clone(w.machines[1:]), w.anyHost().who.Site
	if slices.ContainsFunc(rest, (*host).needsOthersToRestart) {
		return
	}
	w.note("last power cut")
	rest = slices.DeleteFunc(rest, func(h *host) bool { return h.who.Site == site })
	w.each(func(h *host) {
		if h.who.Site == site {
			h.crash()
		}
	})
	w.awaitExcusal(pick(w, rest...), w.voters()-len(rest))
	for _, h := range rest {
		h.crash()
		w.after(w.upTo(300*time.Millisecond), h.start)
	}
	w.runFor(300 * time.Millisecond)
}
