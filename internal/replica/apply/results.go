package apply

import (
	"iter"
	"slices"
	"sort"
	"sync/atomic"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/recent"
	"example.com/rulebook/internal/replica/wire"
)

// Results is the machine.Listener of one batch. It hands the writes to the feed, and keeps the answers that this boot owes.
type Results struct {
	Parcels []Parcel // this boot's; their receipts are there once the machine returns

	ends     []int // of each, in the batch
	feed     *recent.Window
	room     *int // for large replies; shared with the job's other batches
	large    int  // bytes that it took of that
	hasLarge atomic.Bool
}

// NewResults returns the listener for a batch, given which boots are this one.
func NewResults(b *wire.Batch, ours func(boot uint64) bool, feed *recent.Window, room *int) *Results {
	r := &Results{feed: feed, room: room}
	for _, p := range b.Parcels {
		if ours(p.Boot) && p.End > p.First {
			r.Parcels = append(r.Parcels, Parcel{Number: p.Number, Receipts: make([]machine.Receipt, p.End-p.First)})
			r.ends = append(r.ends, p.End)
		}
	}
	return r
}

// keepCommands fills in each parcel's Commands.
func (r *Results) keepCommands(commands [][]byte) {
	for i, end := range r.ends {
		p := &r.Parcels[i]
		logged := commands[end-len(p.Receipts) : end]
		p.Commands = wire.AppendSized(nil, command.WithEarliestStamp(logged[0])) // the intake's own
		for _, cmd := range logged[1:] {
			p.Commands = wire.AppendSized(p.Commands, command.WithoutStamps(cmd))
		}
	}
}

// owed yields each of a run's answers that belongs in a parcel, and its place there.
func (r *Results) owed(run *machine.Run) iter.Seq2[*machine.Receipt, *machine.Receipt] {
	return func(yield func(answer, place *machine.Receipt) bool) {
		end := run.First + run.Len()
		for i := sort.SearchInts(r.ends, run.First+1); i < len(r.ends); i++ {
			receipts := r.Parcels[i].Receipts
			first := r.ends[i] - len(receipts)
			if first >= end {
				return
			}
			for position := max(first, run.First); position < min(r.ends[i], end); position++ {
				if !yield(run.Answer(position-run.First), &receipts[position-first]) {
					return
				}
			}
		}
	}
}

// Prepare keeps the answers with small replies, which share one allocation.
func (r *Results) Prepare(run *machine.Run) {
	recent.Prepare(run)
	bytes := 0
	for answer := range r.owed(run) {
		if len(answer.Reply) <= smallReply {
			bytes += len(answer.Reply)
		}
	}
	small := make([]byte, 0, bytes)
	for answer, place := range r.owed(run) {
		if len(answer.Reply) > smallReply {
			r.hasLarge.Store(true)
			continue
		}
		*place, small = *answer, append(small, answer.Reply...)
		place.Reply = slices.Clip(small[len(small)-len(answer.Reply):])
	}
}

// Hear keeps those with large replies, in order, while there is room.
func (r *Results) Hear(run *machine.Run) {
	r.feed.Hear(run)
	if !r.hasLarge.Load() {
		return
	}
	for answer, place := range r.owed(run) {
		if size := len(answer.Reply); size > smallReply && size <= *r.room {
			*place, r.large, *r.room = *answer, r.large+size, *r.room-size
			place.Reply = slices.Clone(answer.Reply)
		}
	}
}
