package machine

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
)

// moment is one command of a history, and what came of it.
type moment struct {
	time    int64
	command []byte
	receipt string
	after   outside
}

// author makes up a history, one command at a time, and keeps what its machine answers.
type author struct {
	*rand.Rand
	t       testing.TB
	m       *Machine
	keys    int // how many it uses; 0 means 100
	now     int64
	history []moment // by index; the first is genesis
	calls   []command.Command
}

func genesis(t testing.TB, seed uint64) Genesis {
	return Genesis{Seed: seed, Voters: 1, Module: variant(t, "whole"), Limits: settings.Limits{
		DigestEvery: 50, RecordBytes: 450, StateBytes: 45_000, ReceiptBytes: 2500, LongReceiptBytes: 500, SweepFuel: 200_000,
	}}
}

func start(t testing.TB, g Genesis, o Options) *Machine {
	t.Helper()
	if o.Loader == nil {
		o.Loader = new(loader)
	}
	m, err := New(g, o)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func (a *author) apply(c command.Command) {
	if a.IntN(8) == 0 {
		a.now += []int64{1e6, 1e9, 1e9, 3e9, 3e9, 20e9, 3600e9}[a.IntN(7)]
	}
	if activate, _ := c.Body.(command.Activate); activate.At != 0 { // The time may have jumped during staging, and a schedule for the past is refused.
		activate.At = max(activate.At, a.now+1)
		c.Body = activate
	}
	a.applyEncoded(c.Append(nil))
}

func (a *author) applyEncoded(command []byte) {
	now := moment{time: a.now, command: command}
	if err := a.m.Apply(a.now, [][]byte{now.command}, func(_ int, r *Receipt) { now.receipt = text(r) }); err != nil {
		a.t.Fatal(err)
	}
	a.m.Settle(a.m.Index())
	now.after = observe(a.m)
	a.history = append(a.history, now)
}

func text(r *Receipt) string { return fmt.Sprintf("%+v", *r) }

func (a *author) key() string { return "k" + strconv.Itoa(a.IntN(cmp.Or(a.keys, 100))) }

func (a *author) call() {
	if len(a.calls) > 0 && a.IntN(8) == 0 {
		a.apply(a.calls[max(len(a.calls)-1-a.IntN(40), 0)])
		return
	}
	calls := []struct{ method, args string }{
		{"add", fmt.Sprintf(`{"key": %q, "amount": %d}`, a.key(), a.IntN(30)-10)},
		{"move", fmt.Sprintf(`{"from": %q, "to": %q, "amount": %d}`, a.key(), a.key(), a.IntN(5))},
		{"spread", fmt.Sprintf(`{"key": %q, "amount": %d}`, a.key(), a.IntN(25))},
		{"crash", fmt.Sprintf(`{"key": %q}`, a.key())},
		{"set", fmt.Sprintf(`{"key": %q, "pad": %d}`, a.key(), []int{a.IntN(400), 500}[a.IntN(2)])},
		{"set", fmt.Sprintf(`{"key": %q, "note": %q}`, a.key(), []string{"panic", "swell", "fine"}[a.IntN(3)])},
		{"remove", fmt.Sprintf(`{"key": %q}`, a.key())},
		{"get", fmt.Sprintf(`{"key": %q}`, a.key())},
	}
	call := calls[a.IntN(len(calls))]
	if call.method == "crash" && a.IntN(8) > 0 { // a panic is slow in the interpreter
		call = calls[0]
	}
	c := command.Command{Body: command.Call{Method: call.method, Args: arguments(a.t, a.m, call.method, call.args)}}
	if a.IntN(4) > 0 {
		copy(c.ID[:], strconv.Itoa(a.IntN(1000)))
		c.Deadline = a.now + []int64{0, 5e9, 60e9, 60e9, 7200e9}[a.IntN(5)]
	}
	a.calls = append(a.calls, c)
	a.apply(c)
}

func arguments(t testing.TB, m *Machine, method, json string) []byte {
	d := m.Catalog().Versions[0].Description
	i, _ := d.Method(method)
	args, err := d.Methods[i].Args.FromJSON(nil, []byte(json))
	if err != nil {
		t.Fatal(err)
	}
	return args
}

// busy orders n calls, with small sweep steps among them.
func (a *author) busy(n int) {
	for range n {
		if a.call(); a.IntN(5) == 0 {
			a.apply(command.Command{Body: command.Sweep{Records: uint32(1 + a.IntN(20))}})
		}
	}
}

func (a *author) sweepToTheEnd() {
	for g := a.m.Catalog().Migration; g != nil && !g.Swept(); g = a.m.Catalog().Migration {
		a.apply(command.Command{Body: command.Sweep{Records: 60}})
		a.busy(2)
	}
}

func (a *author) upgrade(name string, repair bool) {
	a.activate(name, command.Activate{Repair: repair})
}

func (a *author) activate(name string, c command.Activate) {
	chunks := chunksOf(variant(a.t, name))
	for _, i := range a.Perm(len(chunks)) {
		a.apply(chunks[i])
	}
	a.apply(command.Command{Body: command.Ready{Module: moduleOf(chunks), Voter: 1}})
	c.Module, c.Replaces = moduleOf(chunks), a.m.Catalog().Active().Number
	a.apply(command.Command{Body: c})
}

// compose returns a history that passes through two migrations, a price change and a repair.
func compose(t *testing.T, seed uint64) []moment {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 1)), t: t, m: start(t, genesis(t, seed), Options{})}
	defer a.m.Close()
	a.history = []moment{{after: observe(a.m)}}
	a.busy(500)
	a.upgrade("tenths", false)
	a.busy(50)
	a.upgrade("fixed", false)
	a.sweepToTheEnd()
	a.upgrade("hundredths", false) // refused: some records are stuck
	a.upgrade("fixed", true)
	a.sweepToTheEnd()
	a.upgrade("hundredths", false)
	a.sweepToTheEnd()
	a.busy(20)
	if c := a.m.Catalog(); len(c.Versions) != 5 || !c.Versions[3].Repair || c.Migration != nil {
		t.Fatalf("the history did not go as planned:\n%s", describe(c))
	}
	for _, reason := range []string{protocol.RecordStuck, protocol.IDReused, protocol.ReceiptsFull, protocol.DeadlinePassed, protocol.MigrationRunning, protocol.RecordTooLarge} {
		if !slices.ContainsFunc(a.history, func(m moment) bool { return strings.Contains(m.receipt, reason) }) {
			t.Fatalf("the history never met %s", reason)
		}
	}
	return a.history
}

// replay applies the next commands of a history in one batch, and checks what comes of them.
func replay(t *testing.T, m *Machine, history []moment, most int) {
	t.Helper()
	next := history[m.Index()+1:]
	var batch [][]byte
	for len(batch) < min(most, len(next)) && next[len(batch)].time == next[0].time {
		batch = append(batch, next[len(batch)].command)
	}
	err := m.Apply(next[0].time, batch, func(i int, r *Receipt) {
		if got := text(r); got != next[i].receipt {
			t.Fatalf("index %d answered\n%s\nand should have answered\n%s", m.Index(), got, next[i].receipt)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	expect(t, m, history)
}

func expect(t *testing.T, m *Machine, history []moment) {
	t.Helper()
	if got, want := observe(m), history[m.Index()].after; got != want {
		t.Fatalf("the machine is\n%+v\nand should be\n%+v", got, want)
	}
}

// A replica that batches differently, has other partitions, strays down branches
// that are then rewound, converts ahead and writes snapshots late, still sees the same history.
func TestRewindLeavesNoTrace(t *testing.T) {
	t.Parallel()
	for seed := range uint64(seeds()) {
		replayAstray(t, compose(t, seed), seed)
	}
}

func replayAstray(t *testing.T, history []moment, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 2))
	m := start(t, genesis(t, seed), Options{PartitionBits: int(seed * 3 % 10), TraceSteps: 100, Workers: 4 - int(seed%4), Grain: 1})
	boundaries := []uint64{0} // from the last one settled
	var snapshots []*Snapshot
	for m.Index() < uint64(len(history)-1) {
		switch r.IntN(12) {
		case 0:
			stray(t, m, history, r)
		case 1:
			boundaries = boundaries[:max(len(boundaries)-r.IntN(5), 1)]
			m.Rewind(boundaries[len(boundaries)-1])
		case 2, 3:
			boundaries = boundaries[r.IntN(len(boundaries)):]
			m.Settle(boundaries[0])
		case 4:
			if snapshots = append(snapshots, m.Snapshot()); len(snapshots) > 2 {
				expectSnapshot(t, snapshots[0], history)
				snapshots = snapshots[1:]
			}
		case 5:
			convertAhead(m)
		default:
			replay(t, m, history, 1+r.IntN(20))
			boundaries = append(boundaries, m.Index())
		}
		expect(t, m, history)
		for _, step := range m.Trace(0, m.Index()) {
			if step.Chain != history[step.Index].after.Chain {
				t.Fatalf("the trace has another chain at index %d", step.Index)
			}
		}
	}
	m.Close()
	for _, s := range snapshots {
		expectSnapshot(t, s, history)
	}
}

// convertAhead prepares all that lies ahead of the sweep, which idle workers may or may not find the time for.
func convertAhead(m *Machine) {
	if g := m.catalog.Migration; g != nil {
		m.running.sweep.Lend([]byte(g.Cursor), 128)
		for m.running.sweep.Prepare(m.workers[0].conversion, math.MaxInt64, func() bool { return false }) {
		}
	}
}

func seeds() int {
	if testing.Short() {
		return 1
	}
	return 4
}

// stray applies commands that the history lacks at this point, and rewinds them.
func stray(t *testing.T, m *Machine, history []moment, r *rand.Rand) {
	index := m.Index()
	for range 1 + r.IntN(3) {
		var batch [][]byte
		for range 1 + r.IntN(10) {
			batch = append(batch, history[min(int(index)+1+r.IntN(60), len(history)-1)].command)
		}
		if err := m.Apply(m.Time()+r.Int64N(40e9), batch, nil); err != nil {
			t.Fatal(err)
		}
	}
	m.Rewind(index)
}

func expectSnapshot(t *testing.T, s *Snapshot, history []moment) {
	m := restore(t, save(t, s), Options{Loader: new(loader)})
	defer m.Close()
	if expect(t, m, history); m.Index() != s.Index() {
		t.Fatalf("a snapshot of index %d restored index %d", s.Index(), m.Index())
	}
}

// Each command runs on a machine that was restored just before it.
func TestRestoreAtEveryIndex(t *testing.T) {
	t.Parallel()
	replayRestored(t, compose(t, 100), 100)
}

func replayRestored(t *testing.T, history []moment, seed uint64) {
	m := start(t, genesis(t, seed), Options{})
	for m.Index() < uint64(len(history)-1) {
		replay(t, m, history, 1)
		if testing.Short() && m.Index()%20 != 0 {
			continue
		}
		saved := save(t, m.Snapshot())
		m.Close()
		m = restore(t, saved, Options{Loader: new(loader), PartitionBits: int(m.Index() % 5)})
		expect(t, m, history)
	}
	m.Close()
}

func TestTraceNamesTheKeysWritten(t *testing.T) {
	m := start(t, genesis(t, 1), Options{TraceSteps: 2})
	defer m.Close()
	for _, args := range []string{`{"from": "a", "to": "b"}`, `{"from": "c", "to": "d"}`, `{"from": "e", "to": "f", "amount": 1}`} {
		c := command.Command{Body: command.Call{Method: "move", Args: arguments(t, m, "move", args)}}
		if err := m.Apply(0, [][]byte{c.Append(nil)}, nil); err != nil {
			t.Fatal(err)
		}
	}
	got := m.Trace(1, 10)
	want := []Step{{2, got[0].Chain, []string{"d", "c"}}, {3, m.Chain(), nil}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("Trace = %v, want %v", got, want)
	}
}
