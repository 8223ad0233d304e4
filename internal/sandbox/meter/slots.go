package meter

import "slices"

// Go keeps most pointers in the frame, and loads one afresh for each use. This file remembers what the frame holds, so that
// those uses share an area. The loads and stores themselves all stay. Any call, or store outside the frame, may change any slot.

// A slot is four bytes of the frame, at some distance from the stack pointer on entry.
type slot struct {
	at      int64
	content symbol
}

const slotSize, maxSlots = 4, 12

// fillsSlot reports whether a load or a store moves all the low 32 bits of an integer.
func fillsSlot(op byte) bool {
	kind := accesses[op-opI32Load]
	return 1<<kind.align >= slotSize && kind.typ >= i64
}

// loaded returns what is known of the value that a load gives.
func (t *translator) loaded(area int, at int64, op byte) symbol {
	if area != frameArea || !fillsSlot(op) {
		return t.fresh()
	}
	for _, s := range t.slots {
		if s.at == at {
			return s.content
		}
	}
	content := t.fresh()
	t.remember(slot{at, content})
	return content
}

func (t *translator) overwritten(area int, at int64, op byte, content symbol) {
	if area != frameArea {
		t.slots = nil
		return
	}
	end := at + 1<<accesses[op-opI32Load].align
	if t.slots = slices.DeleteFunc(t.slots, func(s slot) bool { return s.at < end && at < s.at+slotSize }); fillsSlot(op) && content.unknown != 0 {
		t.remember(slot{at, content})
	}
}

func (t *translator) remember(s slot) {
	if len(t.slots) == maxSlots {
		t.slots = slices.Delete(t.slots, 0, 1)
	}
	t.slots = append(t.slots, s)
}
