package tariff

import "example.com/rulebook/sdk"

// A long backlog of events covers the outage's dates with spans as it runs, though all of its receipts are still kept.
// So when a late event comes, the account notes what it knows at that moment. For five minutes, any event that is not in the note
// has either not run or run since, and then a copy would have found its receipt.

// A backlog is that note.
type backlog struct {
	since uint32       // 0 if there is none
	gone  dates        // of the events whose traces had gone
	known fingerprints // of the others
}

// fingerprint is the same for an event and for its refusal.
func fingerprint(t *trace) uint32 {
	return uint32(mix(mix(min(t.Session, t.Session^refusedMark)) ^ (uint64(t.Number)<<32 | uint64(t.At))))
}

// isOfBacklog reports whether an event can only have run so lately that a copy would have found its receipt.
func (a *account) isOfBacklog(r *CreditRequest) bool {
	b := &a.past.backlog
	return a.backlogBeganWithin(min(r.Kept, leastKept)) && !b.gone.has(r.Made) && !a.past.foreign.has(r.Made) &&
		!b.known.has(fingerprint(&trace{Session: r.Session, Number: r.Number, At: r.Made}))
}

func (a *account) backlogBeganWithin(age uint32) bool {
	return a.now < int64(a.past.backlog.since)+int64(age)
}

// openBacklog comes before a new event is remembered.
func (a *account) openBacklog(r *CreditRequest) {
	if a.backlogBeganWithin(leastKept) {
		return
	}
	p := a.past
	if p.backlog = (backlog{}); r.Made == 0 || int64(r.Made)+leastKept > a.now || p.events.has(r.Made) {
		return
	}
	known := sdk.Slice[uint32](len(a.Events) + p.eventTraces)
	for _, traces := range [...][]trace{a.Events, a.Traces[:p.eventTraces]} {
		for i := range traces {
			known = append(known, fingerprint(&traces[i]))
		}
	}
	p.backlog = backlog{uint32(a.now), clone(p.events), pack(known)}
}
