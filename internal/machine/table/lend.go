package table

import (
	"cmp"
	"math"
	"slices"
)

// A sweep lends this much for each worker, which takes that about ten milliseconds to convert.
// Lending more would only let more of it change before its step.
const (
	lentPartitions = 16
	lentBytes      = 2 << 20
	leastWorkers   = 8 // a few steps' worth, for fewer
)

// Lead returns how many partitions it is worth lending to some workers. It grows with the partitions that
// have been passed, lest every worker convert flat out at the start, just when all calls convert their records too.
func (s *Sweep) Lead(workers int) int {
	return min(2+s.passed/2, max(workers, leastWorkers)*lentPartitions)
}

// Lend lends some partitions, from that of a key on, or fewer if they are large.
func (s *Sweep) Lend(after []byte, partitions int) {
	mostBytes := max(partitions/lentPartitions, leastWorkers) * lentBytes
	next := uint64(s.table.start(after))
	i, _ := s.position(uint32(next))
	for n, bytes := 0, 0; n < partitions && bytes < mostBytes && next <= lastHash; n, i = n+1, i+1 {
		if i == len(s.rewrites) || uint64(s.rewrites[i].span.First) > next {
			s.offer(s.begin(i, s.table.partition(uint32(next))))
		}
		next, bytes = uint64(s.rewrites[i].span.Last())+1, bytes+s.rewrites[i].bytes
	}
}

// Wanted returns how many of some workers should Prepare: all once half of the lead waits for them, and none for a few partitions.
// So as few as can keep up do all of it, in long spells. Each waking costs a tenth of a partition, and finds the caches cold.
func (s *Sweep) Wanted(workers int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	waiting := len(s.lent)
	return min(2*workers*waiting/max(len(s.rewrites), 1), (waiting+1)/2, workers)
}

// offer has a rewrite wait for Prepare, unless it is wanted back.
func (s *Sweep) offer(r *rewrite) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !r.wanted.Load() {
		i, _ := slices.BinarySearchFunc(s.lent, r, func(a, b *rewrite) int { return cmp.Compare(a.span.First, b.span.First) })
		s.lent = slices.Insert(s.lent, i, r)
	}
}

// borrow returns the nearest rewrite that waits, locked, or nil.
func (s *Sweep) borrow() *rewrite {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.lent) == 0 {
		return nil
	}
	r := s.lent[0]
	s.lent = slices.Delete(s.lent, 0, 1)
	r.mu.Lock() // whoever may still hold it has offered it, and needs no other lock to let go
	return r
}

// Prepare converts the nearest lent partition, and reports whether there was one. Any goroutine may call it, at any time.
// If it is interrupted, it leaves the rest for a later call. It spends about the given fuel on a partition at most.
func (s *Sweep) Prepare(convert Converter, fuel int64, interrupted func() bool) bool {
	r := s.borrow()
	if r == nil {
		return false
	}
	defer r.mu.Unlock()
	r.preparing.Store(true)
	defer r.preparing.Store(false)
	if unfinished := r.prepare(convert, fuel, interrupted); unfinished {
		s.offer(r)
	}
	return true
}

// await lets another goroutine finish a rewrite that it is preparing, for as long as there are others to prepare meanwhile.
// So when steps come faster than conversions, this goroutine is one more worker, and does not take over what the rest have begun.
func (s *Sweep) await(r *rewrite, convert Converter) {
	free := func() bool { return !r.preparing.Load() }
	for !free() && s.Prepare(convert, math.MaxInt64, free) {
	}
}

// takeBack makes a rewrite this goroutine's alone. At worst, that waits for one conversion.
func (s *Sweep) takeBack(r *rewrite) {
	if r.wanted.Swap(true) {
		return
	}
	s.mu.Lock()
	if i := slices.Index(s.lent, r); i >= 0 {
		s.lent = slices.Delete(s.lent, i, i+1)
	}
	s.mu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
}
