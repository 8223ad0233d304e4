package replay

import (
	"bytes"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/sandbox"
)

// trickle is slow enough that a migration outlasts a version.
var trickle = pace{records: 5, every: 40}

func wholeHistory() plan {
	if testing.Short() {
		return plan{seed: 1, versions: []string{"v3-bad", "v5"}, calls: 2000, sweep: trickle}
	}
	versions := []string{"v1-bad", "v2", "v2-bad", "v3", "v3-bad", "v4", "v4-bad", "v5", "v5-bad"}
	return plan{seed: 1, versions: versions, calls: 4000, sweep: trickle}
}

func TestOneHistoryGivesOneResult(t *testing.T) {
	h := record(t, wholeHistory())
	t.Logf("%d commands on %d accounts: %v", len(h.steps), len(h.accounts), h.seen)
	for _, want := range []string{
		"bad_account", "unknown_account", "account_exists", "same_account", "bad_amount", "bad_units", "unknown_service",
		"unknown_zone", "unknown_offer", "insufficient_funds", "refund_exceeds_spent", "limit_reached",
		"a full pool", "an overrun", "a fraction", "a rollover", "a resend", sandbox.Trapped, sandbox.OutOfFuel,
		protocol.UnknownMethod, protocol.BadArguments, protocol.IDReused, protocol.DeadlinePassed,
	} {
		if h.seen[want] == 0 {
			t.Errorf("the history never met %s", want)
		}
	}
	for name, w := range map[string]way{
		"in the largest batches": {engine: compiler, batch: math.MaxInt},
		"in the interpreter":     {engine: interpreter, batch: 64},
		"with rewinds":           {engine: compiler, batch: 16, bits: 1, rewinds: true},
		"with restores":          {engine: compiler, batch: 16, bits: 10, restores: true},
		"on two workers":         {engine: compiler, batch: 64, bits: 4, workers: 2},
		"on many workers":        {engine: compiler, batch: math.MaxInt, workers: 8},
		"with everything":        {engine: compiler, batch: 40, workers: 4, bits: 5, rewinds: true, restores: true},
	} {
		t.Run(name, func(t *testing.T) { w.replay(t, h) })
	}
}

// The accounts agree with the model at the highest format level too, and a raise falls at one index however the log is run.
func TestARaiseGivesOneResult(t *testing.T) {
	h := record(t, plan{seed: 9, versions: []string{"v3-bad", "v5"}, calls: 2000, sweep: trickle, raise: true})
	if h.seen["a raise"] == 0 {
		t.Error("the history never met a raise")
	}
	way{engine: compiler, batch: math.MaxInt, workers: 8}.replay(t, h)
	way{engine: compiler, batch: 40, workers: 4, bits: 5, rewinds: true, restores: true}.replay(t, h)
	way{engine: interpreter, batch: 64}.replay(t, h)
}

func TestAccountsEndTheSameWheneverTheSweepCame(t *testing.T) {
	p := wholeHistory()
	p.seed, p.calls = 2, p.calls/2
	want := record(t, p).accounts
	for name, sweep := range map[string]pace{
		"at once":         {records: 4096, every: 1},
		"steadily":        {records: 1, every: 1},
		"at the very end": {every: math.MaxInt},
	} {
		p.sweep = sweep
		if got := record(t, p).accounts; !maps.Equal(got, want) {
			t.Errorf("swept %s, the accounts end differently", name)
		}
	}
}

func TestVersionsMayBeSkipped(t *testing.T) {
	paths := [][]string{{"v3-bad", "v5"}}
	if !testing.Short() {
		paths = append(paths, []string{"v3", "v5"}, []string{"v4", "v5-bad"}, []string{"v2", "v1", "v4-bad", "v3"})
	}
	for i, versions := range paths {
		t.Run(strings.Join(versions, ","), func(t *testing.T) {
			record(t, plan{seed: 3 + uint64(i), versions: versions, calls: 1000, sweep: trickle})
		})
	}
}

// A way is a set of choices that a replica may make for itself.
type way struct {
	engine   *loader
	batch    int // the most commands in one
	bits     int // of partitions; each restore chooses anew
	workers  int
	rewinds  bool
	restores bool
}

type replayer struct {
	t *testing.T
	way
	*rand.Rand
	steps      []step
	machine    *machine.Machine
	unsettled  []uint64 // the boundaries to which a rewind may go, oldest first
	migrations int      // restores in the middle of one
}

func (w way) replay(t *testing.T, h *history) {
	r := &replayer{t: t, way: w, Rand: rand.New(rand.NewPCG(uint64(w.batch), uint64(w.bits))), steps: h.steps, unsettled: []uint64{0}}
	r.machine = must(machine.New(h.genesis, machine.Options{Loader: w.engine, PartitionBits: w.bits, Workers: w.workers, Grain: 2}))(t)
	defer func() { r.machine.Close() }()
	for !r.done() {
		r.applyBatches()
		if w.rewinds && r.IntN(8) == 0 {
			r.rewind()
		}
		if w.restores && r.IntN(len(h.steps)) < 40*w.batch {
			r.restore()
		}
		if keep := r.IntN(12); keep < len(r.unsettled)-1 {
			r.unsettled = r.unsettled[len(r.unsettled)-1-keep:]
			r.machine.Settle(r.unsettled[0])
		}
	}
	if w.restores && r.migrations == 0 {
		t.Error("no snapshot fell inside a migration")
	}
}

func (r *replayer) done() bool { return r.machine.Index() == uint64(len(r.steps)) }

// applyBatches applies the next few batches together, and checks what they came to.
func (r *replayer) applyBatches() {
	var batches []machine.Batch
	steps, receipts := r.steps[r.machine.Index():], 0
	for n := 1 + r.IntN(4); n > 0 && len(steps) > 0; n-- {
		b := r.nextBatch(steps, &receipts)
		batches, steps = append(batches, b), steps[len(b.Commands):]
	}
	began := r.machine.Index()
	check(r.t, r.machine.ApplyAll(batches))
	if end := len(r.steps) - len(steps); r.machine.Index() != uint64(end) || receipts != end-int(began) {
		r.t.Fatalf("the commands from %d to %d got %d receipts, and led to index %d", began, end, receipts, r.machine.Index())
	}
	r.compare("some batches")
}

// nextBatch takes a few commands that share a time.
func (r *replayer) nextBatch(steps []step, receipts *int) machine.Batch {
	b := machine.Batch{Time: steps[0].time}
	for _, s := range steps[:min(len(steps), 1+r.IntN(r.batch))] {
		if s.time != b.Time {
			break
		}
		b.Commands = append(b.Commands, s.command)
	}
	b.Emit = func(i int, got *machine.Receipt) {
		if *receipts++; !sameReceipt(*got, steps[i].receipt) {
			r.t.Fatalf("index %d got %+v, not %+v", steps[i].after.index, *got, steps[i].receipt)
		}
	}
	b.Done = func() {
		r.unsettled = append(r.unsettled, r.machine.Index())
		r.compare("a batch")
	}
	return b
}

func (r *replayer) compare(after string) {
	if got := stateOf(r.machine); got.index > 0 && got != r.steps[got.index-1].after {
		r.t.Fatalf("after %s the state is\n%+v, not\n%+v", after, got, r.steps[got.index-1].after)
	}
}

// rewind follows a deposed leader for a batch, then undoes that and perhaps more.
func (r *replayer) rewind() {
	var astray [][]byte
	for _, s := range r.steps[r.machine.Index():min(int(r.machine.Index())+40, len(r.steps))] {
		if r.IntN(3) > 0 {
			astray = append(astray, s.command)
		}
	}
	sweep := command.Command{Body: command.Sweep{Records: 50}}
	later := r.machine.Time() + r.Int64N(90e9)
	check(r.t, r.machine.Apply(later, append(astray, sweep.Append(nil)), func(int, *machine.Receipt) {}))

	r.unsettled = r.unsettled[:1+r.IntN(len(r.unsettled))]
	r.machine.Rewind(r.unsettled[len(r.unsettled)-1])
	r.compare("a rewind")
}

// restore takes a snapshot, runs on before writing it, and goes on from what was written.
func (r *replayer) restore() {
	snapshot := r.machine.Snapshot()
	defer snapshot.Close()
	for i := r.IntN(4); i > 0 && !r.done(); i-- {
		r.applyBatches()
	}
	if r.rewinds {
		r.rewind()
	}
	var file bytes.Buffer
	must(snapshot.WriteTo(&file))(r.t)
	r.machine.Close()
	r.machine = must(machine.Restore(&file, machine.Options{Loader: r.engine, PartitionBits: 1 + r.IntN(10), Workers: r.workers, Grain: 2}))(r.t)
	r.unsettled = []uint64{r.machine.Index()}
	r.compare("a restore")
	if r.machine.Usage().Unconverted > 0 {
		r.migrations++
	}
}
