package table

import (
	"encoding/binary"
	"slices"
)

// Undo is a log of what changes replaced. Its zero value is empty.
type Undo struct {
	// Each entry is a body and then four bytes: its length, and whether the key was absent.
	log []byte
}

const wasAbsent = 1 << 31

// Mark returns the log's length, for Revert.
func (u *Undo) Mark() int { return len(u.log) }

// Reset empties the log and keeps its memory.
func (u *Undo) Reset() { u.log = u.log[:0] }

func (u *Undo) present(old body) {
	if u != nil {
		u.fill(u.reserve(len(old)), old)
	}
}

// reserve makes room for an old body of some size, which any goroutine may then fill in.
func (u *Undo) reserve(size int) (at int) {
	at = len(u.log)
	u.log = slices.Grow(u.log, size+4)[:at+size+4]
	return at
}

func (u *Undo) fill(at int, old body) {
	binary.LittleEndian.PutUint32(u.log[at+copy(u.log[at:], old):], uint32(len(old)))
}

func (u *Undo) absent(key []byte) {
	if u != nil {
		u.log = appendBody(u.log, Record{Key: key})
		u.log = binary.LittleEndian.AppendUint32(u.log, uint32(bodyHeader+len(key))|wasAbsent)
	}
}

// Revert takes back the changes that u has noted since mark. All later changes
// must have been taken back already.
func (t *Table) Revert(u *Undo, mark int) {
	for len(u.log) > mark {
		end := len(u.log) - 4
		trailer := binary.LittleEndian.Uint32(u.log[end:])
		start := end - int(trailer&^wasAbsent)
		if old := body(u.log[start:end]); trailer&wasAbsent != 0 {
			t.Delete(old.key(), nil)
		} else {
			t.Put(old.record(), nil)
		}
		u.log = u.log[:start]
	}
}
