package table

import (
	"encoding/binary"
	"slices"

	"example.com/rulebook/internal/machine/pages"
)

// Undo is a log of what changes replaced. Its zero value is empty. It must be reset or reverted before it is dropped.
type Undo struct {
	// Each entry is a body and then four bytes: its length, and whether the key was absent.
	log []byte
	// What a sweep replaced is not copied. It is still in its old cells, which the log holds on to.
	swept []swept
	slots []pages.Slot
}

// swept is what a step replaced in one partition.
type swept struct {
	old        *oldChain
	log, slots int // their lengths before it
}

const wasAbsent = 1 << 31

// Bytes returns the log's length.
func (u *Undo) Bytes() int { return len(u.log) }

// Reset empties the log and keeps its memory.
func (u *Undo) Reset() {
	for _, s := range u.swept {
		s.old.release()
	}
	u.log, u.swept, u.slots = u.log[:0], u.swept[:0], u.slots[:0]
}

// Note logs what some steps replaced, before their draft is stored.
func (u *Undo) Note(steps Steps) {
	for _, s := range steps {
		switch {
		case s.swept != nil:
			u.swept = append(u.swept, swept{s.swept.rewrite.old.hold(), len(u.log), len(u.slots)})
			u.slots = slices.AppendSeq(u.slots, s.swept.replaced)
		case s.left != nil:
			u.note(s.saw.body, s.saw.present)
		}
	}
}

func (u *Undo) note(b body, present bool) {
	trailer := uint32(len(b))
	if !present {
		trailer |= wasAbsent
	}
	u.log = binary.LittleEndian.AppendUint32(append(u.log, b...), trailer)
}

// Revert takes back the changes that u has noted, and empties it. They must have
// been stored, and all later changes taken back.
func (t *Table) Revert(u *Undo) {
	for _, s := range slices.Backward(u.swept) {
		t.revert(u.log[s.log:])
		for _, slot := range u.slots[s.slots:] {
			t.Put(read(t.pool, slot, &t.scratch).record())
		}
		u.log, u.slots = u.log[:s.log], u.slots[:s.slots]
	}
	t.revert(u.log)
	u.Reset()
}

func (t *Table) revert(log []byte) {
	Replaced(log, func(old Record, present bool) {
		if present {
			t.Put(old)
		} else {
			t.Delete(old.Key)
		}
	})
}
