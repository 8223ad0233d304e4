package kept

import (
	"encoding/binary"

	"example.com/rulebook/internal/machine/pages"
	"example.com/rulebook/internal/machine/table"
)

// Prepare (prototype) appends a short-lived receipt's hash and entry, and may use the memory after those. Any goroutine may call it.
func Prepare(dst []byte, r *Receipt, seed uint64) (all, prepared []byte) {
	dst = appendFields(dst, r)
	n := len(dst)
	dst = table.Hash(dst, seed+uint64(r.Until)+uint64(Short)).Append(dst)
	dst = append(binary.AppendUvarint(dst, uint64(n)), dst[:n]...)
	size := len(dst) - n - table.SumBytes
	dst = append(dst, make([]byte, padded(size)-size)...)
	return dst, dst[n:]
}

// KeepPrepared is Keep for what Prepare made.
func (s *Set) KeepPrepared(prepared []byte, l *Lookup, until int64, u *Undo) {
	b, entry, sh := s.bucket(until, Short), prepared[table.SumBytes:], &s.shards[l.shard]
	length, _ := binary.Uvarint(entry)
	t, slot := tally{table.ParseSum(prepared), 1, length + indexBytes}, slotOf(l.hash, s.pool.Append(&b.chain, entry))
	sh.added = append(sh.added, slot)
	s.added.add(l.hash)
	s.finely.add(l.hash)
	b.add(t)
	s.live[Short].add(t)
	b.shares.add(l.ID[:], t.bytes)
	s.shares[Short].add(l.ID[:], t.bytes)
	u.log = append(u.log, keeping{b, slot})
	s.owed += padded(int(length))
}

// A fineFilter is wrong about one hash in a thousand of a full block. A filter is wrong about one in eight.
type fineFilter [2048]uint64

func fineBits(hash uint32) uint64 { return 1<<(hash>>11&63) | 1<<(hash>>17&63) | 1<<(hash>>23&63) }

func (f *fineFilter) add(hash uint32) { f[hash%2048] |= fineBits(hash) }

func (f *fineFilter) mayHold(hash uint32) bool { return ^f[hash%2048]&fineBits(hash) == 0 }

// Reserve takes memory from the system, for later.
func (s *Set) Reserve(bytes int) {
	var all pages.List
	for range bytes / pages.Size {
		s.pool.Join(&all, pages.One(s.pool.Take()))
	}
	s.pool.Free(all)
}
