package replay

import (
	"slices"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/rehearsal/past"
	"example.com/rulebook/internal/replica/recent"
)

// Of a batch's parcels, which have this many commands, one in three came through this replica, which keeps their replies.
const parcelCalls, ownParcels = 50, 3

// hearers do with the results what package apply does.
type hearers struct {
	machine *machine.Machine
	window  *recent.Window
	past    past.Memory
	ends    []uint64 // of the batches that are not settled
	replies []machine.Receipt
	refused *machine.Receipt
}

func newHearers(m *machine.Machine) *hearers {
	h := &hearers{machine: m, window: recent.New(256 << 20), past: past.Memory{Size: 8 << 20}}
	h.window.Load(recent.Place{Batch: 1}, recent.Place{})
	h.past.Forget(m)
	return h
}

func (h *hearers) batch(time int64, commands [][]byte) machine.Batch {
	var small []byte
	emit := func(i int, r *machine.Receipt) {
		h.past.Hear(i, r)
		h.window.Hear(h.machine, r)
		if i/parcelCalls%ownParcels != 0 {
			return
		}
		if i%parcelCalls == 0 {
			h.replies = make([]machine.Receipt, parcelCalls)
		}
		kept := &h.replies[i%parcelCalls]
		*kept, small = *r, append(small, r.Reply...)
		kept.Reply = slices.Clip(small[len(small)-len(r.Reply):])
		if r.Outcome > machine.Declined {
			h.refused = kept
		}
	}
	done := func() {
		h.past.Note(h.machine, commands)
		h.ends = append(h.ends, h.machine.Index())
	}
	return machine.Batch{Time: time, Commands: commands, Emit: emit, Done: done}
}
