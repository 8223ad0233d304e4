package tariff

import (
	"slices"

	"example.com/rulebook/sdk"
)

const (
	eventsRemembered = 16 // of an account
	// leastKept is the least time for which a gateway has an event's receipt answer its copies.
	leastKept = 300
	// clockLead is how fast a network's clock may be for a copy to be known by its date, if the first ran without it.
	clockLead = 120
)

// A PaidEvent is what an account remembers of an event. No event that has left its Events is later than one that is there.
type PaidEvent struct {
	Session uint64
	Number  uint32
	At      uint32 // its date, or if it had none, when it ran or up to clockLead later
	Undated bool   // it had none
}

// copiesOneOf reports whether an event is a copy of one of these.
func (a *account) copiesOneOf(events []PaidEvent, r *CreditRequest) bool {
	for i := range events {
		e := &events[i]
		if e.Session != r.Session || e.Number != r.Number {
			continue
		}
		end, handedOver := int64(e.At)+leastKept, e.At <= a.memo().Handover
		if e.At == r.Made || int64(r.Made) < end && (handedOver || end <= a.now) || e.Undated && (handedOver || end-clockLead <= a.now) {
			return true
		}
	}
	return false
}

// mayHavePaidFor reports whether an event is one that the account has in Events, or could be one that it has forgotten.
func (a *account) mayHavePaidFor(r *CreditRequest) bool {
	if a.copiesOneOf(a.Events, r) {
		return true
	}
	forgotten, kept := a.Inherited, r.Kept
	if len(a.Events) == eventsRemembered {
		forgotten = max(forgotten, a.Events[0].At)
	}
	if r.Made <= max(a.Inherited, a.Brief) {
		kept = min(kept, leastKept)
	}
	noReceipt := int64(r.Made)+int64(kept) <= a.now || r.Made <= a.memo().Handover
	return 0 < r.Made && r.Made <= forgotten && noReceipt || a.mayHaveRunUndated(r, max(a.Inherited, a.Undated))
}

// mayHaveRunUndated reports whether a dated request could have run without its date, no later than last, and left no receipt that this caller would find.
func (a *account) mayHaveRunUndated(r *CreditRequest, last uint32) bool {
	earliest := int64(r.Made) - clockLead
	if r.Made == 0 || last == 0 || earliest > int64(last) {
		return false
	}
	handover := a.memo().Handover
	return earliest+leastKept <= a.now || handover > 0 && earliest <= int64(handover)
}

// noteLife keeps a longer life from being trusted for the events that ran with a shorter one.
func (a *account) noteLife(kept uint32) {
	if kept > a.Kept && len(a.Events) > 0 {
		a.Brief = a.Events[len(a.Events)-1].At
	}
	a.Kept = kept
}

func (a *account) rememberEvent(r *CreditRequest) {
	e := PaidEvent{r.Session, r.Number, a.dateOf(r), r.Made == 0}
	for i := range a.Events {
		if at := a.Events[i].At; e.Undated && int64(at) <= a.now+clockLead {
			e.At = max(e.At, at) // or it would be forgotten before the earlier events of a fast clock
		}
	}
	place := len(a.Events)
	for place > 0 && a.Events[place-1].At > e.At {
		place--
	}
	if place < len(a.Events) { // so fewer than eventsRemembered later ones may remove it
		a.Unordered = append(clone(a.Unordered[max(0, len(a.Unordered)+1-eventsRemembered):]), e)
	}
	a.Events = slices.Insert(clone(a.Events), place, e)
	if len(a.Events) > eventsRemembered {
		if first := &a.Events[0]; first.Undated {
			a.Undated = max(a.Undated, first.At)
		}
		a.Events = a.Events[1:]
	}
}

// standIn returns a copy of the account, which can be charged to no effect.
func (a *account) standIn() *account {
	b := &append(sdk.Slice[account](1), *a)[0]
	b.layout1 = &append(sdk.Slice[layout1](1), *a.layout1)[0]
	b.Bundles = clone(a.Bundles)
	if a.rollover != nil {
		b.rollover = &append(sdk.Slice[[]Bundle](1), clone(*a.rollover))[0]
	}
	return b
}

// clone copies a list, with room for one more.
func clone[T any](list []T) []T { return append(sdk.Slice[T](len(list)+1), list...) }
