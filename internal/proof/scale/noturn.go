package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/pages"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/replica/recent"
)

var verify = flag.Bool("verify", false, "noturn: hash every receipt, and rewind and repeat every seventh batch")

func init() { modes["noturn"] = noturn }

// hearer encodes the feed, and makes the copies that the rehearsal's memory would.
type hearer struct {
	window *recent.Window
	block  int
	feed   [machine.MostRuns]recent.Segment
	runs   [machine.MostRuns]struct {
		past [7][]byte
		sum  uint64
		_    [16]byte
	}
}

func hashOf(i int, r *machine.Receipt, w *machine.Written) uint64 {
	b := fmt.Append(nil, i, *r)
	if w != nil {
		b = fmt.Append(b, w.Method, len(w.Accesses))
		b = append(append(b, w.By...), w.Args...)
		for i := range w.Accesses {
			b = append(b, w.Accesses[i].Key()...)
		}
	}
	return xxh3.Hash(b)
}

func (h *hearer) Hear(run, i int, r *machine.Receipt, w *machine.Written) {
	if w != nil {
		h.feed[run].Add(r, w)
	}
	if *verify {
		h.runs[run].sum += hashOf(i, r, w)
	}
}

func (h *hearer) End(run int, commands [][]byte, replaced []byte) {
	b := h.runs[run].past[h.block%7][:0]
	for i, c := range commands {
		b = append(binary.AppendUvarint(binary.AppendUvarint(b, uint64(i)), uint64(len(c))), c...)
	}
	h.runs[run].past[h.block%7] = append(b, replaced...)
}

func (h *hearer) Join(runs int) {
	for i := range runs {
		h.window.Join(&h.feed[i])
	}
	h.block++
}

// noturn takes steps such as fast:usual:4096:500, which is path:traffic:block:thousands of calls.
// After the step "upgrade", a record is swept for each call.
func noturn() {
	l, m := &lane{recent: recent.New(256 << 20)}, newMachine(*workers)
	provision(m)
	l.adopt(m)
	h := &hearer{window: l.recent}
	mixes := map[string]traffic{"usual": usual, "half": {transfers: 0.5, hot: 0.01, hotAccounts: 1}, "hot": {transfers: 0.03, hot: 0.3, hotAccounts: 1, payHot: 1}}
	for _, step := range strings.Split(*steps, ",") {
		f := append(strings.Split(step, ":"), "0")
		switch n, _ := strconv.Atoi(f[1]); f[0] {
		case "upgrade":
			for _, c := range upgradeCommands("v3", 1) {
				l.apply([][]byte{c})
			}
			continue
		case "workers":
			*workers = n
			m.SetWorkers(n)
			continue
		case "untidy":
			table.Untidy = n == 1
			continue
		case "spins":
			pages.Spins = n
			fmt.Println(step)
			continue
		case "plant":
			machine.Plant = n
			continue
		case "unguessed":
			m.Unguessed = n == 1
			continue
		}
		size, n, today := must(strconv.Atoi(f[2])), 1000*must(strconv.Atoi(f[3])), f[0] == "today"
		m.SetThin(!today)
		m.SetFast(f[0] == "fast")
		m.SetSpin(f[0] == "spin")
		l.past.Forget(m)
		l.now.Add(8e9) // so that receipts expire, and are cleared
		var all sync.WaitGroup
		for i := range l.text {
			l.stream++
			stream := l.stream
			all.Go(func() { l.text[i] = mixes[f[1]].calls(l.text[i][:0], stream, l.now.Load()+int64(i*n/8)*1000, n/8) })
		}
		all.Wait()
		l.calls = l.calls[:0]
		for _, text := range l.text {
			l.calls = split(l.calls, text)
		}
		m.Clocks = machine.Clocks{Now: elapsed}
		if *profile != "" {
			check(pprof.StartCPUProfile(must(os.Create(*profile + f[0]))))
		}
		sweep, left := [][]byte{(&machine.Command{Kind: machine.Sweep, Records: uint32(size)}).Append(nil)}, m.Usage().Unconverted
		began, cpu, k := elapsed(), cpuTime(), 0
		for commands := range slices.Chunk(l.calls, size) {
			if n := len(l.ends) - 10; n > 0 {
				m.Settle(l.ends[n-1])
				l.ends = slices.Delete(l.ends, 0, n)
			}
			job := []machine.Batch{{Time: l.now.Add(int64(len(commands)) * 1000), Commands: commands, Runs: h,
				Emit: func(i int, r *machine.Receipt) {
					if l.recent.Hear(m, r); today {
						l.past.Hear(i, r)
					}
					if *verify {
						h.runs[0].sum += hashOf(i, r, m.Written())
					}
				},
				Done: func() {
					if today {
						l.past.Note(m, commands)
					}
				}}}
			if left > 0 {
				job = append(job, machine.Batch{Time: l.now.Load(), Commands: sweep, Done: func() {
					if today {
						l.past.Note(m, sweep)
					}
				}})
			}
			before := m.Index()
			check(m.ApplyAll(job))
			if k++; *verify && k%7 == 0 {
				m.Rewind(before)
				l.past.Rewind(m)
				l.recent.Rewind(before, before)
				check(m.ApplyAll(job))
			}
			l.ends = append(l.ends, m.Index())
			l.recent.Publish(m.Index())
		}
		took, c := elapsed()-began, m.Clocks
		m.Rest()
		pprof.StopCPUProfile()
		ns := func(d time.Duration) int { return int(d) / n }
		if *verify {
			fmt.Printf("%s:%d index %d receipts %x chain %x digest %v usage %v | fast %d suspects %d again %d\n", f[1], size, m.Index(), func() (s uint64) {
				for i := range h.runs {
					s += h.runs[i].sum
				}
				return s
			}(), m.Chain(), m.Digest(), m.Usage(), c.Fast, c.Suspects, c.Again)
			continue
		}
		fmt.Printf("w=%d %s %s %d swept=%.2f %.0f k/s cpu %d | serial: plan %d turn %d clear %d merge %d sweep %d | shared: parse %d execute %d detect %d answer %d fold %d commit %d convert %d | fast %d%% suspects %.1f%% again %.2f%%\n",
			*workers, f[0], f[1], size, float64(left-m.Usage().Unconverted)/float64(n), float64(n)/took.Seconds()/1e3, ns(cpuTime()-cpu), ns(c.Plan), ns(c.Turn), ns(c.Clear), ns(c.CommitAlone), ns(c.Sweep),
			ns(c.Parse), ns(c.Execute), ns(c.Detect), ns(c.Answer), ns(c.Fold), ns(c.Commit), ns(c.Convert), 100*c.Fast/n, 100*float64(c.Suspects)/float64(n), 100*float64(c.Again)/float64(n))
	}
}
