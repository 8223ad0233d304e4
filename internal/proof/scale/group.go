package main

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/replica/recent"
)

var (
	self      = flag.Int("self", 0, "which executor this is")
	firstCore = flag.Int("first-core", 1, "of executor 0; run the head on another, with taskset")
	rewinds   = flag.Bool("rewinds", false, "local undoes some batches, and applies them again")
	plant     = flag.Bool("plant", false, "executors spoil a record that they send, which the check must notice")
)

func init() {
	modes["executor"] = executor
	modes["group"] = func() { g := newGroup(); defer g.close(); compare("group", g) }
	modes["local"] = func() { compare(map[bool]string{false: "local", true: "thin"}[*thin], newLocal(*workers)) }
	// serial makes the state, and the results that the others must get, one command at a time.
	modes["serial"] = func() {
		m := newMachine(8)
		provision(m)
		w := bufio.NewWriterSize(must(os.Create(filepath.Join(*dir, "state"))), 1<<20)
		must(m.Snapshot().WriteTo(w))
		check(w.Flush())
		l := newLocal(1)
		l.oneByOne = true
		compare("serial", l)
	}
}

func state() io.Reader { return must(os.Open(filepath.Join(*dir, "state"))) }

// An engine applies batches, each no sooner than a gap after the one before. It returns notes.
type engine interface {
	state() *machine.Machine
	run(batches []machine.Batch, gap time.Duration, hide uint64) string
	other(time int64, command []byte)
	whole() bool
}

var scenarios = []struct {
	name string
	traffic
	hide    uint64
	upgrade bool
}{
	{name: "warm-up", traffic: usual},
	{name: "3%", traffic: usual},
	{name: "50%", traffic: traffic{transfers: 0.5, hot: 0.01, hotAccounts: 1}},
	{name: "hot", traffic: traffic{transfers: 0.03, hot: 0.3, hotAccounts: 1, payHot: 1}},    // 30% of calls, and every transfer pays it
	{name: "pools", traffic: traffic{transfers: 0.5, hot: 0.1, hotAccounts: 8, payHot: 0.5}}, // 2.5% of calls are between two of eight
	{name: "missed", traffic: usual, hide: 30},                                               // 0.1% of calls use a key that nobody guessed
	{name: "upgrade", traffic: usual, upgrade: true},                                         // records are converted on touch; no sweep
}

func compare(mode string, e engine) {
	m, now, feed := e.state(), int64(launch), recent.New(256<<20)
	var receipts uint64
	var buf []byte
	hear := func(_ int, r *machine.Receipt) {
		feed.Hear(m, r)
		buf = append(append(append(le.AppendUint64(buf[:0], r.Index), byte(r.Version), byte(r.Outcome)), r.Reason...), r.Reply...)
		receipts = xxh3.HashSeed(buf, receipts)
	}
	for i, s := range scenarios {
		if s.upgrade {
			for _, c := range upgradeCommands("v3", 1) {
				e.other(now, c)
			}
		}
		for j, pace := range []struct {
			name         string
			calls, batch int
			gap          time.Duration
		}{{"full", 800_000, 1500, 0}, {"100k/s", 100_000, 200, 2 * time.Millisecond}, {"400k/s", 400_000, 800, 2 * time.Millisecond}} {
			if j > 0 && i == 0 || j == 2 && i > 2 {
				continue
			}
			name := filepath.Join(*dir, fmt.Sprint("calls-", i, "-", j))
			if mode == "serial" {
				check(os.WriteFile(name, s.calls(nil, 1+3*i+j, now, pace.calls), 0o644))
			}
			var batches []machine.Batch
			var waits []time.Duration
			var began time.Duration
			for commands := range slices.Chunk(split(nil, must(os.ReadFile(name))), pace.batch) {
				now += int64(pace.batch) * 1000
				batches = append(batches, machine.Batch{Time: now, Commands: commands, Emit: hear,
					Done: func() { waits = append(waits, elapsed()-began-time.Duration(len(waits))*pace.gap) }})
			}
			if *profile != "" && j == 0 {
				check(pprof.StartCPUProfile(must(os.Create(fmt.Sprint(*profile, i)))))
			}
			debug.FreeOSMemory()
			cpu := cpuTime()
			began = elapsed()
			notes := e.run(batches, pace.gap, s.hide)
			took := waits[len(waits)-1] + time.Duration(len(waits)-1)*pace.gap
			cpu = cpuTime() - cpu
			pprof.StopCPUProfile()
			got := fmt.Sprintf("receipts %x, chain %x, digest %v, %+v", receipts, m.Chain(), m.Digest(), m.Usage())
			if mode == "serial" {
				check(os.WriteFile(name+".expected", []byte(got), 0o644))
			}
			equal := got == string(must(os.ReadFile(name+".expected"))) && e.whole()
			fmt.Printf("%s %d %-8s %-7s %5.0f k/s; %s; cpu-µs %.2f; %s equal=%v\n", mode, *workers, s.name, pace.name,
				float64(pace.calls)/took.Seconds()/1e3, quantiles(waits), cpu.Seconds()*1e6/float64(pace.calls), notes, equal)
			if !equal {
				return
			}
		}
	}
}

// local is one machine.
type local struct {
	m        *machine.Machine
	oneByOne bool
}

func newLocal(workers int) *local {
	m := must(machine.Restore(state(), machine.Options{Loader: compiler, Workers: workers, Thin: *thin}))
	m.ReserveReceipts()
	return &local{m: m}
}

func (l *local) state() *machine.Machine { return l.m }
func (l *local) whole() bool             { return true }
func (l *local) other(time int64, c []byte) {
	check(l.m.Apply(time, [][]byte{c}, nil))
}

func (l *local) run(batches []machine.Batch, gap time.Duration, _ uint64) string {
	if l.oneByOne {
		for _, b := range batches {
			for i := range b.Commands {
				check(l.m.Apply(b.Time, b.Commands[i:i+1], b.Emit))
				l.m.Settle(l.m.Index())
			}
			b.Done()
		}
		return ""
	}
	for began, next := elapsed(), 0; next < len(batches); {
		n := 0
		for n < 2 && next+n < len(batches) && time.Duration(next+n)*gap <= elapsed()-began {
			n++
		}
		if n == 0 {
			poll(nil, time.Duration(next)*gap-(elapsed()-began), nil)
			continue
		}
		before := l.m.Index()
		check(l.m.ApplyAll(batches[next : next+n]))
		if *rewinds && next%16 == 0 {
			l.m.Rewind(before)
			for _, b := range batches[next : next+n] {
				check(l.m.Apply(b.Time, b.Commands, nil))
			}
		}
		l.m.Settle(before)
		next += n
	}
	return ""
}

// group is the head of some executor processes.
type group struct {
	head     *machine.Head
	links    []*link
	children []*exec.Cmd
	number   uint64 // of the last flight sent
	settled  uint64
	last     []census
}

// A census is an executor's totals.
type census struct {
	sum              table.Sum
	cpu, sent, heard int64
}

func newGroup() *group {
	g := new(group)
	for i := range *workers {
		c := exec.Command("taskset", append([]string{"-c", fmt.Sprint(*firstCore + i), os.Args[0], "executor", "-self", fmt.Sprint(i)}, os.Args[2:]...)...)
		c.Stdout, c.Stderr = os.Stdout, os.Stderr
		check(c.Start())
		g.children, g.links = append(g.children, c), append(g.links, dial(i, *workers))
	}
	g.head = must(machine.NewHead(state(), compiler, *workers))
	g.last = g.census()
	return g
}

func (g *group) close() {
	for _, l := range g.links {
		l.file.Close()
	}
	for _, c := range g.children {
		c.Wait()
	}
}

func (g *group) state() *machine.Machine { return g.head.Machine }

func (g *group) census() (all []census) {
	for _, l := range g.links {
		l.send([]byte{'S'})
	}
	for _, l := range g.links {
		for l.next() == nil {
			check(poll(g.links, time.Millisecond, nil))
		}
		b := l.next()
		l.drop()
		all = append(all, census{table.ParseSum(b), int64(le.Uint64(b[16:])), int64(le.Uint64(b[24:])), int64(le.Uint64(b[32:]))})
	}
	return all
}

// whole reports whether the executors' records add up to the head's sum.
func (g *group) whole() bool {
	var sum table.Sum
	for _, c := range g.last {
		sum = sum.Plus(c.sum)
	}
	return sum == g.head.Sum()
}

// other applies a command that is no call, on every process, between two flights.
func (g *group) other(time int64, c []byte) {
	for _, l := range g.links {
		l.send(le.AppendUint64([]byte{'X'}, uint64(time)), c)
	}
	check(g.head.Apply(time, [][]byte{c}, nil))
	g.last = g.census()
}

type flight struct {
	*machine.Flight
	number  uint64
	awaited int
	missed  bool
}

func (g *group) run(batches []machine.Batch, gap time.Duration, hide uint64) string {
	const window = 8
	var flights []*flight
	var sent, heard int64
	for _, l := range g.links {
		sent, heard = sent-l.sent, heard-l.heard
	}
	out, calls, rewinds := make([][]byte, len(g.links)), 0, 0
	g.head.Hide = hide
	launch := func(f *flight) {
		g.number++
		f.number, f.awaited, f.missed = g.number, len(out), false
		for i := range out {
			out[i] = le.AppendUint64(le.AppendUint64(le.AppendUint64(append(out[i][:0], 'B'), f.number), g.settled), uint64(f.Time))
		}
		g.head.Route(f.Flight, out)
		for i, l := range g.links {
			l.send(out[i])
		}
	}
	for began, next := elapsed(), 0; next < len(batches) || len(flights) > 0; {
		for i, l := range g.links {
			for b := l.next(); b != nil; b = l.next() {
				f := flights[le.Uint64(b)-flights[0].number]
				f.missed, f.awaited = g.head.Hear(f.Flight, i, b[8:]) || f.missed, f.awaited-1
				l.drop()
			}
		}
		wait := time.Second
		if next < len(batches) && len(flights) < window && !slices.ContainsFunc(flights, func(f *flight) bool { return f.missed }) {
			wait = time.Duration(next)*gap - (elapsed() - began)
		}
		switch {
		case wait <= 0:
			flights = append(flights, &flight{Flight: must(g.head.Admit(batches[next]))})
			launch(flights[len(flights)-1])
			calls, next = calls+len(batches[next].Commands), next+1
		case len(flights) == 0 || flights[0].awaited > 0:
		case !flights[0].missed:
			check(g.head.Turn(flights[0].Flight))
			g.head.Settle(g.head.Index())
			g.settled, flights, wait = flights[0].number, flights[1:], 0
		case !slices.ContainsFunc(flights, func(f *flight) bool { return f.awaited > 0 }):
			for _, l := range g.links {
				l.send(le.AppendUint64([]byte{'R'}, flights[0].number))
			}
			for _, f := range flights {
				launch(f)
			}
			rewinds++
		}
		check(poll(g.links, wait, nil))
	}
	for _, l := range g.links {
		sent, heard = sent+l.sent, heard+l.heard
	}
	now := g.census()
	var cpu, busiest, bytes int64
	for i, c := range now {
		was := g.last[i]
		cpu, busiest, bytes = cpu+c.cpu-was.cpu, max(busiest, c.cpu-was.cpu), max(bytes, c.sent-was.sent, c.heard-was.heard)
	}
	g.last = now
	n := float64(calls)
	return fmt.Sprintf("executors' cpu-µs %.2f, busiest %.2f; bytes a call: head out %.0f in %.0f, busiest executor %.0f; rewinds %d;",
		float64(cpu)/n/1e3, float64(busiest)/n/1e3, float64(sent)/n, float64(heard)/n, float64(bytes)/n, rewinds)
}

func executor() {
	n := *workers
	links := make([]*link, n+1) // the last is the head's
	listener := must(net.Listen("tcp", address(*self)))
	for i := range *self {
		links[i] = dial(i, *self)
	}
	for range n - *self {
		c, who := must(listener.Accept()), []byte{0}
		must(io.ReadFull(c, who))
		links[who[0]] = newLink(c)
	}
	listener.Close()
	program("v1")
	program("v3")
	e, head := must(machine.NewExecutor(state(), compiler, *self, n)), links[n]
	e.Report = func(number uint64, report []byte) { head.send(le.AppendUint64(nil, number), report) }
	for {
		var held *link
		for b := head.next(); b != nil; b = head.next() {
			if b[0] != 'B' && !e.Idle() {
				held = head
				break
			}
			switch head.drop(); b[0] {
			case 'B':
				e.Take(le.Uint64(b[1:]), le.Uint64(b[9:]), int64(le.Uint64(b[17:])), b[25:])
			case 'R':
				e.RewindFlights(le.Uint64(b[1:]))
			case 'X':
				e.Commit()
				check(e.Apply(int64(le.Uint64(b[1:])), [][]byte{b[9:]}, nil))
			case 'S':
				var sent, heard int64
				for _, l := range links {
					if l != nil {
						sent, heard = sent+l.sent, heard+l.heard
					}
				}
				head.send(le.AppendUint64(le.AppendUint64(le.AppendUint64(e.Sum().Append(nil), uint64(cpuTime())), uint64(sent)), uint64(heard)))
			}
		}
		for _, l := range links[:n] {
			for b := l.next(); b != nil; b = l.next() {
				e.Receive(b)
				l.drop()
			}
		}
		flush := func() {
			for i, records := range e.ToPeers {
				if len(records) > 0 {
					if *plant {
						records[len(records)-1] ^= 1
					}
					links[i].send(records)
					e.ToPeers[i] = records[:0]
				}
			}
		}
		flush()
		wait := time.Second
		if must(e.Run(32)) || held != nil && e.Idle() {
			wait = 0
		}
		flush()
		if poll(links, wait, held) != nil {
			return
		}
	}
}
