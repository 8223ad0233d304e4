package table

import (
	"errors"
	"slices"
	"sort"
	"sync"

	"example.com/rulebook/internal/machine/pages"
)

// A Sweep passes through the table in order, a step at a time, and converts the records of one layout to another.
//
// It works on a partition in a rewrite: see rewrite.go. It can lend those ahead of it to other
// goroutines, to Prepare. A step through a prepared partition only checks and adopts their work.
// Whatever is not prepared, or has changed since, the step converts itself, so lending changes only the speed.
type Sweep struct {
	table    *Table
	from, to uint32 // layouts

	rewrites, spare []*rewrite // the first are in order
	stretches       []stretch  // that steps have passed, until their draft is stored

	mu   sync.Mutex
	lent []*rewrite // that nobody has begun, the farthest last
}

// A Conversion is what became of a record.
type Conversion struct {
	Value []byte // need only last until the next conversion
	Fuel  int64
	Stuck error // if it stays as it is
}

// A Converter must be a pure function of the record. An error means that it has no result.
type Converter func(Record) (Conversion, error)

// Passed is a record that a step comes to. It is zero for one of another layout.
type Passed struct {
	Bytes int // of the old key and value
	Fuel  int64
	Stuck error
}

// ErrUnstored says that a step has met a change in its draft. It will succeed once that is stored.
var ErrUnstored = errors.New("the sweep has met a change that is not yet stored")

// A stretch is what one step passed of one partition.
type stretch struct {
	rewrite *rewrite
	items   []item
	change  tally
	through bool // the step went on past its end
}

// BeginSweep begins the table's only sweep. Until that ends, all records
// in its old layout must be converted by the same function.
func (t *Table) BeginSweep(from, to uint32) *Sweep {
	t.sweep = &Sweep{table: t, from: from, to: to}
	return t.sweep
}

// End ends the sweep, whose steps must have been stored.
func (s *Sweep) End() {
	for len(s.rewrites) > 0 {
		s.table.recall(s.rewrites[0].span.First)
	}
	s.table.sweep = nil
}

// position returns that of the first rewrite that reaches a hash, and whether it covers it.
func (s *Sweep) position(hash uint32) (int, bool) {
	n := len(s.rewrites)
	if n == 0 || hash > s.rewrites[n-1].span.Last() {
		return n, false
	}
	if hash < s.rewrites[0].span.First {
		return 0, false
	}
	i := sort.Search(n, func(i int) bool { return s.rewrites[i].span.Last() >= hash })
	return i, s.rewrites[i].span.First <= hash
}

// begin starts the rewrite of a partition, which belongs at a position.
func (s *Sweep) begin(position int, p *partition) *rewrite {
	var r *rewrite
	if n := len(s.spare); n > 0 {
		r, s.spare = s.spare[n-1], s.spare[:n-1]
	} else {
		r = &rewrite{pool: s.table.pool, seed: s.table.seed}
	}
	s.table.labels++
	r.reset(p, s.from, s.to, s.table.labels)
	r.old = &oldChain{table: s.table, holders: 1}
	s.rewrites = slices.Insert(s.rewrites, position, r)
	return r
}

// A sweep lends this much, which takes it tens of milliseconds to pass at full speed.
const (
	lentPartitions = 128
	lentBytes      = 16 << 20
)

// Lend lends the partitions ahead of a key, and reports whether there is new work to Prepare.
func (s *Sweep) Lend(after []byte) (more bool) {
	next := uint64(s.table.start(after))
	i, _ := s.position(uint32(next))
	for n, bytes := 0, 0; n < lentPartitions && bytes < lentBytes && next <= lastHash; n, i = n+1, i+1 {
		if i == len(s.rewrites) || uint64(s.rewrites[i].span.First) > next {
			r := s.begin(i, s.table.partition(uint32(next)))
			s.mu.Lock()
			s.lent, more = append(s.lent, r), true
			s.mu.Unlock()
		}
		next, bytes = uint64(s.rewrites[i].span.Last())+1, bytes+s.rewrites[i].bytes
	}
	return more
}

// Prepare converts one lent partition, or as much of it as the fuel allows, and reports whether there was one.
// Any goroutine may call it, at any time.
//
// It takes the farthest. So when it cannot keep up, steps have gaps to fill, and still need not wait for it.
func (s *Sweep) Prepare(convert Converter, fuel int64) bool {
	s.mu.Lock()
	n := len(s.lent)
	if n == 0 {
		s.mu.Unlock()
		return false
	}
	r := s.lent[n-1]
	s.lent = s.lent[:n-1]
	r.mu.Lock()
	defer r.mu.Unlock()
	s.mu.Unlock()
	r.prepare(convert, fuel)
	return true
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

// Step passes the records after a key, or from the first if it is empty, until more returns false.
// It returns the last one's key, which is valid until the table or the sweep is next used.
// The changes go to the one draft that will be stored. After an error there are none.
func (s *Sweep) Step(d *Draft, after []byte, convert Converter, more func(Passed) bool) (last []byte, err error) {
	t, mark := s.table, len(s.stretches)
	slot, ended, err := s.walk(after, convert, more)
	if last = after; slot != 0 {
		last = read(t.pool, slot, &t.scratch).key()
	}
	bound := last
	if ended {
		bound = nil
	}
	if err == nil && d.reshapes(after, bound) {
		err = ErrUnstored
	}
	if err != nil {
		s.stretches = s.stretches[:mark]
		return nil, err
	}
	d.pass(s.stretches[mark:], t.start(after), t.end(bound))
	return last, nil
}

// walk adds a step's stretches. It returns the last record that it passed, and whether it came to the end of the table.
func (s *Sweep) walk(after []byte, convert Converter, more func(Passed) bool) (last pages.Slot, ended bool, err error) {
	from := s.table.start(after)
	for next := uint64(from); next <= lastHash; {
		r := s.open(uint32(next))
		items := r.after(from, after)
		for i := range items {
			if err := r.judge(items, i, convert); err != nil {
				return 0, false, err
			}
			if last = items[i].slot; !more(items[i].Passed) {
				s.pass(r, items[:i+1], false)
				return last, false, nil
			}
		}
		next = uint64(r.span.Last()) + 1
		s.pass(r, items, true)
	}
	return last, true, nil
}

// open returns the rewrite for a hash, with the records that its partition has now.
func (s *Sweep) open(hash uint32) *rewrite {
	p := s.table.partition(hash)
	i, ok := s.position(hash)
	if !ok {
		s.begin(i, p)
	}
	r := s.rewrites[i]
	s.takeBack(r)
	if !r.listed || r.slots != p.Slots {
		r.slots = p.Slots
		r.list()
	}
	return r
}

// store makes the table show what the steps have converted.
func (s *Sweep) store() {
	t := s.table
	for _, st := range s.stretches {
		st.rewrite.adopt(st.items, t.writable(st.rewrite.span.First), t.epoch)
		t.add(&st.change)
	}
	for _, st := range s.stretches {
		if first := st.rewrite.span.First; st.through && t.recall(first) {
			t.tidy(t.writable(first))
		}
	}
	s.stretches = s.stretches[:0]
}

// pass adds a stretch, unless nothing in its partition has been converted.
func (s *Sweep) pass(r *rewrite, items []item, through bool) {
	if r.used == 0 {
		if through {
			s.table.recall(r.span.First) // at once, since a step may pass any number of such partitions
		}
		return
	}
	var change tally
	var n uint64
	for i := range items {
		if it := &items[i]; it.converted != 0 {
			n, change.sum, change.bytes = n+1, change.sum.Plus(it.gain), change.bytes+uint64(it.growth)
		}
	}
	if n > 0 {
		change.layouts = []layoutCount{{r.from, -n}, {r.to, n}}
	}
	s.stretches = append(s.stretches, stretch{r, items, change, through})
}

// replaced yields the slots that the stretch replaces.
func (st *stretch) replaced(yield func(pages.Slot) bool) {
	for i := range st.items {
		if it := &st.items[i]; it.converted != 0 && !yield(it.slot) {
			return
		}
	}
}

// frozen reports whether a partition's cells must stay as they are, for its rewrite.
func (t *Table) frozen(hash uint32) bool {
	if t.sweep == nil {
		return false
	}
	_, ok := t.sweep.position(hash)
	return ok
}

// recall ends the rewrite of a partition, if there is one. If the partition has adopted any
// of it, the other records join those in the new chain, and recall reports true.
func (t *Table) recall(hash uint32) (adopted bool) {
	if !t.frozen(hash) {
		return false
	}
	s := t.sweep
	i, _ := s.position(hash)
	r := s.rewrites[i]
	s.takeBack(r)
	s.rewrites, s.spare = slices.Delete(s.rewrites, i, i+1), append(s.spare, r)
	if !r.adopted {
		t.pool.Free(r.chain.Pages)
		return false
	}
	p := t.writable(hash)
	var others pages.Slots
	for pos, slot := range &p.Slots {
		if slot != 0 && t.pool.Label(cellOf(slot)) != r.chain.Label {
			others[pos] = slot
		}
	}
	r.old.pages, r.old.epoch, r.old.stripe = p.chain.Pages, p.chainEpoch, p.stripe()
	p.chain, p.used, p.chainEpoch = r.chain, r.used, r.epoch
	t.gather(p, &others)
	r.old.release()
	return true
}
