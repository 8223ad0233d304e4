package order

import (
	"math"
	"slices"
	"time"

	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
)

const (
	// An offer for the next term is kept until the log has grown by earlyBatches, since the present leader has ordered it by then, or for earlyLasts.
	earlyBatches, earlyLasts, mostEarly = 8, 500 * time.Millisecond, 64
	// A candidate looks through so many of its last batches, at most.
	mostSearched = 64
)

// Offer is parcels for a term that has no leader yet, which saves their commands a round trip. It goes to
// a candidate along with a vote, or early, to the voters that would take over if the present leader fell silent.
//
// Its sender cannot yet know what the next leader inherits. So it says how far it has executed without meeting the parcels,
// and the candidate takes those that the rest of its own log lacks too. Either way they are sent
// again once the term has begun. internal/proof/spec/parcels.pml models this.
type Offer struct {
	wire.Parcels
	After consensus.Position
}

// offering is how far an Intake has got with the offers for one term, to some voters.
type offering struct {
	term     uint64
	to       consensus.Set
	number   uint64 // of the last parcel
	nextSend time.Duration
}

// Offer sends each parcel that is not in the log once to some voters that may win a term, at most once in every gap.
// It takes the last batch executed, which is of an earlier term. It returns how soon it wants to run again, or 0.
func (in *Intake) Offer(now, gap time.Duration, term uint64, to consensus.Set, executed consensus.Position, send func(Offer)) (wait time.Duration) {
	o := &in.offered
	if o.term != term || o.to != to {
		*o = offering{term: term, to: to}
	} else if o.number >= in.lastNumber {
		return 0
	} else if now < o.nextSend {
		return o.nextSend - now
	}
	first, _ := in.search(o.number + 1)
	o.number, o.nextSend = in.lastNumber, now+gap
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
			o.number = math.MaxUint64 // The backlog is long, so a round trip matters little to the rest.
			break
		}
	}
	if out.Data != nil {
		send(out)
	}
	return 0
}

// early is an offer for a term that has yet to begin here.
type early struct {
	Offer
	from int
	last uint64 // batch, when it came
	at   time.Duration
}

// inheritance is the parcels in the last few batches that a candidate's log had.
type inheritance struct {
	batches uint64
	parcels map[[2]uint64]bool // by boot and number
}

// AddOffer is Add for a voter's offer. The queue keeps it while this voter campaigns, and for a moment if it is for the next term.
func (q *Queue) AddOffer(o Offer, from int) {
	if o.Term <= q.raft.Term() {
		q.takeOffer(o, from)
	} else if len(q.early) < mostEarly && len(o.Data) <= 2*packetBytes {
		q.early = append(q.early, early{o, from, q.raft.Last(), q.now})
	}
}

// reviewEarly takes the early offers whose term has come, and drops those that are stale.
func (q *Queue) reviewEarly() {
	q.early = slices.DeleteFunc(q.early, func(e early) bool {
		stale, due := q.raft.Last() > e.last+earlyBatches || q.now > e.at+earlyLasts, e.Term <= q.raft.Term()
		if due && !stale {
			q.takeOffer(e.Offer, e.from)
		}
		return due || stale
	})
}

func (q *Queue) takeOffer(o Offer, from int) {
	end, ok := q.raft.Inheritance()
	if !ok || o.Term != q.raft.Term() || o.After.Index > end.Index || !q.raft.Holds(o.After) {
		return
	}
	if q.checkOffice(); !q.searchBack(end.Index, o.After.Index) {
		return
	}
	lacking := wire.Parcels{Term: o.Term}
	for parcels := (wire.Reader{Rest: o.Data}); len(parcels.Rest) > 0; {
		boot, number, commands := parcels.Fixed(), parcels.Number(), parcels.Sized()
		// An earlier leader may have taken the sender for a learner.
		if logged := q.inherited.parcels; !logged[[2]uint64{boot, number}] && !logged[[2]uint64{wire.Alias(boot, from), number}] {
			lacking.Data = wire.AppendParcel(lacking.Data, boot, number, commands)
		}
	}
	q.add(lacking, from, true)
}

// searchBack notes the inherited parcels from the log's end back to just after a batch, and reports whether it could.
func (q *Queue) searchBack(end, after uint64) bool {
	if end-after > mostSearched {
		return false
	}
	var batch wire.Batch
	for h := &q.inherited; end-h.batches > after; h.batches++ {
		read := q.raft.Batches(end-h.batches, end-h.batches+1, 0)
		if len(read) == 0 || batch.Parse(read[0].Data) != nil {
			return false
		}
		for _, p := range batch.Parcels {
			h.parcels[[2]uint64{p.Boot, p.Number}] = true
		}
	}
	return true
}
