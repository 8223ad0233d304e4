package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/consensus"
)

func (s *story) writeOff(l line) {
	s.requests, s.mistaken = s.requests[:len(s.requests)-l.number(0)], true
	for _, h := range slices.Concat(s.machines[1:], s.observers) {
		h.mayHalt = true
	}
}

func (s *story) checkHistory(h *host, l line) {
	s.until(line{hosts: []*host{h}, quote: "serving"})
	name := s.checkStatus(h).History
	if !slices.Contains(s.histories, name) {
		s.histories = append(s.histories, name)
	}
	if met := slices.Index(s.histories, name) + 1; met != l.number(0) {
		s.fail("story", "%s serves history %d", h.name(), met)
	}
}

func (s *story) checkParted(h *host, _ line) {
	s.until(line{hosts: []*host{h}, quote: "contradicts what this replica holds"})
	s.runFor(time.Second)
	if got := s.checkStatus(h); got.State != status.Halted || !got.Parted || len(got.Alarms) == 0 {
		s.fail("story", "%s says %s", h.name(), describe(got))
	}
	if before := s.backups[h]; !slices.Equal(h.disk.entries, before.entries) || h.disk.meta != before.meta || h.disk.history.Began != before.history.Began {
		s.fail("lost", "%s has changed its disk", h.name())
	}
}

func (s *story) checkListsLost(h *host, _ line) {
	if log := must(h.boot.replica.ReadLog(0, consensus.Position{})); log.Kept >= log.Commit {
		s.fail("story", "%s says that the cluster has kept its log through batch %d", h.name(), log.Kept)
	}
}

func (s *story) countObservers(l line) {
	if len(l.words) == 1 {
		s.addObservers(l.number(0), "A")
		s.settleObservers()
		return
	}
	var serving, parted []*host
	if !s.runUntil(l.limit(), func() bool {
		serving, parted = nil, nil
		for _, h := range s.observers {
			if got := s.checkStatus(h); got.Parted {
				parted = append(parted, h)
			} else if got.State == status.Serving && got.History == s.histories[len(s.histories)-1] {
				serving = append(serving, h)
			}
		}
		return len(serving) == l.number(0) && len(parted) == l.number(2)
	}) {
		s.fail("story", "%d serve, and %d have parted", len(serving), len(parted))
	}
	for _, h := range parted {
		h.rejoin()
	}
}

func (h *host) rejoin() {
	h.crash()
	h.swapDisk(image{blank: true})
	h.start()
}

// An operator vouches again and again, for any disks, while clients keep paying. Answers are lost, but
// no index is answered twice under one name, and the documented steps bring every replica back.
func TestRecklessVouchesNeverReuseAName(t *testing.T) {
	t.Parallel()
	count := *fleets * 2
	if testing.Short() {
		count = 4
	}
	for seed := *first; seed < *first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(rules(t), rand.New(rand.NewPCG(seed, 2)), 7, tracer())
			w.weather, w.mistaken = fairWeather, true
			if err := w.play(w.pickSizes(), w.vouchRecklessly); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			t.Log(w.stats["history"], "histories,", w.stats["answered twice"], "indexes answered in two,", w.stats["parted"], "partings,", w.stats["needs a restore"], "restores")
		})
	}
}

func (w *world) vouchRecklessly() {
	w.call("open", args{Amount: accounts}, func() {})
	w.settle("at the start")
	w.addObservers(7, "A")
	all := slices.Concat(w.machines[1:], w.observers)
	for _, h := range all {
		h.mayHalt = true
	}
	w.payUnderNames()
	for range 4 {
		w.runFor(w.upTo(2 * time.Second))
		// Four voters restart, on any disk that they ever had. The others are cut off, or die.
		var chosen uint64
		for _, i := range w.rng.Perm(7)[:4] {
			h := w.machines[i+1]
			h.crash()
			if chosen |= 1 << h.voter; w.chance(.7) {
				h.swapDisk(pick(w, h.images...))
			}
			h.start()
		}
		w.partition(chosen, false)
		w.each(func(h *host) {
			if chosen>>h.voter&1 != 0 {
				_ = h.boot.replica.Vouch(false) // a blank disk refuses
			} else if w.chance(.5) {
				h.crash()
			}
		})
		w.runFor(w.upTo(3 * time.Second))
		if w.chance(.5) {
			w.partition(0, false)
			w.each((*host).start)
		}
	}
	w.partition(0, false)
	w.each((*host).start)
	w.mendHistories(all)
}

// payUnderNames keeps sending payments, once each, and checks their answers against each other.
func (w *world) payUnderNames() {
	byName, byIndex, names := map[indexIn]int64{}, map[uint64]int64{}, map[string]bool{}
	var sent int64
	w.every(10*time.Millisecond, func() {
		b := w.anyDoor().boot
		if sent++; b == nil {
			return
		}
		amount := sent
		b.on(0, func() {
			b.replica.Submit(w.newCall("pay", args{"1", "2", amount}).Append(nil), func(r machine.Receipt, err error) {
				if err != nil {
					return
				}
				at := indexIn{b.replica.History(), r.Index}
				if byName[at] != 0 {
					w.fail("lost", "two commands were answered with index %d of history %s", r.Index, at.history)
				}
				if byIndex[r.Index] != 0 {
					w.stats["answered twice"]++
				}
				byName[at], byIndex[r.Index], names[b.replica.History()] = amount, amount, true
				w.stats["history"] = len(names)
			})
		})
	})
}

// mendHistories does as the runbook says, until all serve one history. If the operator has vouched for
// disks of rival histories, `rulebook rejoin` refuses, and to the end some replica must have an alarm that says why.
func (w *world) mendHistories(all []*host) {
	var waiting []string
	var refused bool
	for range 5 {
		w.runFor(5 * time.Second)
		waiting = nil
		holders, alarmed := map[string]int{}, false
		w.each(func(h *host) {
			s := w.checkStatus(h)
			divided := s.Parted || w.twins && strings.Contains(s.Reason, "drew the same era")
			if alarmed = alarmed || divided && len(s.Alarms) > 0; !s.Blank && !s.Parted {
				holders[s.History]++
			}
		})
		if refused = alarmed && !slices.ContainsFunc(slices.Collect(maps.Values(holders)), func(n int) bool { return n >= w.majority() }); refused {
			continue
		}
		for _, h := range all {
			if s := w.checkStatus(h); s.State != status.Serving || s.History != w.checkStatus(all[0]).History {
				if waiting = append(waiting, s.Name+": "+describe(s)); s.Parted {
					w.note("parted", s.Name)
					h.rejoin()
				}
			}
		}
		if waiting == nil {
			return
		}
		if w.lostWholeHistory() {
			w.note("vouched again")
			w.each(func(h *host) { _ = h.boot.replica.Vouch(false) }) // a blank disk refuses
		}
	}
	if !refused {
		w.fail("stuck", "%q", waiting)
	}
	w.note("needs a restore")
}

// lostWholeHistory reports whether every voter asks for an operator, and must: all have the term of an override, and every disk that had
// a batch of it, or its founder's vote, has been replaced. See old-disks-begin-no-history.txt and override-cut-short-is-run-again.txt.
func (w *world) lostWholeHistory() (lost bool) {
	era := consensus.EraOf(w.machines[1].disk.Term)
	for _, h := range w.machines[1:] {
		holds := func(d image) bool {
			last := d.base.Term
			if n := len(d.entries); n > 0 {
				last = d.entries[n-1].GetTerm()
			}
			return consensus.EraOf(last) == era || consensus.EraOf(d.Term) == era && d.Vote == uint64(h.voter)
		}
		asks := strings.Contains(w.checkStatus(h).Reason, "holds nothing of the history that the last override began")
		if !asks || consensus.EraOf(h.disk.Term) != era || holds(h.disk) {
			return false
		}
		lost = lost || slices.ContainsFunc(h.images, holds)
	}
	return lost
}
