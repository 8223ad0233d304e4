package apply

import (
	"bytes"
	"encoding/binary"
	"slices"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
)

// Peek is a request to see a record as it is stored, without running any rules. The record is read
// at the end of a turn, and shown once a majority attests that batch. It is read again only if the batch is undone.
type Peek struct {
	Key []byte
	// Sequences, unless it is nil, asks in place of a record which of these the caller By has begun, or another has claimed the start of.
	Sequences []command.ID
	// Claim, unless it is 0, asks in place of a record whether another than By has claimed that hash.
	Claim uint64
	By    string
	// Show runs at most once, on the loop.
	Show func(Stored)
}

// Stored is a record as it was after the command at Index.
type Stored struct {
	Index  uint64
	Time   int64 // at which that was logged
	Found  bool
	Layout uint32
	Value  []byte
	// Spoilt says that this replica's memory is damaged there, so that it cannot tell.
	Spoilt  bool
	Catalog *lifecycle.Catalog // which says what it holds
	Begun   []uint32           // places in Peek.Sequences
}

type peeked struct {
	*Peek
	Stored
}

// Peek waits for the next batch, until Forget.
func (a *Applier) Peek(p *Peek) { a.peeks = append(slices.Clip(a.peeks), p) }

// Forget gives up a peek. The list is replaced and not changed, since a job may share it.
func (a *Applier) Forget(p *Peek) {
	a.peeks = slices.DeleteFunc(slices.Clone(a.peeks), func(other *Peek) bool { return other == p })
}

// unreadPeeks returns those that no batch will show.
func (a *Applier) unreadPeeks() []*Peek {
	if len(a.peeks) == 0 {
		return nil
	}
	read := map[*Peek]bool{}
	for i := 1; i < len(a.batches); i++ {
		if b := &a.batches[i]; b.Command >= a.shown.Command {
			for _, p := range b.peeked {
				read[p.Peek] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(a.peeks), func(p *Peek) bool { return read[p] })
}

func peekAt(m *machine.Machine, peeks []*Peek) (all []peeked) {
	for _, p := range peeks {
		if p.Sequences != nil {
			all = append(all, peeked{p, Stored{Index: m.Index(), Begun: begun(m, p)}})
			continue
		}
		if p.Claim != 0 {
			all = append(all, peeked{p, Stored{Index: m.Index(), Found: m.Contested(p.By, p.Claim)}})
			continue
		}
		value, layout, found, err := m.PeekChecked(p.Key)
		all = append(all, peeked{p, Stored{m.Index(), m.Time(), found, layout, bytes.Clone(value), err != nil, m.Catalog(), nil}})
	}
	return all
}

func begun(m *machine.Machine, p *Peek) (places []uint32) {
	call := command.Command{By: p.By}
	for place, id := range p.Sequences {
		if call.ID = id; m.RanInSequence(&call) > 0 || m.Contested(p.By, binary.LittleEndian.Uint64(id[:])) {
			places = append(places, uint32(place))
		}
	}
	return places
}

func (a *Applier) showPeeked(b *Batch) {
	if b.Command < a.shown.Command {
		return // It is rebuilding its state, so the peeks wait for a later batch.
	}
	for _, p := range b.peeked {
		if slices.Contains(a.peeks, p.Peek) {
			a.Forget(p.Peek)
			p.Show(p.Stored)
		}
	}
}
