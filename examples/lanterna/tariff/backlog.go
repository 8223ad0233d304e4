package tariff

// A long backlog of events closes its own gap in the dates as it runs, though all of its receipts are still kept.
// So an account notes the gap in which a backlog begins, and then that moment, as two spans.

// isOfBacklog reports whether every event with this one's date ran so lately that a copy would have found its receipt.
func (a *account) isOfBacklog(r *CreditRequest) bool {
	return a.backlogBeganWithin(min(r.Kept, leastKept)) && a.past.backlog[:1].has(r.Made) && !a.past.foreign.has(r.Made)
}

func (a *account) backlogBeganWithin(age uint32) bool {
	return len(a.past.backlog) > 0 && a.now < int64(a.past.backlog[1].from)+int64(age)
}

// openBacklog comes before a new event is remembered.
func (a *account) openBacklog(r *CreditRequest) {
	if a.backlogBeganWithin(leastKept) {
		return
	}
	p, now := a.past, uint32(a.now)
	if p.backlog = p.backlog[:0]; r.Made == 0 || int64(r.Made)+leastKept > a.now || p.events.has(r.Made) {
		return
	}
	gap := span{0, now - 1}
	exclude := func(date uint32) {
		if date <= r.Made {
			gap.from = max(gap.from, date+1)
		} else {
			gap.to = min(gap.to, date-1)
		}
	}
	for _, traces := range [...][]trace{a.Events, a.Traces[:p.eventTraces]} {
		for i := range traces {
			exclude(traces[i].At)
		}
	}
	for _, s := range p.events {
		exclude(s.from)
		exclude(s.to)
	}
	if gap.from <= gap.to {
		p.backlog = append(p.backlog, gap, span{now, now})
	}
}
