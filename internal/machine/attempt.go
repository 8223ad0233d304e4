package machine

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/internal/table"
)

// A run is applied in three parts.
//
//  1. Attempt, on all workers. The tasks are dealt into lanes by the key that each
//     will probably touch. A lane's tasks run in order, on a draft of its own.
//  2. Complete, in order. The machine's draft adopts an attempt's steps if they saw
//     what it now holds. If not, or if there was no attempt, the task runs now.
//  3. Store, on all workers, each in its own partitions of the table.
//
// A task is a pure function of what it reads, the time and the version, and a run
// changes neither of the last two. So an attempt that is adopted is exactly what the
// task would have done in its turn, and skipping the first part changes only the speed.

const (
	usualGrain     = 24
	lanesPerWorker = 3 // so that the work evens out
)

// A task is a call, or the conversion of one record for a sweep step.
type task struct {
	key          []byte // for a call, a guess
	method, args []byte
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

// attemptCalls attempts the run's calls, if that is worth it, and reports whether it did.
func (m *Machine) attemptCalls() bool {
	return m.attempt(func(i, lanes int) int {
		if key := m.tasks[i].key; key != nil {
			return int(xxh3.HashSeed(key, m.seed) % uint64(lanes))
		}
		return i % lanes
	})
}

// attemptConversions makes a task of each key. Neighbours in the table share a lane.
func (m *Machine) attemptConversions(keys [][]byte) {
	m.tasks = m.tasks[:0]
	for _, key := range keys {
		m.tasks = append(m.tasks, task{key: key, conversion: true})
	}
	if !m.attempt(func(i, lanes int) int { return i * lanes / len(keys) }) {
		m.table.Prefetch(keys)
	}
}

// attempt has the workers attempt m.tasks, unless they are too few.
func (m *Machine) attempt(laneOf func(task, lanes int) int) bool {
	workers := m.workersFor(len(m.tasks))
	if workers == 1 || m.faults.due() {
		return false
	}
	lanes := m.emptyLanes(workers * lanesPerWorker)
	for i := range m.tasks {
		t, l := &m.tasks[i], lanes[laneOf(i, len(lanes))]
		l.tasks, l.keys = append(l.tasks, t), append(l.keys, t.key)
	}
	// A hot key makes a long lane, which must not be the last to start.
	slices.SortFunc(lanes, func(a, b *lane) int { return len(b.tasks) - len(a.tasks) })
	var fuel atomic.Int64
	m.crew.Each(len(lanes), workers, func(worker, i int) { m.workers[worker].attempt(lanes[i], &fuel) })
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

// attempt runs a lane. It stops at trouble, which the task will meet again in its turn if
// it is real, and once the lanes together have spent more fuel than a sweep step may.
func (w *worker) attempt(l *lane, sweepFuel *atomic.Int64) {
	const fuelBetweenLooks = 100_000
	l.records.Reset()
	w.m.table.Prefetch(l.keys)
	var fuel int64
	for _, t := range l.tasks {
		mark := l.records.Mark()
		if w.run(t, l.records) != nil {
			return
		}
		l.replies = append(l.replies, t.answer.Reply...)
		t.answer.Reply = l.replies[len(l.replies)-len(t.answer.Reply):]
		t.steps, t.attempted = l.records.Since(mark), true
		if fuel += t.fuel; fuel >= fuelBetweenLooks {
			if sweepFuel.Add(fuel) >= w.m.limits.SweepFuel {
				return
			}
			fuel = 0
		}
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
