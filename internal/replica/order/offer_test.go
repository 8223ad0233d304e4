package order

import (
	"slices"
	"testing"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/loop"
	"example.com/rulebook/internal/replica/wire"
)

// A voter is offered two parcels for the next term, and its log holds the first.
func TestAnEarlyOfferAddsOnlyWhatTheInheritedLogLacks(t *testing.T) {
	ping := wire.AppendSized(nil, command.Encode(command.Ping{}))
	for _, loggedAs := range []uint64{7, wire.Alias(7, 2)} {
		raft := loneVoter(wire.AppendParcel(wire.AppendBatchHeader(nil, 1, wire.Seal{}), loggedAs, 1, ping))
		q, after := NewQueue(raft, new(Clock)), raft.Position(5)
		both := wire.Parcels{Term: raft.Term() + 1, Data: wire.AppendParcel(wire.AppendParcel(nil, 7, 1, ping), 7, 2, ping)}
		q.AddOffer(Offer{both, after}, 2)
		if q.Order(0, Pace{}, Released{}); q.Waiting() != 0 {
			t.Fatal("it took an offer before its term")
		}
		elect(t, raft)
		if q.Order(0, Pace{}, Released{}); q.Waiting() != 1 || q.taken[origin{2, 7}][2] != 2 {
			t.Errorf("it took %d commands, and should have taken only the second", q.Waiting())
		}
	}
}

// This log begins at batch 5. Before that, or on another branch, it may hold the parcel already.
func TestAnOfferIsTakenOnlyWhereTheInheritedLogEnds(t *testing.T) {
	for after, want := range map[consensus.Position]int{{Term: 2, Index: 5}: 1, {Term: 2, Index: 4}: 0, {Term: 1, Index: 5}: 0, {Term: 2, Index: 6}: 0} {
		raft := loneLeader(t)
		q, data := NewQueue(raft, new(Clock)), wire.AppendParcel(nil, 7, 1, wire.AppendSized(nil, command.Encode(command.Ping{})))
		parcels := wire.Parcels{Term: raft.Term(), Data: data}
		if q.AddOffer(Offer{parcels, after}, 2); q.Waiting() != want {
			t.Errorf("after %v, it took %d commands", after, q.Waiting())
		}
		if q.Add(parcels, 2, true); q.Waiting() != 1 {
			t.Errorf("after %v and a second sending, it has %d commands", after, q.Waiting())
		}
	}
}

// The candidate may have won its term with the offer, or another may have won it with the parcel in its log.
func TestAnOfferedParcelMayRunAndWaitsForAReview(t *testing.T) {
	route, offers := new(recorder), new(recorder)
	in := NewIntake(loop.New(nil, nil, 0), route, "a1", 1, nil)
	var outcome error
	in.Admit(command.Encode(command.Ping{}), func(_ machine.Receipt, err error) { outcome = err })
	for range 2 {
		in.Offer(0, 0, 3, consensus.SetOf(2), consensus.Position{Term: 2, Index: 5}, func(o Offer) { offers.Deliver(o.Parcels) })
	}
	route.term = 4
	if in.Forward(0, 0, 2); len(route.sent) > 0 || !slices.Equal(offers.sent, []uint64{1}) {
		t.Errorf("it offered %v, and sent %v before a review", offers.sent, route.sent)
	}
	if in.FailAll(&Unserved{}); !outcome.(*Unserved).Unknown {
		t.Error("it says that the command did not run")
	}
}
