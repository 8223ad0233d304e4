package order

import (
	"math"
	"time"

	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
)

// Offer is parcels that go to a candidate along with a vote, which saves their commands a round trip.
//
// Their sender cannot yet know what the next leader inherits. So it says how far it has executed without
// meeting them, and the candidate takes them only if its own log ends just there. Either way
// they are sent again once the term has begun. internal/proof/spec/parcels.pml models this.
type Offer struct {
	wire.Parcels
	After consensus.Position
}

// offering is how far an Intake has got with one term's offers.
type offering struct {
	term   uint64
	number uint64 // of the last parcel
}

// Offer sends each parcel that is not in the log once to a term's candidate, at most once in every gap.
// It takes the last batch executed, which is of an earlier term. It returns how soon it wants to run again, or 0.
func (in *Intake) Offer(now, gap time.Duration, term uint64, executed consensus.Position, send func(Offer)) (wait time.Duration) {
	if in.offered.term != term {
		in.offered = offering{term: term}
	} else if in.offered.number >= in.lastNumber {
		return 0
	} else if now < in.nextSend {
		return in.nextSend - now
	}
	first, _ := in.search(in.offered.number + 1)
	in.offered.number, in.nextSend = in.lastNumber, now+gap
	out := Offer{wire.Parcels{Term: term}, executed}
	for _, p := range in.parcels[first:] {
		if p.done == nil || p.logged {
			continue
		}
		if p.term == 0 { // It may run from now on, and goes to the winner only after a review.
			p.term, p.sentAt = executed.Term, in.loop.Ticks()
			p.timed.end(Gathering, now)
		}
		if out.Data = wire.AppendParcel(out.Data, in.boot, p.number, p.commands); len(out.Data) > packetBytes {
			in.offered.number = math.MaxUint64 // The backlog is long, so a round trip matters little to the rest.
			break
		}
	}
	if out.Data != nil {
		send(out)
	}
	return 0
}

// AddOffer is Add for a voter's offer. The queue keeps it while this voter campaigns.
func (q *Queue) AddOffer(o Offer, from int) {
	if end, ok := q.raft.Inheritance(); ok && end == o.After {
		q.checkOffice()
		q.add(o.Parcels, from, true)
	}
}
