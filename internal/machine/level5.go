package machine

import (
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/level5"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/sandbox"
)

// This file connects the machine to package level5, which has the probation of format levels 1 to 5. No result of it may change.

// watchBelowLevel6 counts the call just answered: towards the active version's probation, and for that of the next version.
// After an error nothing has changed.
func (m *Machine) watchBelowLevel6(o *order, e *execution) error {
	if v := m.catalog.Active(); v.Probation.Verdict == protocol.ProbationRunning {
		methods, shadow := m.methods, m.shadow
		if err := m.countBelowLevel6(o, e); err != nil {
			m.methods, m.shadow = methods, shadow
			return err
		}
		if m.catalog.Active().Number != v.Number {
			return nil
		}
	}
	if e.ran() {
		m.methods.Remember(m.catalog, int(e.position), e.caller, e.counted())
	}
	return nil
}

// countBelowLevel6 may come to a verdict. The call that is one too many is the last under its version, just as an activating command is.
func (m *Machine) countBelowLevel6(o *order, e *execution) error {
	call := level5.Call{
		Method: o.Method, By: o.By, Args: o.Args, Time: o.time, Position: int(e.position), Caller: e.caller,
		Wrote: !e.wake && !e.readOnly && e.outcome == OK, Fuel: e.fuel, Accesses: e.accesses,
	}
	if e.ran() {
		call.Outcome = e.counted()
	}
	p := m.level5Probation(o)
	standing, err := p.Count(&call, m.tally)
	switch {
	case err != nil:
		return err
	case standing.Verdict == protocol.ProbationFailed:
		return m.failProbation(standing.Tally, standing.Jump)
	case standing.Verdict == protocol.ProbationPassed:
		m.endProbation(standing.Verdict, standing.Tally, protocol.Jump{})
		m.shadow = level5.Shadow{}
	default:
		m.tally = standing.Tally
	}
	return nil
}

// shadowThroughPass follows the start of a job or a drop. The next call draws the verdict from what it finds.
func (m *Machine) shadowThroughPass() error {
	p := m.level5Probation(nil)
	failures, err := p.FollowPass()
	m.tally.Failures += failures
	return err
}

func (m *Machine) level5Probation(inHand *order) level5.Probation {
	w := m.workers[0]
	w.level5.worker, w.level5.inHand = w, inHand
	return level5.Probation{Methods: &m.methods, Shadow: &m.shadow, Catalog: m.catalog, Executor: &w.level5, Seed: m.seed}
}

// leaveLevel5 hands the counts over at the raise to level 6, and drops the shadow.
func (m *Machine) leaveLevel5() {
	m.counts = m.methods.AtLevel6(m.catalog.Active(), m.time)
	m.methods, m.shadow, m.tally = level5.MethodCounts{}, level5.Shadow{}, protocol.Tally{}
}

// level5Executor is the first worker as a level5.Executor, and as the store of its runs.
type level5Executor struct {
	worker  *worker
	inHand  *order
	proven  runner
	reads   readNoter
	entries level5.Entries // of the latest run
}

func (x *level5Executor) Catalog() *lifecycle.Catalog { return x.worker.catalog }

func (x *level5Executor) Stored(key []byte) (table.Record, bool) {
	stored, found, _ := x.worker.recorder.Get(key)
	return stored, found
}

func (x *level5Executor) RefereesFail() (bool, error) {
	opinion, err := x.worker.m.askReferees(x.inHand, func(outcome Outcome) bool { return outcome != Failed })
	return opinion == outcomes.WouldNotAccept, err
}

func (x *level5Executor) SecondOpinion() (outcomes.Opinion, error) {
	return x.worker.m.secondOpinion(x.inHand)
}

func (x *level5Executor) Call(proven uint32, at lifecycle.Instant, method, by, args []byte, entries level5.Entries) (refused, failed bool, err error) {
	w := x.worker
	w.standIn, w.asOf, x.entries = proven, at.Version, entries
	defer func() { w.standIn, w.asOf = 0, 0 }()
	outcome, err := w.runUnder(&x.proven, proven, &order{Envelope: command.Envelope{Method: method, By: by, Args: args}, time: at.Time}, x)
	return outcome == Refused, outcome == Failed, err
}

func (x *level5Executor) RunTimers(proven uint32, at lifecycle.Instant, key []byte, entries level5.Entries) error {
	w := x.worker
	w.standIn, w.asOf, x.entries = proven, at.Version, entries
	defer func() { w.standIn, w.asOf = 0, 0 }()
	w.recorder.Begin(w.table.Pending()) // Its last overlay may hold drafts, which differ from replica to replica.
	w.tx.reset(w, x, &order{time: at.Time}, new(execution))
	_, err := w.tx.touch(key)
	return err
}

func (x *level5Executor) Store() (endedEarly bool) {
	x.worker.tx.end(false)
	return x.worker.tx.retryable
}

func (x *level5Executor) Touched() (all []level5.Touched) {
	for i := range x.worker.tx.touched {
		t := &x.worker.tx.touched[i]
		all = append(all, level5.Touched{Key: t.key, Read: x.reads.tables[string(t.key)], Changed: t.changed, Settled: t.settled})
	}
	return all
}

func (x *level5Executor) Burned() int64 {
	w := x.worker
	fuel := w.tx.fuel + w.spent - w.forfeited
	if w.tx.outcome == Failed {
		fuel -= forfeit(w.tx.fuel, w.tx.reason)
	}
	return fuel
}

func (x *level5Executor) TakeThroughPass(c *lifecycle.Catalog, proven uint32, stored table.Record) (level5.Passed, error) {
	w := x.worker
	w.standIn = proven
	defer func() { w.standIn = 0 }()
	w.begin(c)
	done, err := w.settle(&w.swept, &stored, lifecycle.Instant{})
	passed := level5.Passed{Record: stored, Stopped: done.stopped != nil, Burned: w.spent - w.forfeited}
	if err == nil && !passed.Stopped {
		passed.Layout, passed.Value = w.swept.Encode(done.stamp, &w.encoded)
		passed.Exists = !w.swept.Empty()
	}
	return passed, err
}

func (x *level5Executor) Get(key []byte) (stored table.Record, found bool, number int) {
	stored, found = x.entries.Get(key)
	return stored, found, len(x.worker.tx.touched)
}

func (x *level5Executor) Put(number int, value []byte, layout uint32) {
	x.entries.Put(table.Record{Key: x.worker.tx.touched[number].key, Value: value, Layout: layout})
}

func (x *level5Executor) Delete(number int) { x.entries.Delete(x.worker.tx.touched[number].key) }

// readNoter stands for the transaction when a referee runs at level 5, since a question needs to know which rows the call read.
type readNoter struct {
	*transaction
	tables map[string]level5.TableSet // by key
}

func (n *readNoter) note(key []byte, table uint8, err error) {
	if err == nil {
		read := n.tables[string(key)]
		read.Add(table)
		n.tables[string(key)] = read
	}
}

func (n *readNoter) Get(key []byte) ([]byte, bool, error) {
	value, found, err := n.transaction.Get(key)
	n.note(key, entry.Records, err)
	return value, found, err
}

func (n *readNoter) Row(key []byte, table int) ([]byte, bool, error) {
	value, found, err := n.transaction.Row(key, table)
	n.note(key, n.binding.Tables[table], err)
	return value, found, err
}

func (n *readNoter) Due(key []byte, timer int) (int64, error) {
	at, err := n.transaction.Due(key, timer)
	n.note(key, n.catalog.Timers[n.binding.Timers[timer]].Owner, err)
	return at, err
}

// forfeit returns the part of a failure's fuel that the shadow does not count as work.
func forfeit(fuel int64, reason string) int64 {
	if reason == sandbox.OutOfFuel {
		return 0
	}
	const failedFuel = 20_000 // A failure forfeits far more than it has burned.
	return max(fuel-failedFuel, 0)
}
