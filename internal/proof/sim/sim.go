// Package sim runs whole clusters of the production replica, state machine and
// sandbox in one goroutine, over a simulated network, disks and clocks.
//
// A seed decides everything: the cluster's size, the network's delays and losses,
// each fault and each command. So a failure replays exactly. A run has two phases: a
// storm of faults and upgrades, and then a calm in which the cluster must finish all
// that it was given. It is judged by what clients were told (check.go), and by what is
// on the wire and the disks (oracle.go).
package sim

import (
	"container/heap"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica"
)

// epoch is the true time at which every run starts.
var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

const (
	stormLasts = 8 * time.Second
	calmLasts  = 60 * time.Second // at most
)

// Violation is a broken promise.
type Violation struct {
	Kind   string
	At     time.Duration
	Detail string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s at %v: %s", v.Kind, v.At, v.Detail) }

// Stats counts what happened in a run, by name.
type Stats map[string]int

// world is one run.
type world struct {
	sweepRecords int64 // in a step, unless the seed is to choose

	rng    *rand.Rand
	now    time.Duration
	events events
	serial uint64
	trace  io.Writer
	stats  Stats
	watch  func(*boot) // if it is not nil, it sees a replica after each event on its loop

	rules    *Rules
	file     cluster.File
	machines []*host // by voter
	weather
	network
	fleet
	changes
	oracle
	history
}

// Run simulates one seed. If trace is not nil, it gets the replicas' logs and
// the faults. The error is a *Violation.
func Run(rules *Rules, seed uint64, trace io.Writer) (Stats, error) {
	rng := rand.New(rand.NewPCG(seed, 0))
	return newWorld(rules, rng, []int{3, 5, 7, 7}[rng.IntN(4)], trace).playStorm()
}

func (w *world) playStorm() (Stats, error) {
	return w.stats, w.play(w.pickSizes(), func() {
		w.brewStorm()
		w.startClients()
		w.runFor(stormLasts)
		w.calm()
		w.audit()
	})
}

func newWorld(rules *Rules, rng *rand.Rand, voters int, trace io.Writer) *world {
	w := &world{rng: rng, rules: rules, trace: trace, stats: Stats{}, oracle: newOracle()}
	for i := range voters {
		w.file.Replicas = append(w.file.Replicas, cluster.Replica{Name: fmt.Sprint("r", i+1), Site: siteOf(i + 1)})
	}
	w.machines = make([]*host, voters+1)
	w.byName = map[string]*host{}
	w.cut = make([]uint64, voters+1)
	return w
}

// play starts the replicas on their first disks, and runs a script.
func (w *world) play(sizes replica.Sizes, script func()) (err error) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case *Violation:
			err = p
		default:
			err = &Violation{"panic", w.now, fmt.Sprintf("%v\n%s", p, debug.Stack())}
			return // the replicas may be in no state to close
		}
		for _, h := range slices.Concat(w.machines[1:], w.observers) {
			h.crash()
		}
	}()
	first := w.firstDisk()
	for voter := 1; voter <= w.voters(); voter++ {
		h := &host{w: w, voter: voter, home: voter, who: w.file.Voter(voter), disk: first, images: []image{first}, sizes: sizes}
		w.machines[voter], w.byName[h.who.Name] = h, h
	}
	w.each((*host).start)
	w.every(50*time.Millisecond, w.pollStatus)
	script()
	return nil
}

// siteOf puts seven voters at three sites of 3, 2 and 2.
func siteOf(voter int) string { return string(rune('A' + (voter-1)%3)) }

func (w *world) voters() int    { return len(w.file.Replicas) }
func (w *world) majority() int  { return w.voters()/2 + 1 }
func (w *world) anyHost() *host { return w.machines[1+w.rng.IntN(w.voters())] }

func (w *world) each(f func(*host)) {
	for _, h := range w.machines[1:] {
		f(h)
	}
}

func (w *world) fail(kind, format string, args ...any) {
	panic(&Violation{kind, w.now, fmt.Sprintf(format, args...)})
}

// note counts an event, and traces it.
func (w *world) note(what string, args ...any) {
	if w.stats[what]++; w.trace != nil {
		fmt.Fprintln(w.trace, append([]any{w.now, "***", what}, args...)...)
	}
}

func (w *world) logger(name string) *slog.Logger {
	if w.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	simulated := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Duration("t", w.now)
		}
		return a
	}
	return slog.New(slog.NewTextHandler(w.trace, &slog.HandlerOptions{ReplaceAttr: simulated})).With("replica", name)
}

func (w *world) chance(p float64) bool { return p > 0 && w.rng.Float64() < p }

// upTo returns a duration below d.
func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rng.Int64N(int64(max(d, 1))))
}

func pick[T any](w *world, from ...T) T { return from[w.rng.IntN(len(from))] }

func (w *world) after(d time.Duration, f func()) {
	w.serial++
	heap.Push(&w.events, event{w.now + d, w.serial, f})
}

// every calls f at intervals, for the rest of the run.
func (w *world) every(d time.Duration, f func()) {
	w.after(d, func() { f(); w.every(d, f) })
}

func (w *world) runFor(d time.Duration) { w.runUntil(d, func() bool { return false }) }

// runUntil reports whether done came true within the limit.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; !done(); {
		if w.now >= end {
			return false
		}
		for stop := w.now + time.Millisecond; w.now < stop; {
			e := heap.Pop(&w.events).(event)
			w.now = e.at
			e.run()
		}
	}
	return true
}

type event struct {
	at     time.Duration
	serial uint64
	run    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
