package tariff

import (
	"slices"

	"example.com/rulebook/sdk"
)

const eventsShown = 16 // of an account

// A PaidEvent is what an account remembers of an event. No event that has left its Events is later than one that is there.
type PaidEvent struct {
	Session uint64
	Number  uint32
	At      uint32 // its date, or if it had none, when it ran
	Undated bool   // it had none
}

// traceOfEvent names an event by its session, and by whether the account could pay for it. Its detail is its number.
func traceOfEvent(e *PaidEvent, paid bool) trace {
	t := trace{Name: e.Session, Detail: e.Number, At: e.At, Undated: e.Undated}
	if !paid {
		t.Name ^= unpaidMark
	}
	return t
}

// unpaidMark is arbitrary.
const unpaidMark = 0xD1B54A32D192ED03

// chargeEvent pays for all of an event. If the account cannot, it refuses each entry and remembers that, which a declined command could not.
// Unless stamped is nil, the event is known by that date too.
func (a *account) chargeEvent(r, stamped *CreditRequest, demands []demand, grants []Grant) (paid bool, _ error) {
	if err := firstRefusal(demands); err != nil {
		return false, err
	}
	a.noteLife(r.Kept)
	if err := a.checkEventIsNew(r); err != nil {
		return false, err
	}
	if stamped != nil {
		if err := a.checkEventIsNew(stamped); err != nil {
			return false, err
		}
	}
	a.keepBacklog(r)
	e := PaidEvent{r.Session, r.Number, a.dateOf(r), r.Made == 0}
	if err := a.payForAll(demands, grants); err != nil {
		refuse(demands, err)
		a.traceEvent(traceOfEvent(&e, false))
		a.traceStamp(stamped, false)
		return false, nil
	}
	place := len(a.Events)
	for place > 0 && a.Events[place-1].At > e.At {
		place--
	}
	a.Events = slices.Insert(a.Events, place, e)
	if len(a.Events) > eventsShown {
		a.traceEvent(traceOfEvent(&a.Events[0], true))
		a.Events = a.Events[1:]
	}
	a.traceStamp(stamped, true)
	return true, nil
}

// traceStamp remembers an event's second date, if it has one. That comes last, so a backlog which either date opens knows both.
func (a *account) traceStamp(stamped *CreditRequest, paid bool) {
	if stamped != nil {
		a.keepBacklog(stamped)
		a.traceEvent(traceOfEvent(&PaidEvent{Session: stamped.Session, Number: stamped.Number, At: stamped.Made}, paid))
	}
}

// checkEventIsNew returns why an event must not be charged, if it has run before or may have.
func (a *account) checkEventIsNew(r *CreditRequest) error {
	for i := range a.Events {
		if e := &a.Events[i]; e.Session == r.Session && e.Number == r.Number && r.mayRepeat(e.At, e.Undated) {
			return errTooLate
		}
	}
	var unpaid error
	p := a.past
	for list := p.Events.Traces.from(r.Session, unpaidMark); list.any(); list = list.rest().from(r.Session, unpaidMark) {
		t := list.first()
		switch mark := t.Name ^ r.Session; {
		case mark != 0 && mark != unpaidMark, t.Detail != r.Number, !r.mayRepeat(t.At, t.Undated):
		case mark == unpaidMark:
			unpaid = errInsufficientFunds
		default:
			return errTooLate
		}
	}
	if unpaid != nil {
		return unpaid
	}
	kept := r.Kept
	if r.Made <= max(p.Inherited, p.Brief) {
		kept = min(kept, leastKept)
	}
	forgotten := a.mayBeForgotten(r, p.Events.Forgotten, kept) && !a.isOfBacklog(r)
	if forgotten || a.mayHaveRunUndated(r, max(p.Inherited, p.Undated)) {
		return errTooLate
	}
	return nil
}

// mayRepeat reports whether an event may be a copy of one with the same name and this date. Much later, the network has used the name again.
func (r *CreditRequest) mayRepeat(at uint32, undated bool) bool {
	later := int64(r.Made) - int64(at)
	return undated || later < leastKept || later < eventsLast && r.isHashed()
}

// noteLife keeps a longer life from being trusted for the events that ran with a shorter one.
func (a *account) noteLife(kept uint32) {
	if kept > a.past.Kept && len(a.Events) > 0 {
		a.past.Brief = a.Events[len(a.Events)-1].At
	}
	a.past.Kept = kept
}

// payForAll leaves the account as it was unless that can pay for every entry.
func (a *account) payForAll(demands []demand, grants []Grant) error {
	payer := a
	if len(demands) > 1 {
		payer = a.standIn()
	}
	aside := a.reserved()
	for i := range demands {
		d := &demands[i]
		if _, err := payer.chargeUnits(d.rating, d.whole(d.Want), &aside); err != nil {
			return err
		}
		grants[i].Units = d.Want
	}
	*a.layout1 = *payer.layout1
	if a.rollover != nil {
		*a.rollover = *payer.rollover
	}
	return nil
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
