package table

import (
	"bytes"
	"slices"
)

// A Draft is the table as some changes would leave it. It only reads the table,
// so many goroutines may each use a draft while the table stands still. When the
// table changes, its drafts must be empty, or be reset before their next use.
//
// A draft notes each read and write as a step, and another can adopt those steps
// if it holds what they saw. So work that was done out of order can be put in order.
type Draft struct {
	table  *Table
	change tally
	steps  Steps
	swept  []hashes // that a sweep has passed. The entries know nothing of that

	entries []entry
	index   []int32 // of entries, from 1, by linear probing; a power of two long

	// These only grow until Reset, so what was handed out never changes.
	revisions []revision
	arena     []byte

	scratch []byte
	_       [64]byte // keeps two drafts out of one cache line
}

// A revision is what a key holds at some point. Revisions are told apart by their addresses.
type revision struct {
	body    body      // only the key counts, unless the record is present
	stored  *revision // what the table holds; nil if that is this revision
	gain    Sum       // over the table's sum
	hash    uint32
	layout  uint32
	keyLen  uint8
	present bool
}

func (v *revision) key() []byte { return v.body[bodyHeader:][:v.keyLen:v.keyLen] }

// entry is the latest revision of a key.
type entry struct {
	hash   uint32
	latest *revision
}

// Steps are some reads and writes of a draft. They last until it is reset or reverted.
type Steps []step

type step struct {
	saw  *revision
	left *revision // nil for a read
	// A sweep's step has only this. It can be neither adopted nor reverted.
	swept *stretch
}

// hashes is a range of them, with both its ends.
type hashes struct{ low, high uint32 }

// Written yields the key of each write.
func (steps Steps) Written(yield func(key []byte) bool) {
	for _, s := range steps {
		if s.left != nil && !yield(s.left.key()) {
			return
		}
		if s.swept == nil {
			continue
		}
		for slot := range s.swept.replaced {
			if r := s.swept.rewrite; !yield(read(r.pool, slot, &r.scratch).key()) {
				return
			}
		}
	}
}

// NewDraft returns an empty draft.
func (t *Table) NewDraft() *Draft { return &Draft{table: t, index: make([]int32, 16)} }

// Reset empties the draft.
func (d *Draft) Reset() {
	const keptBytes = 4 << 20
	if len(d.entries) > 0 {
		clear(d.index)
	}
	if cap(d.arena) > keptBytes {
		*d = *d.table.NewDraft()
	}
	d.change.reset()
	d.swept = d.swept[:0]
	d.steps, d.entries, d.revisions, d.arena = d.steps[:0], d.entries[:0], d.revisions[:0], d.arena[:0]
}

// Sum is like the table's.
func (d *Draft) Sum() Sum { return d.table.sum.Plus(d.change.sum) }

// Len is like the table's.
func (d *Draft) Len() uint64 { return d.table.records + d.change.records }

// Bytes is like the table's.
func (d *Draft) Bytes() uint64 { return d.table.bytes + d.change.bytes }

// Count is like the table's.
func (d *Draft) Count(layout uint32) uint64 {
	return d.table.inLayout(layout) + d.change.inLayout(layout)
}

// Prefetch is like the table's.
func (d *Draft) Prefetch(keys [][]byte) { d.table.Prefetch(keys) }

// Get returns the record under key. It is valid until the draft is reset or the table changes.
func (d *Draft) Get(key []byte) (Record, bool) {
	if len(key) > MaxKey {
		return Record{}, false
	}
	v := d.entry(key).latest
	d.steps = append(d.steps, step{saw: v})
	if !v.present {
		return Record{}, false
	}
	return v.body.record(), true
}

// Put writes a copy of r.
func (d *Draft) Put(r Record) {
	r.check()
	d.write(r, true)
}

// Delete removes the record under a key that is within bounds.
func (d *Draft) Delete(key []byte) { d.write(Record{Key: key}, false) }

func (d *Draft) write(r Record, present bool) {
	e := d.entry(r.Key)
	v := revision{body: d.hold(r), stored: e.latest.stored, hash: e.hash, layout: r.Layout, keyLen: uint8(len(r.Key)), present: present}
	if v.stored == nil {
		v.stored = e.latest
	}
	if v.present {
		v.gain = Hash(v.body, d.table.seed)
	}
	if v.stored.present {
		v.gain = v.gain.Minus(Hash(v.stored.body, d.table.seed))
	}
	d.take(e, step{saw: e.latest, left: d.keep(v)})
}

// take takes a step that writes.
func (d *Draft) take(e *entry, s step) {
	e.latest = s.left
	d.change.change(s.saw, s.left)
	d.steps = append(d.steps, s)
}

// Mark returns the number of steps so far.
func (d *Draft) Mark() int { return len(d.steps) }

// Since returns the steps since a mark.
func (d *Draft) Since(mark int) Steps { return d.steps[mark:] }

// Revert takes back the steps since a mark.
func (d *Draft) Revert(mark int) {
	for _, s := range slices.Backward(d.steps[mark:]) {
		if s.left != nil {
			d.find(s.saw.hash, s.saw.key()).latest = s.saw
			d.change.change(s.left, s.saw)
		}
	}
	d.steps = d.steps[:mark]
}

// Adopt takes over steps from another draft of the same table, if every one of them
// would have seen the same here. Otherwise it changes nothing, and reports false.
// The other draft must not be reset before this one is.
func (d *Draft) Adopt(steps Steps) bool {
	mark := d.Mark()
	for _, s := range steps {
		e := d.find(s.saw.hash, s.saw.key())
		untouched := e == nil || e.latest.stored == nil
		if untouched && s.saw.stored != nil || !untouched && s.saw != e.latest {
			d.Revert(mark)
			return false
		}
		if s.left == nil {
			continue
		}
		if e == nil {
			e = d.add(s.saw)
		}
		d.take(e, s)
	}
	return true
}

// pass takes a sweep's step, over a range of hashes.
func (d *Draft) pass(stretches []stretch, low, high uint32) {
	d.swept = append(d.swept, hashes{low, high})
	for i := range stretches {
		d.change.add(&stretches[i].change)
		d.steps = append(d.steps, step{swept: &stretches[i]})
	}
}

// Missed reports whether some reads and writes may have missed what a sweep has done in this draft.
// They must then be reverted, and can be made again once the draft is stored.
func (d *Draft) Missed(steps Steps) bool {
	for _, swept := range d.swept {
		for _, s := range steps {
			if swept.low <= s.saw.hash && s.saw.hash <= swept.high {
				return true
			}
		}
	}
	return false
}

// reshapes reports whether the draft adds or removes a record, or changes the layout of one,
// in the stretch of the table's order after one key and up to another. An empty key is no bound.
func (d *Draft) reshapes(after, last []byte) bool {
	low, high := d.table.start(after), d.table.end(last)
	for _, e := range d.entries {
		switch v := e.latest; {
		case e.hash < low || e.hash == low && bytes.Compare(v.key(), after) <= 0:
		case e.hash > high || e.hash == high && len(last) > 0 && bytes.Compare(v.key(), last) > 0:
		case v.stored != nil && (v.present != v.stored.present || v.layout != v.stored.layout):
			return true
		}
	}
	return false
}

// entry returns a key's entry, starting it with what the table holds if need be.
func (d *Draft) entry(key []byte) *entry {
	t := d.table
	hash := t.hash(key)
	if e := d.find(hash, key); e != nil {
		return e
	}
	v := revision{hash: hash, keyLen: uint8(len(key))}
	switch _, b := t.find(t.partition(hash), hash, key, &d.scratch); {
	case b == nil:
		v.body = d.hold(Record{Key: key})
	case len(d.scratch) > 0 && &b[0] == &d.scratch[0]:
		v.body, v.layout, v.present = d.hold(b.record()), b.layout(), true
	default:
		v.body, v.layout, v.present = b, b.layout(), true
	}
	return d.add(d.keep(v))
}

func (d *Draft) hold(r Record) body {
	start := len(d.arena)
	d.arena = appendBody(d.arena, r)
	return d.arena[start:len(d.arena):len(d.arena)]
}

func (d *Draft) keep(v revision) *revision {
	d.revisions = append(d.revisions, v)
	return &d.revisions[len(d.revisions)-1]
}

// home returns where the search for a hash starts. The low bits vary even within a partition.
func (d *Draft) home(hash uint32) int { return int(hash) & (len(d.index) - 1) }

func (d *Draft) next(pos int) int { return (pos + 1) & (len(d.index) - 1) }

func (d *Draft) find(hash uint32, key []byte) *entry {
	for pos := d.home(hash); d.index[pos] != 0; pos = d.next(pos) {
		if e := &d.entries[d.index[pos]-1]; e.hash == hash && bytes.Equal(e.latest.key(), key) {
			return e
		}
	}
	return nil
}

func (d *Draft) add(v *revision) *entry {
	if 2*len(d.entries) >= len(d.index) {
		d.index = make([]int32, 2*len(d.index))
		for i := range d.entries {
			d.place(i)
		}
	}
	d.entries = append(d.entries, entry{v.hash, v})
	d.place(len(d.entries) - 1)
	return &d.entries[len(d.entries)-1]
}

func (d *Draft) place(i int) {
	pos := d.home(d.entries[i].hash)
	for d.index[pos] != 0 {
		pos = d.next(pos)
	}
	d.index[pos] = int32(i + 1)
}
