package kept

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"example.com/rulebook/internal/machine/pages"
	"example.com/rulebook/internal/machine/table"
)

// Hash returns that of its id.
func (l *Lookup) Hash() uint32 { return l.hash }

// FindIndexed (prototype) is Find for committed receipts, from any goroutine.
func (s *Set) FindIndexed(l *Lookup, scratch *[]byte) (Receipt, bool) {
	sh := &s.shards[l.shard]
	x := sh.index(l.hash)
	for pos := pages.Home(l.hash); x.Slots[pos] != 0; pos = pages.Next(pos) {
		if r, ok := s.matchWith(x.Slots[pos], l, scratch); ok {
			return r, true
		}
	}
	for _, slot := range sh.overflow[l.hash] {
		if r, ok := s.matchWith(slot, l, scratch); ok {
			return r, true
		}
	}
	return Receipt{}, false
}

// A Lane keeps short-lived receipts beside other lanes, in buckets of its own.
type Lane struct {
	open, fresh   []*bucket
	tally         tally
	shares        shares
	owed          int
	log           []keeping
	fields, entry []byte
}

// KeepIn is Keep, but the receipt counts only after Merge, and is indexed by CommitSlots.
func (s *Set) KeepIn(l *Lane, at *Lookup, r *Receipt) (table.Sum, pages.Slot, uint8) {
	i := slices.IndexFunc(l.open, func(b *bucket) bool { return b.end() == r.Until && !b.sealed })
	if i < 0 {
		b := &bucket{chain: pages.Chain{Label: r.Until}, shares: shares{}, epoch: s.epoch}
		i, l.open, l.fresh = 0, slices.Insert(l.open[:min(len(l.open), 63)], 0, b), append(l.fresh, b)
		if l.shares == nil {
			l.shares = shares{}
		}
	}
	b := l.open[i]
	l.fields = appendFields(l.fields[:0], r)
	entry := append(binary.AppendUvarint(l.entry[:0], uint64(len(l.fields))), l.fields...)
	l.entry = append(entry, make([]byte, padded(len(entry))-len(entry))...)
	t, slot := b.tallyOf(l.fields, s.seed), slotOf(at.hash, s.pool.Append(&b.chain, l.entry))
	b.add(t)
	l.tally.add(t)
	b.shares.add(l.fields, t.bytes)
	l.shares.add(l.fields, t.bytes)
	l.log, l.owed = append(l.log, keeping{b, slot}), l.owed+padded(len(l.fields))
	return t.sum, slot, at.shard
}

// Merge counts what a lane has kept.
func (s *Set) Merge(l *Lane, u *Undo) {
	for _, b := range l.fresh {
		s.buckets = slices.Insert(s.buckets, sort.Search(len(s.buckets), func(i int) bool { return s.buckets[i].end() > b.end() }), b)
	}
	s.live[Short].add(l.tally)
	for owner, bytes := range l.shares {
		s.shares[Short][owner] += bytes
	}
	clear(l.shares)
	u.log, s.owed = append(u.log, l.log...), s.owed+l.owed
	l.fresh, l.log, l.tally, l.owed = l.fresh[:0], l.log[:0], tally{}, 0
}

// CommitSlots is CommitShard, with those of some slots that belong to the shard.
func (s *Set) CommitSlots(shard int, shards []uint8, slots []pages.Slot) {
	sh := &s.shards[shard]
	for at := 0; ; at++ {
		i := bytes.IndexByte(shards[at:], uint8(shard))
		if i < 0 {
			break
		}
		at += i
		sh.added = append(sh.added, slots[at])
	}
	s.CommitShard(shard)
}
