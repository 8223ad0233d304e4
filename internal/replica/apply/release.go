package apply

import (
	"iter"
	"slices"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/replica/attest"
	"example.com/rulebook/internal/replica/consensus"
)

const mostCheckpoints = 64

// Attest returns our hash at a position that we may vouch for, unless that has been said.
//
// The state may have been released past what is saved here. The others do
// not need our word for that, and will get it for a later batch.
func (a *Applier) Attest(p consensus.Position) (_ attest.Attestation, news bool) {
	own, ok := a.tally.Own(p.Index)
	if !ok || own.Position != p || own == a.attested {
		return own, false
	}
	a.attested = own
	return own, true
}

// Attested returns the latest attestation that still holds, or zero.
func (a *Applier) Attested() attest.Attestation { return a.attested }

// VoidAttestations forgets all that have been heard or made.
func (a *Applier) VoidAttestations() {
	a.tally.Void()
	a.attested = attest.Attestation{}
}

// Release yields the batches that a majority has attested since it was last called, in order.
func (a *Applier) Release() iter.Seq[*Batch] {
	return func(yield func(*Batch) bool) {
		for last, _ := a.tally.Released(); a.Base().Index < last.Index; {
			a.batches[0], a.batches = Batch{}, a.batches[1:]
			b := a.Base()
			a.rehearsal.released(b)
			a.show(b)
			if a.showPeeked(b); !yield(b) {
				return
			}
		}
	}
}

// show makes a released state the one that this replica speaks of.
func (a *Applier) show(b *Batch) {
	if b.Command < a.shown.Command {
		return // it is rebuilding what it had shown before
	}
	a.shown = *b
	_, a.shownBy = a.tally.Released()
	if mark := a.cfg.Log.History().Mark(consensus.EraOf(a.shownBy)); mark != a.ShownIn() {
		a.shownIn.Store(new(mark))
	}
	a.catalog.Store(b.Catalog)
	a.index.Store(b.Command)
	if n := len(a.checkpoints); n == 0 || a.checkpoints[n-1] != b.Checkpoint {
		a.checkpoints = append(a.checkpoints[max(0, n-mostCheckpoints):], b.Checkpoint)
	}
}

// Shown returns the furthest batch released in this boot, which outlives its state. It is zero at first.
func (a *Applier) Shown() *Batch { return &a.shown }

// ShownBy returns a term by which that batch was final.
func (a *Applier) ShownBy() uint64 { return a.shownBy }

// Checkpoint returns the released one at an index, if it is recent.
func (a *Applier) Checkpoint(index uint64) (_ machine.Checkpoint, ok bool) {
	at := slices.IndexFunc(a.checkpoints, func(c machine.Checkpoint) bool { return c.Index == index })
	if at < 0 {
		return machine.Checkpoint{}, false
	}
	return a.checkpoints[at], true
}

// Catalog returns that of Shown, or nil. Any goroutine may call it.
func (a *Applier) Catalog() *lifecycle.Catalog { return a.catalog.Load() }

// Index returns that of the last command in Shown. Any goroutine may call it.
func (a *Applier) Index() uint64 { return a.index.Load() }

// ShownIn returns the mark of the era of ShownBy, whose history holds Shown. Any goroutine may call it.
func (a *Applier) ShownIn() consensus.Mark {
	if mark := a.shownIn.Load(); mark != nil {
		return *mark
	}
	return consensus.Mark{}
}
