package machine

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/internal/table"
)

// Commands are applied a run at a time, in four parts.
//
//  1. Plan. Each call is a task, and so is each record that a sweep step will convert.
//  2. Attempt, on all workers. The tasks are dealt into lanes by the key that each
//     will probably touch. A lane's tasks run in order, on a draft of its own.
//  3. Complete, in order. The machine's draft adopts an attempt's steps if they saw
//     what it now holds. If not, or if there was no attempt, the task runs now.
//  4. Store the draft in the table.
//
// A task is a pure function of what it reads, its time and the version, and a run
// has one version. So an attempt that is adopted is exactly what the task would
// have done in its turn, and skipping the second part changes only the speed.

const (
	usualGrain     = 40
	lanesPerWorker = 6 // so that the work evens out
)

// A task is a call, or the conversion of one record for a sweep step.
type task struct {
	key          []byte // for a call, a guess
	method, args []byte
	time         int64
	conversion   bool
	result
}

// A result is what a task came to.
type result struct {
	attempted bool
	grew      bool // it added to the state's bytes
	answer    Receipt
	steps     table.Steps
	fuel      int64 // of a conversion
	failures  []failure
}

// A failure waits to be reported until it is known to count.
type failure struct {
	method, reason string
	printed        []byte
}

// A lane is some tasks that one worker attempts in order.
type lane struct {
	tasks   []*task
	keys    [][]byte
	records *table.Draft
	replies []byte
}

// workersFor returns the number of workers that some tasks are worth.
func (m *Machine) workersFor(tasks int) int {
	return min(max(tasks/cmp.Or(m.options.Grain, usualGrain), 1), m.crew.Size())
}

// attempt has the workers attempt m.tasks, and reports whether they were enough to be worth it.
func (m *Machine) attempt() bool {
	workers := m.workersFor(len(m.tasks))
	if workers == 1 || m.faults.due() {
		return false
	}
	lanes := m.emptyLanes(workers * lanesPerWorker)
	for i := range m.tasks {
		t, spread := &m.tasks[i], uint64(i)
		if t.key != nil {
			spread = xxh3.HashSeed(t.key, m.seed)
		}
		l := lanes[spread%uint64(len(lanes))]
		l.tasks, l.keys = append(l.tasks, t), append(l.keys, t.key)
	}
	// A hot key makes a long lane, which must not be the last to start.
	slices.SortFunc(lanes, func(a, b *lane) int { return len(b.tasks) - len(a.tasks) })
	for _, w := range m.workers {
		w.sweepFuel = 0
	}
	m.crew.Each(len(lanes), workers, func(worker, i int) { m.workers[worker].attempt(lanes[i]) })
	return true
}

func (m *Machine) emptyLanes(n int) []*lane {
	for len(m.lanes) < n {
		m.lanes = append(m.lanes, &lane{records: m.table.NewDraft()})
	}
	for _, l := range m.lanes[:n] {
		l.tasks, l.keys, l.replies = l.tasks[:0], l.keys[:0], l.replies[:0]
	}
	return m.lanes[:n]
}

// attempt runs a lane. It stops at trouble, which the task will meet again in its turn if it is real.
func (w *worker) attempt(l *lane) {
	l.records.Reset()
	w.m.table.Prefetch(l.keys)
	for _, t := range l.tasks {
		if t.conversion && w.sweepFuel >= w.m.limits.SweepFuel {
			continue // conversions are so costly that a step will end early
		}
		mark := l.records.Mark()
		if w.run(t, l.records) != nil {
			return
		}
		l.replies = append(l.replies, t.answer.Reply...)
		t.answer.Reply = l.replies[len(l.replies)-len(t.answer.Reply):]
		t.steps, t.attempted = l.records.Since(mark), true
		w.sweepFuel += t.fuel
	}
}

// complete makes a task take effect, in its turn.
func (m *Machine) complete(t *task) error {
	if !m.adopt(t) {
		if err := m.workers[0].run(t, m.records); err != nil {
			return err
		}
	}
	for _, f := range t.failures {
		m.options.OnFailure(m.index+1, f.method, f.reason, f.printed)
	}
	return nil
}

// adopt takes over a task's attempt if it can. Beside its steps, a call depends on
// whether the state is full, which no lane can know. So that verdict is never adopted.
func (m *Machine) adopt(t *task) bool {
	mark := m.records.Mark()
	if !t.attempted || t.answer.Outcome == Refused || !m.records.Adopt(t.steps) {
		return false
	}
	if t.grew && stateBytes(m.records) > m.limits.StateBytes {
		m.records.Revert(mark)
		return false
	}
	return true
}
