package table

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"example.com/rulebook/internal/machine/pages"
)

// owed (prototype) is room in an undo log, which the commit fills before it changes the record.
type owed struct {
	undo   *Undo
	access *Access
	at     int32
	shard  uint32
}

func (t *Table) note(u *Undo, a *Access) {
	if !t.Thin || len(u.log) > shortLog {
		u.note(a)
		return
	}
	at, size := len(u.log), len(a.before)+4
	t.owed, u.log = append(t.owed, owed{u, a, int32(at), a.hash >> (32 - shardBits)}), slices.Grow(u.log, size)[:at+size]
}

func (t *Table) shareOwed() {
	for _, o := range t.owed {
		t.writers[o.shard].owed = append(t.writers[o.shard].owed, o)
	}
	t.owed = t.owed[:0]
}

func (w *writer) pay() {
	for some := range slices.Chunk(w.owed, PrefetchRun) {
		for _, o := range some {
			pages.Hint(unsafe.Pointer(o.access), unsafe.Sizeof(Access{}))
		}
		for _, o := range some {
			b := o.access.before
			pages.Hint(unsafe.Pointer(&b[0]), uintptr(len(b)))
			pages.HintWrite(unsafe.Pointer(&o.undo.log[o.at]), uintptr(len(b)))
		}
		for _, o := range some {
			to, trailer := o.undo.log[o.at:], uint32(len(o.access.before))
			if !o.access.existed {
				trailer |= wasAbsent
			}
			binary.LittleEndian.PutUint32(to[copy(to, o.access.before):], trailer)
		}
	}
	w.owed = w.owed[:0]
}
