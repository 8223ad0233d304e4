package check

import (
	"cmp"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/proof/drill/history"
)

// The search is exponential in the commands that wait at once, so the sample is
// the busiest accounts that are not too busy, and each search has a time limit.
const (
	sampleSize   = 200
	mostCommands = 300
	searchLimit  = 3 * time.Second
)

// Census counts each account's commands, to choose a Sample by.
type Census []uint32

// Add counts one record. Any goroutine may call it.
func (c Census) Add(r *history.Record) {
	for account := range r.Op.Accounts {
		atomic.AddUint32(&c[account], 1)
		if r.Fate == history.Unknown {
			atomic.AddUint32(&c[account], mostCommands) // it has no logged time to replay it at
		}
	}
}

// Sample holds the histories of a few accounts, for a second opinion: Porcupine
// searches for an order that explains each, and is never told an index.
// In its place, each record has the number of upgrades and jobs that came before it.
type Sample struct {
	run       Run
	turns     []turn
	histories map[uint32][]history.Record
}

// NewSample chooses the accounts.
func NewSample(run Run, census Census) *Sample {
	var byCount [mostCommands + 1][]uint32
	for account, count := range census {
		if count <= mostCommands && len(byCount[count]) < sampleSize {
			byCount[count] = append(byCount[count], uint32(account))
		}
	}
	accounts := slices.Concat(byCount[:]...)
	s := &Sample{run: run, turns: soundTurns(run), histories: map[uint32][]history.Record{}}
	for _, account := range accounts[max(len(accounts)-sampleSize, 0):] {
		s.histories[account] = nil
	}
	return s
}

// soundTurns has no bad version. Whether one fails depends on names, and outside's is not the real one.
func soundTurns(run Run) []turn {
	run.Versions = slices.Clone(run.Versions)
	for i := range run.Versions {
		run.Versions[i].Rules.Bad = false
	}
	return run.turns()
}

// turnsBefore goes by the version that r names. Only its index can tell which jobs came first.
func (s *Sample) turnsBefore(r *history.Record) uint64 {
	turns := uint64(r.Version - 1)
	for _, job := range s.run.Jobs {
		if job.Index < r.Index {
			turns++
		}
	}
	return turns
}

// Add keeps an answered record, if it touches the sample.
func (s *Sample) Add(r *history.Record) {
	for account := range r.Op.Accounts {
		if records, ok := s.histories[account]; ok {
			kept := *r
			kept.Index, kept.Refusal, kept.Again = s.turnsBefore(r), nil, history.Receipt{}
			kept.Reason, kept.Reply = slices.Clone(r.Reason), slices.Clone(r.Reply)
			s.histories[account] = append(records, kept)
		}
	}
}

// Check searches each history, and returns how many it found linearizable and
// on how many it ran out of time.
func (s *Sample) Check(violations *Violations) (linearizable, undecided int) {
	var good, late atomic.Int64
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for account, records := range s.histories {
		group.Go(func() error {
			switch s.search(account, records) {
			case porcupine.Ok:
				good.Add(1)
			case porcupine.Unknown:
				late.Add(1)
			default:
				violations.Addf("linearizability", "no order explains the %d commands on account %s", len(records), s.run.People.Name(account))
			}
			return nil
		})
	}
	group.Wait()
	return int(good.Load()), int(late.Load())
}

func (s *Sample) search(account uint32, records []history.Record) porcupine.CheckResult {
	var operations []porcupine.Operation
	for i := range records {
		r := &records[i]
		operations = append(operations, porcupine.Operation{Input: r, Call: int64(s.run.earliest(r)), Return: int64(s.run.latest(r))})
	}
	one := oneAccount{run: &s.run, turns: s.turns, account: account, records: records}
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init:  func() any { return state{ledger: model.New().StartOn(s.run.Versions[0].Rules)} },
		Step:  func(before, input, _ any) (bool, any) { return one.step(before.(state), input.(*history.Record)) },
		Equal: func(a, b any) bool { return a.(state).ledger.Equal(b.(state).ledger) },
	}, operations, searchLimit)
}

// oneAccount runs the model on one account alone.
type oneAccount struct {
	run     *Run
	turns   []turn
	account uint32
	records []history.Record
}

// A state is the account after some order of some of its commands.
type state struct {
	ledger *model.Ledger
	turns  uint64
	steps  int
}

// step reports whether r can come next, and returns the state after it.
func (o oneAccount) step(before state, r *history.Record) (bool, state) {
	// Turns and logged times never go back, so r must be among the earliest
	// of the commands still to come. That spares the search most blind alleys.
	earlier := 0
	for i := range o.records {
		if other := &o.records[i]; cmp.Or(cmp.Compare(other.Index, r.Index), cmp.Compare(other.Time, r.Time)) < 0 {
			earlier++
		}
	}
	if earlier > before.steps || r.Index > uint64(len(o.turns)) {
		return false, before
	}
	ledger := before.ledger.Clone()
	for next := before.turns; next < r.Index; next++ {
		if o.turns[next].apply(ledger) != nil {
			return false, before
		}
	}
	ledger.Advance(time.Unix(0, r.Time))
	return o.apply(ledger, r), state{ledger, r.Index, before.steps + 1}
}

// outside stands for every other account, as the other end of transfers.
const outside = "outside"

// apply runs r as far as it concerns the account, and reports whether its answer fits.
func (o oneAccount) apply(ledger *model.Ledger, r *history.Record) bool {
	at, op := time.Unix(0, r.Time), r.Op
	switch {
	case r.Fate == history.Failed:
		return true
	case op.Kind.Ranges():
		op.Account, op.Amount = o.account, 1
		ledger.Apply(at, o.run.People.Args(op))
		ledger.Apply(at, &model.OpenArgs{Account: outside})
		return true
	case op.Account != o.account:
		if r.Fate == history.OK {
			ledger.Apply(at, &model.TopupArgs{Account: outside, Amount: int64(op.Amount)})
			ledger.Apply(at, &model.TransferArgs{Account: outside, To: o.run.People.Name(o.account), Amount: int64(op.Amount)})
		}
		return true
	}
	args := o.run.People.Args(op)
	if transfer, ok := args.(*model.TransferArgs); ok && op.To != op.Account {
		transfer.To = outside
	}
	got, err := o.run.answer(op, &r.Receipt, args.Method())
	return err == nil && agrees(op, &r.Receipt, got, ledger.Apply(at, args))
}
