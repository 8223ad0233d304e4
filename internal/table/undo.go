package table

import "encoding/binary"

// Undo is a log of what changes replaced. Its zero value is empty.
type Undo struct {
	// Each entry is a body and then four bytes: its length, and whether the key was absent.
	log []byte
}

const wasAbsent = 1 << 31

// Bytes returns the log's length.
func (u *Undo) Bytes() int { return len(u.log) }

// Reset empties the log and keeps its memory.
func (u *Undo) Reset() { u.log = u.log[:0] }

// Note logs what some steps replaced, before their draft is stored.
func (u *Undo) Note(steps Steps) {
	for _, s := range steps {
		switch {
		case s.swept != nil:
			for b := range s.swept.replaced {
				u.note(b, true)
			}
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
	for len(u.log) > 0 {
		end := len(u.log) - 4
		trailer := binary.LittleEndian.Uint32(u.log[end:])
		start := end - int(trailer&^wasAbsent)
		if old := body(u.log[start:end]); trailer&wasAbsent != 0 {
			t.Delete(old.key())
		} else {
			t.Put(old.record())
		}
		u.log = u.log[:start]
	}
}
