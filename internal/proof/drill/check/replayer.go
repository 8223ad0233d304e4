package check

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/workload"
)

const (
	// A batch is long enough that waiting for its last lane costs little, and
	// short enough that its transfers do not join most of its accounts.
	batchLength = 1 << 15
	// There are many more lanes than cores, since a hot account makes its lane long.
	laneCount = 127
	// So many consecutive accounts share a lane, since they lie together in memory.
	neighbours = 16
	// No command of the load sets a timer sooner than this.
	soonestTimer = time.Hour
)

// A step is one answered command.
type step struct {
	op workload.Op
	history.Receipt
	inDoubt bool // the model runs it, but cannot know its answer
}

// replayer runs commands through the model on every core, and compares the answers.
//
// A command depends only on the version, on its logged time, and on the earlier
// commands on its own accounts. So a batch is dealt into lanes such that all commands
// on an account, and on any account that a transfer in the batch joins to it, share a lane.
// Each lane runs in order of index, and a batch ends before the next begins or the
// version changes, and before a timer or a job runs. Every answer is therefore the one that a single thread would get.
type replayer struct {
	run        *Run
	violations *Violations
	ledger     *model.Ledger
	version    uint32  // the cluster's number for the ledger's
	calm       int64   // no timer is due before this logged time
	trails     *Trails // of the model's steps and events, if the feed was read

	filling, running batch
	busy             sync.WaitGroup // with running
	lanes            [laneCount]lane
}

type batch struct {
	steps  []step
	byLane [laneCount][]*step
}

// A lane keeps its own counts, so that it needs no lock.
type lane struct {
	money   money
	checked int
}

func newReplayer(run *Run, violations *Violations) *replayer {
	p := &replayer{run: run, violations: violations, version: 1}
	p.ledger = model.NewFor(run.People.First(), uint64(run.People.Accounts)).StartOn(run.Versions[0].Rules)
	if run.Fed != nil {
		p.trails = NewTrails(run.People)
		p.trails.EndAt(run.Fed.end)
		p.ledger.Publish = func(line model.Line) { p.trails.Add(p.version, line) }
	}
	return p
}

func (p *replayer) add(s step) {
	if s.Time >= p.calm {
		p.advance(time.Unix(0, s.Time))
	}
	if s.op.Kind == workload.Enrol {
		p.calm = min(p.calm, max(int64(s.op.Made), s.Time/1e9+1)*1e9)
	}
	if p.filling.steps = append(p.filling.steps, s); len(p.filling.steps) == batchLength {
		p.launch()
	}
}

// advance runs the commands so far, and then the timers that are due by a time.
func (p *replayer) advance(to time.Time) {
	p.drain()
	p.ledger.Advance(to)
	p.calm = min(p.ledger.NextDue().UnixNano(), to.Add(soonestTimer-time.Second).UnixNano())
}

func (p *replayer) take(t turn) error {
	p.drain()
	err := t.apply(p.ledger)
	if t.version != nil {
		p.version++
	}
	p.calm = 0 // A job may have set timers.
	return err
}

func (p *replayer) drain() {
	p.launch()
	p.busy.Wait()
}

// flush checks what is left, and returns how many answers were compared since the last flush.
func (p *replayer) flush() (checked int) {
	p.drain()
	for i := range p.lanes {
		checked, p.lanes[i].checked = checked+p.lanes[i].checked, 0
	}
	return checked
}

// money sums up the lanes, after a flush.
func (p *replayer) money() *money {
	var sum money
	for i := range p.lanes {
		sum.merge(&p.lanes[i].money)
	}
	return &sum
}

// launch starts the batch that has been filled, once the one before it has ended.
func (p *replayer) launch() {
	p.filling.deal()
	p.busy.Wait()
	p.running, p.filling = p.filling, p.running
	p.filling.steps = p.filling.steps[:0]
	var taken atomic.Int32
	for range runtime.GOMAXPROCS(0) {
		p.busy.Go(func() {
			for n := taken.Add(1); n <= laneCount; n = taken.Add(1) {
				for _, s := range p.running.byLane[n-1] {
					p.replay(&p.lanes[n-1], s)
				}
			}
		})
	}
}

func (b *batch) deal() {
	joined, ranges := partners{}, 0
	for i := range b.steps {
		switch op := &b.steps[i].op; {
		case op.Kind == workload.Transfer:
			joined.join(op.Account, op.To)
		case op.Kind.Ranges():
			ranges++
		}
	}
	for n := range b.byLane {
		b.byLane[n] = b.byLane[n][:0]
	}
	for i := range b.steps {
		s, n := &b.steps[i], uint32(0)
		if ranges == 0 || ranges == len(b.steps) { // two ranges are the same or apart, but any other command may use their accounts
			n = joined.root(s.op.Account) / neighbours % laneCount
		}
		b.byLane[n] = append(b.byLane[n], s)
	}
}

func (p *replayer) replay(l *lane, s *step) {
	args := p.run.People.Args(s.op)
	want := p.ledger.Apply(time.Unix(0, s.Time), args)
	if final, ok := args.(*model.AccountArgs); ok {
		p.ledger.Discard(final.Account) // so that one read twice cannot stand in for another
	}
	got, err := p.run.answer(s.op, &s.Receipt, args.Method())
	if err != nil {
		p.violations.Addf("answer", "the reply to %s at index %d cannot be read: %v", describe(args), s.Index, err)
		return
	}
	if l.money.add(args, got, p.violations); s.inDoubt {
		return
	}
	if l.checked++; !agrees(s.op, &s.Receipt, got, want) {
		var shown fmt.Stringer = got
		if s.op.Kind == workload.Summary {
			shown = reread{p.run, args}
		}
		p.violations.Addf("answer", "%s at index %d, version %d, got %v; the model says %v", describe(args), s.Index, s.Version, shown, want)
	}
}

// partners is a union-find of accounts. One that is absent is its own root.
type partners map[uint32]uint32

func (p partners) root(account uint32) uint32 {
	parent, ok := p[account]
	if !ok {
		return account
	}
	root := p.root(parent)
	if root != parent {
		p[account] = root
	}
	return root
}

func (p partners) join(from, to uint32) {
	if from, to = p.root(from), p.root(to); from != to {
		p[to] = from
	}
}
