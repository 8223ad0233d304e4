package replay

import (
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/rehearsal/past"
	"example.com/rulebook/internal/replica/apply"
	"example.com/rulebook/internal/replica/recent"
	"example.com/rulebook/internal/replica/wire"
)

// Of a batch's parcels, which have this many commands, one in three came through this replica, which keeps their replies.
const parcelCalls, ownParcels = 50, 3

// hearers do with the results what package apply does.
type hearers struct {
	machine *machine.Machine
	window  *recent.Window
	past    past.Memory
	ends    []uint64 // of the batches that are not settled
	logged  wire.Batch
	results []*apply.Results
}

func newHearers(m *machine.Machine) *hearers {
	h := &hearers{machine: m, window: recent.New(256 << 20), past: past.Memory{Size: 8 << 20}}
	h.window.Load(recent.Place{Batch: 1}, recent.Place{})
	h.past.Forget(m)
	return h
}

func (h *hearers) batch(time int64, commands [][]byte) machine.Batch {
	h.logged.Parcels = h.logged.Parcels[:0]
	for first := 0; first < len(commands); first += parcelCalls {
		p := wire.Span{Boot: uint64(first / parcelCalls), First: first, End: min(first+parcelCalls, len(commands))}
		h.logged.Parcels = append(h.logged.Parcels, p)
	}
	results := apply.NewResults(&h.logged, func(boot uint64) bool { return boot%ownParcels == 0 }, h.window, new(64<<20))
	h.results = append(h.results, results)
	done := func() {
		h.past.Note(h.machine, commands)
		h.ends = append(h.ends, h.machine.Index())
	}
	return machine.Batch{Time: time, Commands: commands, Listener: results, Done: done}
}

// refusal returns one from the turn just taken, or nil. It looks at a sample, since the chain covers them all.
func (h *hearers) refusal() (refused *machine.Receipt) {
	for _, results := range h.results {
		if r := &results.Parcels[0].Receipts[0]; r.Index == 0 || r.Outcome > machine.Declined {
			refused = r
		}
	}
	h.results = h.results[:0]
	return refused
}
