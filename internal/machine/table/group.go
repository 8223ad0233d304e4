package table

import "encoding/binary"

// Prototype: what a table needs to be one part of a larger one, or only its totals.

func (r *Recorder) foreign(hash uint32, key []byte) ([]byte, bool) {
	if r.Foreign == nil {
		return nil, false
	}
	return r.Foreign(hash, key)
}

// Body returns a key's body, with the pending writes, or nil.
func (t *Table) Body(hash uint32, key []byte) []byte {
	t.body = appendBody(t.body[:0], Record{Key: key})
	if w := t.pending.find(&Access{hash: hash, before: t.body}); w != nil {
		if !w.access.exists {
			return nil
		}
		return w.access.after
	}
	_, b := t.find(t.partition(hash), hash, key, &t.scratch)
	return b
}

// Owner returns which of n equal ranges holds a hash.
func Owner(hash uint32, n int) int { return int(uint64(hash) * uint64(n) >> 32) }

// AcceptOwn accepts the writes to one of n ranges.
func (t *Table) AcceptOwn(accesses []Access, u *Undo, self, n int) {
	for i := range accesses {
		if Owner(accesses[i].hash, n) == self {
			t.Accept(accesses[i:i+1], u)
		}
	}
}

// CountIn adds a record to the totals, and does not store it.
func (t *Table) CountIn(r Record) {
	t.body = appendBody(t.body[:0], r)
	t.sum = t.sum.Plus(Hash(t.body, t.seed))
	t.count(r.Layout, len(t.body), +1)
}

// Follow adds writes to the totals, and does not store them.
func (t *Table) Follow(accesses []Access) {
	for i := range accesses {
		if accesses[i].wrote {
			t.follow(&accesses[i])
		}
	}
}

// AppendSummary appends an access without its values.
func (a *Access) AppendSummary(dst []byte) []byte {
	var flags byte
	for i, f := range [...]bool{a.wrote, a.existed, a.exists} {
		if f {
			flags |= 1 << i
		}
	}
	dst = append(dst, flags, byte(a.from), byte(a.to), 0, byte(len(a.Key())), byte(a.growth), byte(a.growth>>8), byte(a.growth>>16))
	return a.gain.Append(append(dst, a.Key()...))
}

// ParseSummary reads that, and returns the rest.
func (a *Access) ParseSummary(b []byte) []byte {
	end := bodyHeader + int(b[4])
	*a = Access{wrote: b[0]&1 != 0, existed: b[0]&2 != 0, exists: b[0]&4 != 0, from: uint32(b[1]), to: uint32(b[2]),
		growth: int32(binary.LittleEndian.Uint32(b[4:])) >> 8, before: b[:end], gain: ParseSum(b[end:])}
	return b[end+SumBytes:]
}
