package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica"
)

// callers are one voter's clients. As the Go client does, they move when their replica ends or
// refuses, or when another warns them of it. They have no timers, so nothing else hides a stall.
type callers struct {
	w        *world
	home, at *host
	waiting  []*call
}

type call struct{ dueAt, took time.Duration }

// load gives every voter's callers a command each 2 ms for a while, and returns those commands as they fall due.
func (w *world) load(lasts time.Duration) *[]*call {
	calls, all := new([]*call), []*callers{}
	w.each(func(h *host) {
		c := &callers{w: w, home: h, at: h}
		all = append(all, c)
		for at := w.upTo(2 * time.Millisecond); at < lasts; at += 2 * time.Millisecond {
			w.after(at, func() {
				k := &call{dueAt: w.now}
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
}

func (c *callers) send(k *call) {
	b, way := c.at.boot, c.w.distance(c.home.voter, c.at.voter)
	if b == nil {
		return
	}
	b.on(way, func() {
		b.replica.Submit(command.Encode(command.Call{Method: "nothing"}), func(_ machine.Receipt, err error) {
			if err == nil && k.took == 0 {
				k.took = c.w.now + way - k.dueAt
			}
		})
	})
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
func (w *world) keepStopping(until time.Duration, share float64, spell func() time.Duration) {
	w.each(func(h *host) {
		for at := time.Duration(0); at < until; {
			lasts := spell()
			at += time.Duration(w.rng.ExpFloat64() * float64(lasts) * (1 - share) / share)
			if at+lasts < until {
				w.after(at, func() { h.pausedUntil = max(h.pausedUntil, w.now+lasts) })
			}
			at += lasts
		}
	})
}

func (w *world) noisySpell() time.Duration { return 10*time.Millisecond + w.upTo(70*time.Millisecond) }

// underLoad plays a script in a cluster that has served for long enough to watch its leader.
func underLoad(t *testing.T, voters int, seed uint64, script func(*story)) {
	t.Helper()
	s := newStory(t, fmt.Sprint("voters ", voters), seed)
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

func tellingsOf(most uint64) uint64 {
	if testing.Short() {
		return 1
	}
	return most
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
	const lasts = 3 * time.Second
	for name, trouble := range map[string]func(*story){
		"calm": func(*story) {},
		"the leader has brief stalls": func(s *story) {
			s.every(500*time.Millisecond, func() { s.do("pause r1 15ms") })
		},
		"all stop together": func(s *story) {
			s.every(300*time.Millisecond, func() { s.do(fmt.Sprint("pause all ", s.noisySpell())) })
		},
		"cores are full": func(s *story) {
			s.keepStopping(lasts, .5, func() time.Duration { return time.Duration(s.rng.ExpFloat64() * float64(6*time.Millisecond)) })
		},
		"execution is overloaded": func(s *story) { s.do("slow-machine all 80ms") },
		"a neighbour is starved": func(s *story) {
			s.every(300*time.Millisecond, func() { s.do("pause r4 225ms") })
		},
		"a neighbour is cut off":               func(s *story) { s.do("part r4") },
		"a neighbour does not hear the leader": func(s *story) { s.do("drop everything from r1 to r4") },
		"another site is cut off":              func(s *story) { s.do("part r3 r6") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range tellingsOf(2) {
				underLoad(t, 7, seed, func(s *story) {
					s.load(lasts)
					s.runFor(200 * time.Millisecond)
					trouble(s)
					if s.runFor(lasts); s.stats["takeover"] > s.marked["takeover"] {
						t.Errorf("telling %d had %d elections", seed, s.elections())
					}
				})
			}
		})
	}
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

// The leader's neighbours lack its last batches, so the heir deposes it and cannot win.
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
			if t.Log(gap); gap > 100*time.Millisecond || takeovers != 2 {
				t.Errorf("in telling %d a command waited for %v, through %d takeovers", seed, gap, takeovers)
			}
		})
	}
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
