package sim

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/order"
)

// callers are one voter's clients. As the Go client does, they move when their replica ends or
// refuses, or when another warns them of it. No timer of theirs hides a stall.
type callers struct {
	w        *world
	home, at *host
	waiting  []*call
	until    time.Duration
}

type call struct {
	dueAt, took time.Duration
	command     []byte
	first, at   *host
}

// load gives every voter's callers a command each 2 ms for a while, and returns those commands as they fall due.
func (w *world) load(lasts time.Duration) *[]*call {
	calls, all := new([]*call), []*callers{}
	w.each(func(h *host) {
		c := &callers{w: w, home: h, at: h, until: w.now + lasts}
		all = append(all, c)
		for at := w.upTo(2 * time.Millisecond); at < lasts; at += 2 * time.Millisecond {
			w.after(at, func() {
				ping := command.Command{Deadline: epoch.Add(w.now + lasts + 10*time.Second).UnixNano(), Body: command.Ping{}}
				binary.LittleEndian.PutUint64(ping.ID[:], uint64(w.now)<<8|uint64(h.voter))
				k := &call{dueAt: w.now, command: ping.Append(nil), first: c.at}
				*calls, c.waiting = append(*calls, k), append(c.waiting, k)
				if c.send(k); c.at.boot == nil {
					c.moveTo(w.machines[(c.at.voter+2)%w.voters()+1])
				}
			})
		}
		h.boot.replica.Advice().OnWarning(func(_, voter string) {
			w.note("warning", h.name(), "of", voter)
			for _, c := range all {
				w.after(w.distance(h.voter, c.home.voter), func() {
					if c.at.name() == voter {
						c.moveTo(h)
					}
				})
			}
		})
	})
	return calls
}

func (c *callers) moveTo(h *host) {
	c.at, c.waiting = h, slices.DeleteFunc(c.waiting, func(k *call) bool { return k.took != 0 })
	for _, k := range c.waiting {
		c.send(k)
	}
	if h.who.Site != c.home.who.Site {
		c.tryReturning(100 * time.Millisecond)
	}
}

// tryReturning sends new calls home again, once a ping has been answered there.
func (c *callers) tryReturning(in time.Duration) {
	c.w.after(in, func() {
		if c.at.who.Site == c.home.who.Site || c.w.now > c.until {
			return
		}
		if c.tryReturning(time.Second); c.home.boot != nil {
			b := c.home.boot
			b.on(0, func() {
				b.replica.Submit(command.Encode(command.Ping{}), func(_ machine.Receipt, err error) {
					if err == nil {
						c.at = c.home
					}
				})
			})
		}
	})
}

func (c *callers) send(k *call) {
	b, way, moved := c.at.boot, c.w.distance(c.home.voter, c.at.voter), k.at != nil
	if k.at = c.at; b == nil {
		return
	}
	bundle := order.Alone(k.command, func(_ machine.Receipt, err error) {
		if err == nil && k.took == 0 && k.at == b.host {
			k.took = c.w.now + way - k.dueAt
		}
	})
	bundle.Moved = moved
	b.on(way, func() { b.replica.SubmitAll(bundle) })
}

// waitsOf returns them in rising order. A command that has no answer has waited for a year.
func waitsOf(calls []*call) (waits []time.Duration) {
	for _, k := range calls {
		if waits = append(waits, k.took); k.took == 0 {
			waits[len(waits)-1] = year
		}
	}
	slices.Sort(waits)
	return waits
}

// keepStopping stops every voter independently, for a share of the time, in spells whose lengths it draws.
func (w *world) keepStopping(until time.Duration, share float64, spell func() time.Duration) *[]stall {
	stalls := new([]stall)
	w.each(func(h *host) {
		for at := time.Duration(0); at < until; {
			lasts := spell()
			at += time.Duration(w.rng.ExpFloat64() * float64(lasts) * (1 - share) / share)
			if at+lasts < until {
				w.after(at, func() {
					h.pausedUntil = max(h.pausedUntil, w.now+lasts)
					*stalls = append(*stalls, stall{h, w.now, w.now + lasts, h.voter == w.lastLeader})
				})
			}
			at += lasts
		}
	})
	return stalls
}

func (w *world) noisySpell() time.Duration { return 10*time.Millisecond + w.upTo(70*time.Millisecond) }

// underLoad plays a script in a cluster that has served for long enough to watch its leader.
// Its packets keep their order, since each one that overtook another would cost two round trips that no real link does.
func underLoad(t testing.TB, voters int, seed uint64, script func(*story)) {
	t.Helper()
	s := newStory(t, fmt.Sprint("voters ", voters), seed)
	s.arrivals = map[[2]int]time.Duration{}
	err := s.open(func() {
		s.runFor(time.Second)
		script(s)
		s.heal(line{})
		s.each(func(h *host) { h.executesIn = 0; h.start() })
		s.audit()
	})
	if err != nil {
		t.Fatalf("telling %d: %v", seed, err)
	}
}

func (s *story) elections() int { return s.stats["election"] - s.marked["election"] }

var moreTellings = flag.Uint64("tellings", 0, "give the tests that have few seeds at least so many")

func tellingsOf(most uint64) uint64 {
	if testing.Short() {
		return 1
	}
	return max(most, *moreTellings)
}

// Among five voters the leader has one neighbour, and among three it has none.
func TestLosingABusyLeaderCostsLittle(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		voters int
		loss   string
		most   time.Duration
	}{
		{7, "crash r1", 100 * time.Millisecond},
		{7, "pause r1 1s", 100 * time.Millisecond},
		{7, "part r1", 100 * time.Millisecond},
		{7, "part r1 r4 r7", 200 * time.Millisecond},
		{5, "crash r1", 100 * time.Millisecond},
		{5, "pause r1 1s", 100 * time.Millisecond},
		{3, "crash r1", 200 * time.Millisecond},
		{3, "pause r1 1s", 200 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(c.voters, " voters, ", c.loss), func(t *testing.T) {
			t.Parallel()
			var gaps []time.Duration
			for seed := range tellingsOf(8) {
				underLoad(t, c.voters, seed, func(s *story) {
					calls := s.load(600 * time.Millisecond)
					s.runFor(200*time.Millisecond + s.upTo(50*time.Millisecond))
					s.do(c.loss)
					s.runFor(600 * time.Millisecond)
					if gaps = append(gaps, slices.Max(waitsOf(*calls))); s.elections() != 1 {
						t.Errorf("telling %d had %d elections", seed, s.elections())
					}
				})
			}
			slices.Sort(gaps)
			if t.Logf("the median gap was %v, and the longest %v", gaps[len(gaps)/2], slices.Max(gaps)); slices.Max(gaps) > c.most {
				t.Errorf("that is over %v", c.most)
			}
		})
	}
}

// Every voter stands still for half of the time. See journal/waits-that-nobody-had-explained.md.
func TestStarvedVotersReplaceALostSitesLeaderInUnderASecond(t *testing.T) {
	if t.Parallel(); known.Bug(t, `in telling \d+ a call waited for \d\.\d+s`) {
		return
	}
	if testing.Short() {
		t.Skip("it takes many tellings")
	}
	const lasts = 4 * time.Second
	for seed := uint64(0); seed < 8 && !t.Failed(); seed++ {
		underLoad(t, 7, seed, func(s *story) {
			calls := s.load(1500 * time.Millisecond)
			s.keepStopping(lasts, .5, s.noisySpell)
			s.runFor(1200 * time.Millisecond)
			s.do("part r1 r4 r7")
			s.runFor(lasts)
			elsewhere := slices.DeleteFunc(*calls, func(k *call) bool { return k.at.who.Site == s.machines[1].who.Site })
			if gap := slices.Max(waitsOf(elsewhere)); gap >= time.Second {
				t.Errorf("in telling %d a call waited for %v", seed, gap)
			}
		})
	}
}

func TestHostsThatStallAreHidden(t *testing.T) {
	t.Parallel()
	const window = 5 * time.Second
	for seed := range tellingsOf(4) {
		underLoad(t, 7, seed, func(s *story) {
			calls := s.load(window)
			s.keepStopping(window, .03, s.noisySpell)
			s.runFor(window + time.Second)
			waits := waitsOf(*calls)
			p99 := waits[len(waits)*99/100]
			if t.Logf("the p99 was %v, and the longest wait %v", p99, slices.Max(waits)); p99 > 50*time.Millisecond || slices.Max(waits) > time.Second {
				t.Errorf("telling %d is over the limits, which are 50 ms and a second", seed)
			}
		})
	}
}

func TestNoTakeoverIsNeedless(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(*story){
		"calm": func(*story) {},
		"the leader has brief stalls": func(s *story) {
			s.every(500*time.Millisecond, func() { s.do("pause r1 15ms") })
		},
		"all stop together": func(s *story) {
			s.every(300*time.Millisecond, func() { s.do(fmt.Sprint("pause all ", s.noisySpell())) })
		},
		"cores are full":          fillCores,
		"execution is overloaded": func(s *story) { s.do("slow-machine all 80ms") },
		"long turns fill the cores": func(s *story) {
			s.each(func(h *host) { h.executesIn = 60 * time.Millisecond })
			s.after(10*time.Millisecond, func() { s.each(func(h *host) { h.executesIn = 0 }) })
			s.every(500*time.Millisecond, func() { s.do(fmt.Sprint("pause r1 ", s.noisySpell())) })
		},
		"hosts are throttled": (*story).throttle,
		"a neighbour is starved": func(s *story) {
			s.every(300*time.Millisecond, func() { s.do("pause r4 225ms") })
		},
		"one voter is starved, another stalls once, and the leader briefly": func(s *story) {
			s.starve(s.machines[6])
			s.after(2*time.Second, func() { s.do("pause r5 40ms") })
			s.every(500*time.Millisecond, func() { s.do("pause r1 15ms") })
		},
		"a neighbour is cut off":               func(s *story) { s.do("part r4") },
		"a neighbour does not hear the leader": func(s *story) { s.do("drop everything from r1 to r4") },
		"another site is cut off":              func(s *story) { s.do("part r3 r6") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range tellingsOf(2) {
				expectNoTakeover(t, seed, trouble)
			}
		})
	}
}

// See journal/full-cores.md.
func TestFullCoresCauseNoTakeoverInAnyTelling(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes many tellings")
	}
	for seed := uint64(0); seed < 40 && !t.Failed(); seed++ {
		expectNoTakeover(t, seed, fillCores)
	}
}

const troubleLasts = 3 * time.Second

func fillCores(s *story) {
	s.keepStopping(troubleLasts, .5, func() time.Duration { return time.Duration(s.rng.ExpFloat64() * float64(6*time.Millisecond)) })
}

func expectNoTakeover(t *testing.T, seed uint64, trouble func(*story)) {
	underLoad(t, 7, seed, func(s *story) {
		s.load(troubleLasts)
		s.runFor(200 * time.Millisecond)
		trouble(s)
		if s.runFor(troubleLasts); s.stats["takeover"] > s.marked["takeover"] {
			t.Errorf("telling %d had %d elections", seed, s.elections())
		}
	})
}

func TestAVoterThatExecutesNothingLosesItsClients(t *testing.T) {
	t.Parallel()
	underLoad(t, 7, 0, func(s *story) {
		calls := s.load(time.Second)
		s.runFor(300 * time.Millisecond)
		s.do("slow-machine r6 400ms")
		s.runFor(1200 * time.Millisecond)
		if gap := slices.Max(waitsOf(*calls)); gap > 100*time.Millisecond || s.elections() > 0 {
			t.Errorf("a command waited for %v, and there were %d elections", gap, s.elections())
		}
	})
}

// The leader's neighbours lack its last batches, so the heir deposes it and cannot win. It takes over 60 ms unless that leader campaigns at once.
func TestAnHeirThatCannotWinIsSoonReplaced(t *testing.T) {
	t.Parallel()
	for seed := range tellingsOf(8) {
		underLoad(t, 7, seed, func(s *story) {
			calls := s.load(700 * time.Millisecond)
			s.runFor(200*time.Millisecond + s.upTo(50*time.Millisecond))
			s.do("drop everything from r1 to r4 r7")
			s.runFor(30 * time.Millisecond)
			s.heal(line{})
			s.runFor(700 * time.Millisecond)
			gap, takeovers := slices.Max(waitsOf(*calls)), s.stats["takeover"]
			if t.Log(gap); gap > 55*time.Millisecond || takeovers != 2 {
				t.Errorf("in telling %d a command waited for %v, through %d takeovers", seed, gap, takeovers)
			}
		})
	}
}

// The leader runs on, but its packets wait, as when its cores are full. So its log is the longest, and its heir wins all the same.
func TestALeaderWhoseLastBatchesAreLateLetsItsHeirWin(t *testing.T) {
	t.Parallel()
	for seed := range tellingsOf(2) {
		underLoad(t, 7, seed, func(s *story) {
			s.load(500 * time.Millisecond)
			s.runFor(200*time.Millisecond + s.upTo(50*time.Millisecond))
			s.do("hold everything from r1 to all")
			s.runFor(50 * time.Millisecond)
			s.heal(line{})
			if s.runFor(400 * time.Millisecond); s.stats["takeover"] != 1 || s.elections() != 1 {
				t.Errorf("telling %d had %d takeovers, and %d elections", seed, s.stats["takeover"], s.elections())
			}
		})
	}
}

// Both voters of site C stand still for a little longer than the others wait for a report.
func TestClientsStayAtTheirSiteThroughTheUsualStalls(t *testing.T) {
	t.Parallel()
	underLoad(t, 7, 0, func(s *story) {
		calls := s.load(time.Second)
		for _, stall := range []string{"r4 50ms", "r5 50ms", "r3 r6 100ms"} {
			s.runFor(250 * time.Millisecond)
			s.do("pause " + stall)
		}
		s.runFor(400 * time.Millisecond)
		if slices.ContainsFunc(*calls, func(k *call) bool { return k.at.who.Site != k.first.who.Site }) {
			t.Error("a call went to another site")
		}
	})
}

// It takes 9 ms to miss the leader, 10 for the election, and 10 for the first batch to reach site C.
func TestAWaryClusterOrdersTheFarthestCallsAsSoonAsItsHeirHasWon(t *testing.T) {
	t.Parallel()
	for seed := range tellingsOf(2) {
		underLoad(t, 7, seed, func(s *story) {
			calls := s.load(time.Second)
			for _, stall := range []string{"r4 50ms", "r5 50ms", "r1 200ms"} {
				s.runFor(250 * time.Millisecond)
				*calls = nil
				s.do("pause " + stall)
			}
			s.runFor(400 * time.Millisecond)
			if gap := slices.Max(waitsOf(*calls)); gap > 35*time.Millisecond {
				t.Errorf("in telling %d, a call that was due after the stall began waited for %v", seed, gap)
			}
		})
	}
}

// The leader wakes just as its neighbours give it up, and every packet waits for a core at its receiver.
func TestALeaderThatWakesInATakeoverLetsItsHeirWin(t *testing.T) {
	t.Parallel()
	for seed := range tellingsOf(4) {
		underLoad(t, 7, seed, func(s *story) {
			const tries, apart = 6, 700 * time.Millisecond
			s.load(tries * apart)
			s.waking = func() time.Duration { return s.upTo(4 * time.Millisecond) }
			for range tries {
				s.runFor(apart - 100*time.Millisecond)
				s.do(fmt.Sprint("pause r", s.lastLeader, " ", 23*time.Millisecond+s.upTo(8*time.Millisecond)))
				s.runFor(100 * time.Millisecond)
			}
			if takeovers := s.stats["takeover"]; takeovers == 0 || takeovers != s.elections() {
				t.Errorf("in telling %d, %d of %d takeovers won", seed, s.elections(), takeovers)
			}
		})
	}
}

func TestAMovedCallIsAnsweredFromItsFirstCopy(t *testing.T) {
	t.Parallel()
	underLoad(t, 7, 0, func(s *story) {
		calls := s.load(500 * time.Millisecond)
		s.runFor(300 * time.Millisecond)
		stalled := s.now
		s.do("pause r3 1s")
		s.runFor(300 * time.Millisecond)
		// Those had left site C. A warning takes 25 ms, and a second trip would take 20 more.
		inFlight := slices.DeleteFunc(*calls, func(k *call) bool { return k.at == k.first || k.dueAt > stalled-2*time.Millisecond })
		if len(inFlight) == 0 || slices.ContainsFunc(inFlight, func(k *call) bool { return k.took == 0 || k.dueAt+k.took > stalled+32*time.Millisecond }) {
			t.Errorf("the calls that were under way took %v", waitsOf(inFlight))
		}
	})
}

// Each new leader is stopped soon after it has won.
func TestTakeoversAreBounded(t *testing.T) {
	t.Parallel()
	const lasts = 4 * time.Second
	underLoad(t, 7, 0, func(s *story) {
		s.load(lasts)
		for range lasts / (100 * time.Millisecond) {
			s.runFor(100 * time.Millisecond)
			s.machines[s.lastLeader].pausedUntil = s.now + 40*time.Millisecond
		}
		if n := s.stats["takeover"]; n < 5 || n > 15 {
			t.Errorf("there were %d takeovers", n)
		}
	})
}

// moveCall gives one of the latest writes to any replica, as a client does that has been warned.
func (w *world) moveCall() {
	r, b := w.requests[max(len(w.requests)-1-w.rng.IntN(4), 0)], w.anyHost().boot
	if b == nil || r.ID == (command.ID{}) || r.Kind() != command.KindCall {
		return
	}
	bundle := order.Alone(r.Append(nil), func(receipt machine.Receipt, err error) {
		if err == nil && !receipt.Retryable {
			w.record(r, receipt)
		}
	})
	bundle.Moved = true
	b.on(0, func() { b.replica.SubmitAll(bundle) })
}

// The usual storms are seldom busy enough for a takeover. These keep the log busy, and stop voters for moments.
func TestTakeoversInStorms(t *testing.T) {
	t.Parallel()
	total := make(chan Stats, *seeds)
	searchAtMost(t, *seeds/5, func(rules *Rules, seed uint64, trace io.Writer) (Stats, error) {
		rng := rand.New(rand.NewPCG(seed, 60))
		w := newWorld(rules, rng, []int{3, 5, 7, 7}[rng.IntN(4)], trace)
		defer func() { total <- w.stats }()
		return w.stats, w.play(replica.Sizes{LogCache: 4 << 10, LogKept: 1 << 20, LogMost: 1 << 20, SnapshotEvery: 4 * time.Second}, func() {
			w.weather = fairWeather
			w.startClients()
			w.runFor(2 * time.Second)
			w.brewStorm()
			w.keepStriking(15*time.Millisecond, w.gamble)
			w.keepStriking(15*time.Millisecond, w.anyCall)
			w.keepStriking(15*time.Millisecond, w.moveCall)
			w.keepStopping(stormLasts/2, pick(w, .03, .1), w.noisySpell)
			w.runFor(stormLasts / 2)
			w.calm()
			w.audit()
		})
	})
	close(total)
	takeovers, offers := 0, 0
	for stats := range total {
		takeovers, offers = takeovers+stats["takeover"], offers+stats["offer"]
	}
	if *seeds >= 100 && (takeovers < 10 || offers < 10) {
		t.Errorf("the storms tested too little: %d takeovers, and %d offers", takeovers, offers)
	}
}
