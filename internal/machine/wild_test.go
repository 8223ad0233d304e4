package machine

import (
	goflag "flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

var wilds = goflag.Int("wilds", 3, "how many random histories TestNoHistoryOfStepsForks tries")

// A wild history has what the gate's model cannot foresee: repairs with steps outstanding, full quotas and disks,
// entries at their limit, backlogs, and schedules that wait for votes. Its operator asks for anything at any time.
type wild struct {
	*showing
	after []outside // each batch
}

func oneOf[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func (w *wild) key() string { return plotKey(w.IntN(1 + w.IntN(60))) }

func (w *wild) soon() int64 { return oneOf(w.Rand, 0, 0, -1, w.now/second+w.Int64N(30)) }

func (w *wild) call() string {
	note := oneOf(w.Rand, "", "", "bad", "loud", "stuck", "leave", "swell")
	return oneOf(w.Rand,
		fmt.Sprintf("open %s note=%s tick=%d once=%d", w.key(), note, w.soon(), w.soon()),
		fmt.Sprintf("arm %s tick=%d once=%d", w.key(), w.soon(), w.soon()),
		fmt.Sprintf("pay %s other=%s amount=70 note=%s", w.key(), w.key(), oneOf(w.Rand, "", "", "", "decline", "panic")),
		fmt.Sprintf("link %s amount=%d", w.key(), oneOf(w.Rand, 0, 1, 13)),
		oneOf(w.Rand, "look ", "look ", "close ")+w.key(),
		"wake "+w.key(),
	)
}

func (w *wild) upgrade() string {
	layouts := w.m.Catalog().Active().Description.Label[1:3]
	if next := map[string]string{"11": "21", "21": "22", "22": "33"}[layouts]; next != "" && w.IntN(4) == 0 {
		layouts = next
	}
	name := fmt.Sprintf(oneOf(w.Rand, "a%s", "b%sx", "c%st"), layouts)
	return fmt.Sprintf("upgrade %s %s %s window=%d at=%d", name, oneOf(w.Rand, "", "", "repair"), oneOf(w.Rand, "", "keep-old"), 9*w.IntN(2), max(w.soon(), 0))
}

func (w *wild) steer() string {
	used := w.m.Catalog().Limits.StateBytes - w.m.room()
	switch n := w.IntN(12); {
	case n < 3:
		return w.upgrade()
	case n < 5 && w.m.Catalog().Schedule.Pending():
		return oneOf(w.Rand, "vote voter=1 refusal=no", "vote voter=3")
	case n == 5:
		return fmt.Sprint(oneOf(w.Rand, "quota", "ceiling"), " records=", oneOf(w.Rand, 1<<30, 1<<30, 1<<30, used*8/9+1, used+20))
	case n == 6:
		return fmt.Sprintf("job bonus id=%d amount=%d", w.m.Index(), 1+w.IntN(4))
	case n == 7:
		return oneOf(w.Rand, "rollback", "rollback", "drop record@1", "drop sim@1", "pause", "pause-timers")
	case n == 8:
		return oneOf(w.Rand, "resume", "resume-timers")
	}
	return fmt.Sprint("sweep records=", oneOf(w.Rand, 1, 5, 20))
}

func (w *wild) play() {
	w.now += oneOf[int64](w.Rand, 0, 0, 1, second, 3*second, 11*second)
	if w.IntN(200) == 0 {
		w.now += 14_000 * second // which no key catches up with at once
	}
	lines := []words{strings.Fields(w.steer())}
	for range oneOf(w.Rand, 0, 0, 2, 12) {
		lines = append(lines, strings.Fields(w.call()))
	}
	w.run(lines...)
	w.after = append(w.after, observe(w.m))
}

// end has an operator clear up. Whatever came before, that must leave every key served, and no step outstanding.
func (w *wild) end() {
	layouts := func() string { return w.m.Catalog().Active().Description.Label[1:3] }
	w.run(words{"cancel"}, words{"quota", "records=1000000000"}, words{"ceiling"}, words{"resume-timers"})
	w.run(words{"upgrade", "a" + layouts(), "repair"}, words{"resume"})
	w.now++ // a version retries timers from the nanosecond after it came
	for w.finish(); w.m.Contents().Earliest <= w.now; {
		for _, key := range w.m.Scan(Scan{Now: w.now, Most: 100, Again: true, Keys: true}).Keys {
			w.run(words{"wake", string(key)})
		}
	}
	for i := range 60 {
		if answer := w.run(words{"look", plotKey(i)}); !strings.HasPrefix(answer, "ok") || len(w.latest) > 0 || w.m.Catalog().Migration != nil {
			w.t.Fatalf("in the end, %s got %q and published %q, with the pass %+v", plotKey(i), answer, w.latest, w.m.Catalog().Migration)
		}
	}
}

// follow applies the history on a replica with other workers and partitions, which converts ahead, strays and restarts.
func (w *wild) follow(g Genesis) {
	options := func() Options {
		return Options{Loader: new(loader), Workers: 2 + w.IntN(3), Grain: 1, PartitionBits: w.IntN(5)}
	}
	s := &showing{Rand: w.Rand, t: w.t, m: start(w.t, g, options())}
	defer func() { s.m.Close() }()
	for i, want := range w.after {
		switch s.now = w.batches[i].Time; w.IntN(30) {
		case 0:
			saved := save(w.t, s.m.Snapshot())
			s.m.Close()
			s.m = restore(w.t, saved, options())
		case 1, 2:
			s.stray()
		case 3, 4, 5, 6, 7, 8:
			convertAhead(s.m)
		}
		if err := s.m.ApplyAll(w.batches[i : i+1]); err != nil || observe(s.m) != want {
			w.t.Fatalf("batch %d came to %v\n%+v\nand not\n%+v", i, err, observe(s.m), want)
		}
		s.m.Settle(s.m.Index())
	}
}

func TestNoHistoryOfStepsForks(t *testing.T) {
	t.Parallel()
	n, batches := uint64(*wilds), 400
	if testing.Short() {
		n, batches = 1, 80
	}
	for seed := range n {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := plotGenesis(t)
			g.Seed, g.Voters, g.Limits.RecordBytes = seed, 3, 560
			w := &wild{showing: &showing{Rand: rand.New(rand.NewPCG(seed, 42)), t: t, m: start(t, g, Options{}), lines: map[string][]string{}}}
			defer w.m.Close()
			for range batches {
				w.play()
			}
			w.end()
			w.follow(g)
		})
	}
}
