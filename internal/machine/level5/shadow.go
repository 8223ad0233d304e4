package level5

import (
	"bytes"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
)

// A Shadow holds the entries that were written during a probation, as the proven rules would have left them. It is part of the
// state, and is never changed in place, so a plain copy of it is enough to undo a batch. The zero value is no shadow. understudy.go keeps it.
type Shadow struct {
	Of      uint32 // the version with those rules
	fuel    int64  // of all the commands that it has followed or deferred
	Partial bool   // it may lack an entry that unproven rules have written

	Questions uint32 // among the deferred commands, of the active version
	unclear   uint32 // failures of the active version that it could neither blame nor excuse
	restedAt  int64  // the logged time at which it has saved up a whole slice again

	deferred deferred
	Bytes    int64
	sum      table.Sum
	root     *shadowNode
}

// CastsShadows reports whether probations have a shadow at a format level.
func CastsShadows(level int) bool {
	return release.OnlyNewFailuresCount.At(level) && !release.ProbationJudgesCallers.At(level)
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

func (s *Shadow) find(key []byte, seed uint64) *shade {
	for n, path := s.root, table.Hash(key, seed).Lo; n != nil; n, path = n.below[path&1], path>>1 {
		if bytes.Equal(n.Key, key) {
			return n.shade
		}
	}
	return nil
}

// put copies the record.
func (s *Shadow) put(r table.Record, exists bool, seed uint64) {
	s.subtract(r.Key, seed)
	r.Key, r.Value = bytes.Clone(r.Key), bytes.Clone(r.Value)
	next := &shade{r, exists}
	s.Bytes, s.sum = s.Bytes+settings.QuotaBytes(r.Key, len(r.Value)), s.sum.Plus(next.sum(seed))
	s.root = s.root.with(next, table.Hash(r.Key, seed).Lo)
}

func (s *Shadow) forget(key []byte, seed uint64) {
	if s.subtract(key, seed) {
		s.root = s.root.without(key, table.Hash(key, seed).Lo)
	}
}

// subtract takes a key's entry out of the totals, and reports whether there is one.
func (s *Shadow) subtract(key []byte, seed uint64) bool {
	old := s.find(key, seed)
	if old != nil {
		s.Bytes, s.sum = s.Bytes-settings.QuotaBytes(old.Key, len(old.Value)), s.sum.Minus(old.sum(seed))
	}
	return old != nil
}

// without needs the key to be there. Any child may take its place, since their paths agree so far.
func (n *shadowNode) without(key []byte, path uint64) *shadowNode {
	clone := *n
	if !bytes.Equal(n.Key, key) {
		clone.below[path&1] = n.below[path&1].without(key, path>>1)
		return &clone
	}
	for side, child := range n.below {
		if child != nil {
			clone.shade, clone.below[side] = child.shade, child.without(child.Key, 0)
			return &clone
		}
	}
	return nil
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

// sorted hides the tree's shape, which a snapshot does not keep.
func (s *Shadow) sorted() []*shade {
	all := s.root.appendAll(nil)
	slices.SortFunc(all, func(a, b *shade) int { return bytes.Compare(a.Key, b.Key) })
	return all
}

func (h *shade) sum(seed uint64) table.Sum {
	return table.Hash(h.Value, table.Hash(h.Key, seed+uint64(h.Layout)<<1+uint64(codec.Flag(h.exists))).Lo)
}

// EncodeSummary is all that the digest takes.
func (s *Shadow) EncodeSummary(e *codec.Encoder, level int) {
	if CastsShadows(level) {
		e.Uint32(s.Of)
		e.Int64(s.fuel)
		e.Flag(s.Partial)
		e.Uint32(s.Questions)
		e.Uint32(s.unclear)
		e.Int64(s.restedAt)
		e.Uint64(s.deferred.first)
		e.Sum(s.sum.Plus(s.deferred.sum))
	}
}

// Encode writes all of it, for a snapshot.
func (s *Shadow) Encode(e *codec.Encoder, level int) {
	s.EncodeSummary(e, level)
	if s.Of == 0 {
		return
	}
	all := s.sorted()
	e.Count(len(all))
	for _, h := range all {
		e.String(string(h.Key))
		e.String(string(h.Value))
		e.Uint32(h.Layout)
		e.Flag(h.exists)
	}
	cues := s.deferred.oldestFirst()
	e.Count(len(cues))
	for _, encoded := range cues {
		e.String(string(encoded))
	}
}

// Decode reads what Encode wrote, for a state with so many versions.
func (s *Shadow) Decode(d *codec.Decoder, level, versions int, seed uint64) {
	if !CastsShadows(level) {
		return
	}
	s.Of, s.fuel, s.Partial = d.Uint32(), d.Int64(), d.Flag()
	s.Questions, s.unclear, s.restedAt = d.Uint32(), d.Uint32(), d.Int64()
	s.deferred.first = d.Uint64()
	s.deferred.next = s.deferred.first
	sum := d.Sum()
	if s.Of != 0 {
		for range d.Count() {
			s.put(table.Record{Key: d.Bytes(), Value: d.Bytes(), Layout: d.Uint32()}, d.Flag(), seed)
		}
		for range d.Count() {
			s.postpone(bytes.Clone(d.Bytes()), seed)
		}
	}
	d.Require(s.sum.Plus(s.deferred.sum) == sum && int(s.Of) < versions)
}

// Intact hashes it all afresh.
func (s *Shadow) Intact(seed uint64) bool {
	var sum table.Sum
	for _, h := range s.root.appendAll(nil) {
		sum = sum.Plus(h.sum(seed))
	}
	again := deferred{first: s.deferred.first, next: s.deferred.first}
	for _, encoded := range s.deferred.oldestFirst() {
		again.push(encoded, seed)
	}
	return sum == s.sum && again.sum == s.deferred.sum
}

// Cast returns the shadow of a catalog's active version, given that of the version before. One that follows unproven rules inherits theirs.
func (s *Shadow) Cast(c *lifecycle.Catalog) (next Shadow) {
	active := c.Active()
	if active.Probation.Verdict != protocol.ProbationRunning || !CastsShadows(c.Level) {
		return next
	}
	proven := c.ProvenReferee()
	if proven == nil {
		return next
	}
	if active.Restores != 0 || c.Unproven(&c.Versions[active.Number-2]) {
		next = *s
		next.Partial = s.Partial || s.Of == 0
		next.Questions, next.unclear = 0, 0
	}
	next.Of = proven.Number
	next.Partial = next.Partial || c.PassRepairedSince(proven.Number) // That pass writes every entry, and no code can stand in for it.
	return next
}

// MostlyUnclear reports whether the shadow could neither blame nor excuse most of what has failed a probation.
func (s *Shadow) MostlyUnclear(tally protocol.Tally, jump protocol.Jump) bool {
	return s.unclear > tally.Failures/2 && jump.Outcome != protocol.JumpDeclined
}

// Deferred returns how many commands it has yet to follow.
func (s *Shadow) Deferred() int { return int(s.deferred.next - s.deferred.first) }

// Empty reports whether it holds no entry.
func (s *Shadow) Empty() bool { return s.root == nil }
