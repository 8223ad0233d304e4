package schema

import (
	"bytes"
	"slices"
)

// A call changes few elements of a long list, and on a busy record the next call finds the list as the last one left it.
// So a Guest keeps its latest long lists in both forms. Packing copies the bytes of each element that it finds there, and
// unpacking copies the whole list if its bytes are the same. Both compare all that they take, so neither depends on
// which record a list came from, and both give what the long way would.
//
// That is only for elements made of numbers, which mean the same at any address. And the stored bytes must come from Pack:
// a number that is spelt with more bytes than it needs would stay so.

const (
	shortestRecalled = 6        // elements
	largestRecalled  = 64 << 10 // bytes of memory
	memos            = 8
)

// A memo is a list in both forms.
type memo struct {
	shape  *shape
	at     uint32 // where it was last unpacked
	used   uint64 // and when
	memory []byte // as unpacking leaves it in an arena of zeros
	packed []byte
	starts []starts // for each element, and for the end
	base   uint32   // where packed begins, as the starts count
}

// starts says where an element's second and third parts begin in a packed list.
type starts struct{ numbers, others uint32 }

// A recollection is what a Guest keeps for this.
type recollection struct {
	memos   [memos]memo
	next    memo // is made while another is read
	clock   uint64
	matches []match
}

// A match is some neighbouring elements of a list that a memo has too, from its element old on. Or else it is a single new one.
type match struct{ first, count, old int }

const isNew = -1

// fieldBits returns a value with all the bits set that get stored, or nil if it has anything but numbers.
func (s *shape) fieldBits() []byte {
	if !s.flat {
		return nil
	}
	value := make([]byte, s.size)
	for _, p := range s.pairs {
		put64(value, p.first, 1<<64-1)
		put64(value, p.second, 1<<64-1)
	}
	for _, f := range s.small {
		value[f.offset] = f.mask
	}
	for _, o := range s.others {
		copy(value[o.offset:][:o.width], "\xff\xff\xff\xff")
	}
	return value
}

func (g *Guest) recalls(s *shape, count int) bool {
	return count >= shortestRecalled && g.Recall && s.flat && count*s.size <= largestRecalled
}

// recallValues is values, for a list that may have a memo. If it has none, it gets one.
func (u *unpacker) recallValues(s *shape, at, count int) error {
	memory, r := u.Memory[at:][:count*s.size], &u.recollection
	if bytes.Count(memory, []byte{0}) < len(memory) { // The guest has scribbled here, and would find that again in the padding.
		return u.values(s, at, count, nil)
	}
	r.clock++
	oldest := &r.memos[0]
	for i := range r.memos {
		m := &r.memos[i]
		if m.shape == s && len(m.memory) == len(memory) && bytes.HasPrefix(u.Memory[u.front:u.back], m.packed) {
			copy(memory, m.memory)
			m.at, m.used, u.front = uint32(at), r.clock, u.front+len(m.packed)
			return nil
		}
		if m.used < oldest.used {
			oldest = m
		}
	}

	begins, next := u.front, r.begin(s, uint32(at), count)
	if err := u.values(s, at, count, next.starts); err != nil {
		return err
	}
	r.keep(oldest, memory, u.Memory, uint32(begins), uint32(u.front))
	return nil
}

// begin returns the next memo, with room for its starts.
func (r *recollection) begin(s *shape, at uint32, count int) *memo {
	r.next.shape, r.next.at, r.next.used = s, at, r.clock
	r.next.starts = slices.Grow(r.next.starts[:0], count+1)[:count+1]
	return &r.next
}

// keep finishes the next memo, whose packed form lies in a part of some buffer, and puts it in the place of another.
func (r *recollection) keep(place *memo, memory, buffer []byte, from, to uint32) {
	next := &r.next
	next.starts[len(next.starts)-1], next.base = starts{next.starts[0].others, to}, from
	next.memory, next.packed = append(next.memory[:0], memory...), append(next.packed[:0], buffer[from:to]...)
	*place, r.next = r.next, *place
}

// origin returns the memo of the list that was last unpacked at an address, or nil.
func (r *recollection) origin(s *shape, at uint32) (latest *memo) {
	for i := range r.memos {
		if m := &r.memos[i]; m.shape == s && at-m.at <= uint32(s.size) && (latest == nil || m.used > latest.used) { // Rules may cut off its first element.
			latest = m
		}
	}
	return latest
}

// match compares a list with a memo. It finds its place again after an element is changed, added or removed.
func (m *memo) match(matches []match, memory []byte) []match {
	const lookAhead = 4
	for i, old, size := 0, 0, m.shape.size; i*size < len(memory); i += matches[len(matches)-1].count {
		next := match{i, 1, isNew}
		for try := old; try < old+lookAhead && try*size < len(m.memory); try++ {
			if n := alike(memory[i*size:], m.memory[try*size:], size); n > 0 {
				next, old = match{i, n, try}, try+n
				break
			}
		}
		matches = append(matches, next)
	}
	return matches
}

// alike counts the elements of some size with which two lists both begin.
func alike(a, b []byte, size int) (n int) {
	same := func(count int) bool {
		from, to := n*size, (n+count)*size
		return to <= min(len(a), len(b)) && bytes.Equal(a[from:to], b[from:to])
	}
	if same(1) {
		n = 1
		for stride := 16; stride > 0; stride /= 4 {
			for same(stride) {
				n += stride
			}
		}
	}
	return n
}

// recallValues is values, for a list that may have a memo. The list then takes that memo's place.
func (p *packer) recallValues(s *shape, at uint32, count int) error {
	memory, r := p.Memory[at:][:count*s.size], &p.recollection
	m := r.origin(s, at)
	if m == nil {
		return p.values(s, at, count)
	}
	if r.matches = m.match(r.matches[:0], memory); len(r.matches) > count/2 {
		return p.values(s, at, count)
	}
	begins, next := p.open(s, count), r.begin(s, at, count)
	for _, c := range r.matches {
		fixed := begins + uint32(c.first*s.fixed)
		if next.starts[c.first].numbers = p.front; c.old == isNew {
			p.numbers(s, at+uint32(c.first*s.size), fixed, 1)
			continue
		}
		was, now := m.starts[c.old:][:c.count+1], next.starts[c.first:][:c.count]
		for i, moved := 0, p.front-was[0].numbers; i < len(now); i++ {
			now[i].numbers = was[i].numbers + moved
		}
		copy(p.out[fixed:], m.packed[c.old*s.fixed:][:c.count*s.fixed])
		p.front += uint32(copy(p.out[p.front:], m.packed[was[0].numbers-m.base:was[c.count].numbers-m.base]))
	}
	for _, c := range r.matches {
		if next.starts[c.first].others = p.front; c.old == isNew {
			p.front = packWords(s, p.Memory, p.out, at+uint32(c.first*s.size), p.front, 1)
			continue
		}
		was, now := m.starts[c.old:][:c.count+1], next.starts[c.first:][:c.count]
		for i, moved := 0, p.front-was[0].others; i < len(now); i++ {
			now[i].others = was[i].others + moved
		}
		p.front += uint32(copy(p.out[p.front:], m.packed[was[0].others-m.base:was[c.count].others-m.base]))
	}
	r.keep(m, memory, p.out, begins, p.front)
	m.clean(r.matches)
	return nil
}

// clean clears, in the new elements, the bits that are not stored.
func (m *memo) clean(matches []match) {
	for _, c := range matches {
		if c.old == isNew {
			element := m.memory[c.first*m.shape.size:][:len(m.shape.bits)]
			for i, bits := range m.shape.bits {
				element[i] &= bits
			}
		}
	}
}
