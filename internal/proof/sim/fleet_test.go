package sim

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/tree"
)

var (
	observers = flag.Int("observers", 24, "how many observers TestFleet has")
	fleets    = flag.Uint64("fleets", 16, "how many seeds TestFleet simulates")
)

func TestFleet(t *testing.T) {
	t.Parallel()
	count := *fleets
	if testing.Short() {
		count = 2
	}
	var failures atomic.Uint64
	for seed := *first; seed < *first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if t.Parallel(); failures.Load() >= *most {
				return
			}
			stats, err := RunFleet(rules(t), seed, *observers, tracer())
			if err != nil {
				failures.Add(1)
				t.Fatalf("seed %d: %v\nreplay: go test ./internal/proof/sim -run 'Fleet$' -observers %d -fleets 1 -logs -first %d", seed, err, *observers, seed)
			}
			t.Log(stats)
		})
	}
}

// inFairWeather runs a script once seven voters and some observers serve a steady load.
func inFairWeather(t *testing.T, observers int, script func(w *world)) {
	t.Helper()
	w := newWorld(rules(t), rand.New(rand.NewPCG(1, 1)), 7, tracer())
	w.weather = fairWeather
	err := w.play(replica.DefaultSizes(), func() {
		w.call("open", args{Amount: accounts}, func() {})
		w.runFor(3 * time.Second) // the lead settles
		w.addObservers(observers, "A")
		w.settleObservers()
		w.every(time.Millisecond, func() { w.call("pay", args{"1", "2", 1}, func() {}) })
		w.runFor(time.Second)
		script(w)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestACrowdOfObserversFillsFromOneAnother(t *testing.T) {
	t.Parallel()
	inFairWeather(t, 93, func(w *world) {
		t.Log(w.stats)
		if fromVoters := w.stats["snapshot sent by a voter"]; fromVoters > 7*tree.VoterFanout {
			t.Errorf("the voters sent %d snapshots", fromVoters)
		}
		if w.stats["depth"] > 3 {
			t.Errorf("the tree is %d deep", w.stats["depth"])
		}
		if feeds := w.machines[w.lastLeader].boot.replica.Status().Feeds; len(feeds) > 0 {
			t.Errorf("the leader feeds %v", feeds)
		}
	})
}

func TestTheLeadersPacketsDoNotGrowWithTheObservers(t *testing.T) {
	t.Parallel()
	var without int
	for _, observers := range []int{0, 10, 93} {
		inFairWeather(t, observers, func(w *world) {
			packets := 0
			w.censor = func(p *replica.Packet) bool {
				if p.From == w.lastLeader || p.To == w.lastLeader {
					packets++
				}
				return true
			}
			w.runFor(time.Second)
			t.Log(observers, "observers:", packets, "packets a second")
			if without = cmp.Or(without, packets); packets > without*11/10 {
				t.Errorf("the leader has %d packets with %d observers, and %d without", packets, observers, without)
			}
		})
	}
}

func TestTheTreeHealsWithinASecond(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(w *world, line []string){
		"an observer dies":  func(w *world, line []string) { w.byName[line[1]].crash() },
		"an observer hangs": func(w *world, line []string) { w.byName[line[1]].pausedUntil = year },
		"a voter dies":      func(w *world, line []string) { w.byName[line[0]].crash() },
		"the leader dies":   func(w *world, _ []string) { w.machines[w.lastLeader].crash() },
	} {
		t.Run(name, func(t *testing.T) {
			inFairWeather(t, 60, func(w *world) {
				at := slices.IndexFunc(w.observers, func(h *host) bool { return len(w.checkStatus(h).FedBy) > 1 })
				strike(w, w.checkStatus(w.observers[at]).FedBy)
				began, waiting := w.now, 0
				w.runFor(time.Millisecond)
				for _, h := range w.observers {
					if b := h.boot; b != nil && h.pausedUntil == 0 {
						waiting++
						b.replica.Submit(w.newCall("balance", args{From: "1"}).Append(nil), func(_ machine.Receipt, err error) {
							if waiting--; err != nil && !b.dead {
								t.Error(err)
							}
						})
					}
				}
				if !w.runUntil(time.Second, func() bool { return waiting == 0 }) {
					t.Errorf("%d observers have not answered", waiting)
				}
				t.Log("all answered after", w.now-began)
			})
		})
	}
}

// What a turn of the machine lane replaces stays in memory until the next, and even the smallest batch may hold a sweep step.
func TestABacklogOfSmallBatchesIsExecutedInManyTurns(t *testing.T) {
	t.Parallel()
	inFairWeather(t, 0, func(w *world) {
		h := w.machines[w.lastLeader%7+1]
		h.executesIn = time.Second // of a thousand commands, in 500 batches
		w.runFor(100 * time.Millisecond)
		h.executesIn = 10 * time.Millisecond
		index, most := h.boot.replica.Index(), uint64(0)
		for range 2000 {
			w.runFor(time.Millisecond)
			index, most = h.boot.replica.Index(), max(most, h.boot.replica.Index()-index)
		}
		if behind := w.machines[w.lastLeader].boot.replica.Index() - index; most > 300 || behind > 100 {
			t.Errorf("one turn took %d commands, and the replica is still %d behind", most, behind)
		}
	})
}
