package machine

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/internal/machine/table"
)

const (
	usualGrain       = 40
	strandsPerWorker = 2  // so that a worker that ends a piece finds a free strand
	pieceTasks       = 10 // attempted at a time
	// strandReplies is the bytes of replies at which a strand leaves its other tasks to their turn.
	strandReplies = 1 << 20
)

// A strand is some tasks that are attempted in order, on a draft of their own, so
// that each sees the writes of those before it. One worker holds it at a time.
type strand struct {
	// passed is the position in m.tasks of its first task that has not been attempted.
	passed atomic.Int32
	held   atomic.Bool // it is taken by setting this
	mu     sync.Mutex  // locked by its holder, so that await can sleep

	positions []int32  // of its tasks
	keys      [][]byte // theirs
	next      int      // of positions
	records   *table.Draft
	replies   []byte
	_         [64]byte // keeps two strands out of one cache line
}

const allPassed = math.MaxInt32

// deal deals m.tasks into strands and wakes some workers, unless the tasks are too few to be worth it.
func (m *Machine) deal() {
	workers := min(len(m.tasks)/cmp.Or(m.options.Grain, usualGrain), m.crew.Size())
	if workers <= 1 || m.faults.due() {
		return
	}
	for len(m.spareStrands) < workers*strandsPerWorker {
		m.spareStrands = append(m.spareStrands, &strand{records: m.table.NewDraft()})
	}
	strands := m.spareStrands[:workers*strandsPerWorker]
	for _, s := range strands {
		s.positions, s.keys, s.next = s.positions[:0], s.keys[:0], 0
	}
	for i := range m.tasks {
		t, spread := &m.tasks[i], uint64(i)
		if t.key != nil {
			spread = xxh3.HashSeed(t.key, m.seed)
		}
		s := strands[spread%uint64(len(strands))]
		t.strand, t.position = s, int32(i)
		s.positions, s.keys = append(s.positions, t.position), append(s.keys, t.key)
	}
	for _, s := range strands {
		s.publish()
	}
	m.strands = strands
	all, tasks := m.workers, m.tasks // copies, since the machine's own cache lines keep changing
	m.crew.Start(workers, func(i int) bool { return all[i].attempt(strands, tasks) })
}

func (s *strand) publish() {
	if s.next == len(s.positions) {
		s.passed.Store(allPassed)
	} else {
		s.passed.Store(s.positions[s.next])
	}
}

// await returns once a task's strand has passed it. Meanwhile this goroutine is a worker like any other.
func (m *Machine) await(t *task) {
	s := t.strand
	for s.passed.Load() <= t.position {
		if !m.workers[0].attempt(m.strands, m.tasks) {
			s.awaitPiece(t.position)
		}
	}
}

// awaitPiece waits for the strand's holder. It spins for about as long as a piece
// takes, since sleeping costs as much, and sleeps only if the holder is held up.
func (s *strand) awaitPiece(position int32) {
	const spins = 50_000
	for range spins {
		if s.passed.Load() > position || !s.held.Load() {
			return
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
}

// takeStrand takes the free strand that is furthest behind, if there is one with tasks left.
func takeStrand(strands []*strand) *strand {
	for {
		var best *strand
		least := int32(allPassed)
		for _, s := range strands {
			if passed := s.passed.Load(); passed < least && !s.held.Load() {
				best, least = s, passed
			}
		}
		if best == nil {
			return nil
		}
		if best.held.CompareAndSwap(false, true) {
			best.mu.Lock()
			return best
		}
	}
}

// attempt attempts a piece of some strand, and reports whether there was one.
func (w *worker) attempt(strands []*strand, tasks []task) bool {
	s := takeStrand(strands)
	if s == nil {
		return false
	}
	if s.next == 0 {
		s.records.Reset()
		s.replies = s.replies[:0]
	}
	end := min(s.next+pieceTasks, len(s.positions))
	s.records.Prefetch(s.keys[s.next:end])
	for ; s.next < end; s.next++ {
		w.attemptTask(&tasks[s.positions[s.next]], s)
	}
	s.publish()
	s.mu.Unlock()
	s.held.Store(false)
	return true
}

func (w *worker) attemptTask(t *task, s *strand) {
	if len(s.replies) >= strandReplies {
		return
	}
	if w.run(t, s.records) != nil {
		return // if the trouble is real, the task meets it again in its turn
	}
	s.replies = append(s.replies, t.answer.Reply...)
	t.answer.Reply = s.replies[len(s.replies)-len(t.answer.Reply):]
	t.attempted = true
}
