package machine

import (
	"bytes"
	"slices"

	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
)

// A shadow holds the entries that were written during a probation, as the proven rules would have left them. It is part of the
// state, and is never changed in place, so a head needs no copy of it. The zero value is no shadow. understudy.go keeps it.
type shadow struct {
	of    uint32 // the version with those rules
	jobs  uint32 // that had begun before it
	calls uint32 // that it has followed
	late  bool   // unproven rules had written before it began
	bytes int64
	sum   table.Sum
	root  *shadowNode
}

// A shade is one entry of a shadow, or the lack of one.
type shade struct {
	table.Record
	exists bool
}

// A shadowNode is in a digital search tree, which branches by one bit of a key's hash at each depth.
type shadowNode struct {
	*shade
	below [2]*shadowNode
}

func (s *shadow) find(key []byte, seed uint64) *shade {
	for n, path := s.root, table.Hash(key, seed).Lo; n != nil; n, path = n.below[path&1], path>>1 {
		if bytes.Equal(n.Key, key) {
			return n.shade
		}
	}
	return nil
}

// put copies the record.
func (s *shadow) put(r table.Record, exists bool, seed uint64) {
	if old := s.find(r.Key, seed); old != nil {
		s.bytes, s.sum = s.bytes-quotaBytes(old.Key, len(old.Value)), s.sum.Minus(old.sum(seed))
	}
	r.Key, r.Value = bytes.Clone(r.Key), bytes.Clone(r.Value)
	next := &shade{r, exists}
	s.bytes, s.sum = s.bytes+quotaBytes(r.Key, len(r.Value)), s.sum.Plus(next.sum(seed))
	s.root = s.root.with(next, table.Hash(r.Key, seed).Lo)
}

func (n *shadowNode) with(next *shade, path uint64) *shadowNode {
	if n == nil {
		return &shadowNode{shade: next}
	}
	clone := *n
	if bytes.Equal(n.Key, next.Key) {
		clone.shade = next
	} else {
		clone.below[path&1] = n.below[path&1].with(next, path>>1)
	}
	return &clone
}

func (n *shadowNode) appendAll(all []*shade) []*shade {
	if n == nil {
		return all
	}
	return n.below[1].appendAll(n.below[0].appendAll(append(all, n.shade)))
}

func (h *shade) sum(seed uint64) table.Sum {
	return table.Hash(h.Value, table.Hash(h.Key, seed+uint64(h.Layout)<<1+uint64(flag(h.exists))).Lo)
}

// encodeSummary is all that the digest takes.
func (s *shadow) encodeSummary(e *encoder, level int) {
	if release.OnlyNewFailuresCount.At(level) {
		e.uint32(s.of)
		e.uint32(s.jobs)
		e.uint32(s.calls)
		e.flag(s.late)
		e.sum(s.sum)
	}
}

func (s *shadow) encode(e *encoder, level int) {
	if s.encodeSummary(e, level); s.of == 0 {
		return
	}
	all := s.root.appendAll(nil)
	slices.SortFunc(all, func(a, b *shade) int { return bytes.Compare(a.Key, b.Key) })
	e.count(len(all))
	for _, h := range all {
		e.string(string(h.Key))
		e.string(string(h.Value))
		e.uint32(h.Layout)
		e.flag(h.exists)
	}
}

func (s *shadow) decode(d *decoder, u *upgrades, seed uint64) {
	if !release.OnlyNewFailuresCount.At(u.level) {
		return
	}
	s.of, s.jobs, s.calls, s.late = d.uint32(), d.uint32(), d.uint32(), d.flag()
	sum := d.sum()
	if s.of != 0 {
		for range d.count() {
			s.put(table.Record{Key: d.bytes(), Value: d.bytes(), Layout: d.uint32()}, d.flag(), seed)
		}
	}
	d.require(s.sum == sum && int(s.of) < len(u.versions))
}

// intact hashes every entry afresh.
func (s *shadow) intact(seed uint64) bool {
	var sum table.Sum
	for _, h := range s.root.appendAll(nil) {
		sum = sum.Plus(h.sum(seed))
	}
	return sum == s.sum
}
