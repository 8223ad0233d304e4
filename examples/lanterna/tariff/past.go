package tariff

import "slices"

// How a request of credit control is told from a copy of one that has run.
//
// An account keeps a trace of each request for some time, whoever sent it. When a trace goes, its date stays, in a few spans.
// So a request that has no trace, and whose date lies in no span, has not run. If its date does lie in one, it is new only if
// a copy would have found its receipt, and never have come to the rules.

const (
	eventsLast, requestsLast = day, hour // from a trace's date
	mostTraces               = 256       // of events, and as many of sessions' requests
	mostDropped              = 4         // by one command, to bound its fuel
	mostSpans                = 4

	// leastKept is the least time for which a gateway has a receipt answer its copies.
	leastKept = 300
	// clockLead is how fast a network's clock may be for a copy to be known by the time at which the first ran.
	clockLead = 120
)

// A trace has the form of a PaidEvent, which is the trace of one. See refusalOf and traceOf for the others.
type trace = PaidEvent

// A past is what an account knows of the requests that it has run, beside their traces.
type past struct {
	eventTraces      int     // how many of the account's Traces, from the first on, are of events
	events, requests dates   // of those whose traces have gone
	caller           uint64  // the mark of the last one
	foreign          dates   // of all that ran under other callers' names, whose receipts this one cannot find
	backlog          backlog // see backlog.go
	adopted          uint32  // no request that an earlier release ran, and so left no trace of, is later
}

// dates are some spans of time, earliest first and apart.
type dates []span

type span struct{ from, to uint32 }

func (d dates) has(date uint32) bool {
	for _, s := range d {
		if s.from <= date && date <= s.to {
			return true
		}
	}
	return false
}

// with adds a date. If that makes too many spans, it closes a gap that ended over a day ago, or else the narrowest.
// So the gap that an outage leaves stays open for the requests which the network stored meanwhile.
func (d dates) with(date uint32, now int64) dates {
	i := 0
	for i < len(d) && d[i].to < date {
		i++
	}
	if i < len(d) && d[i].from <= date {
		return d
	}
	if d = slices.Insert(d, i, span{date, date}); len(d) <= mostSpans {
		return d
	}
	after := 1
	for i := 2; i < len(d) && int64(d[1].from)+day > now; i++ {
		if d[i].from-d[i-1].to < d[after].from-d[after-1].to {
			after = i
		}
	}
	d[after-1].to = d[after].to
	return slices.Delete(d, after, after+1)
}

// dateOf returns when a request was made, or else the present.
func (a *account) dateOf(r *CreditRequest) uint32 {
	if r.Made == 0 {
		return uint32(a.now)
	}
	return r.Made
}

func (a *account) traceEvent(t trace) {
	p := a.past
	p.eventTraces = a.addTrace(t, 0, p.eventTraces, eventsLast, func(gone *trace) {
		p.events = p.events.with(gone.At, a.now)
		if gone.Undated {
			a.Undated = max(a.Undated, gone.At)
		}
	})
}

func (a *account) traceRequest(t trace) {
	p := a.past
	a.addTrace(t, p.eventTraces, len(a.Traces), requestsLast, func(gone *trace) { p.requests = p.requests.with(gone.At, a.now) })
}

// addTrace puts one after the account's Traces[first:end], and drops the first of those while they are too old or too many. It returns their new end.
func (a *account) addTrace(t trace, first, end int, life int64, drop func(*trace)) int {
	stay := first
	for stay < min(end, first+mostDropped) && (end-stay >= mostTraces || int64(a.Traces[stay].At)+life <= a.now) {
		drop(&a.Traces[stay])
		stay++
	}
	a.Traces = slices.Delete(slices.Insert(a.Traces, end, t), first, stay)
	return end + 1 - (stay - first)
}

// mayBeForgotten reports whether a request could be among those whose traces have gone, with no receipt that this caller would find.
func (a *account) mayBeForgotten(r *CreditRequest, gone dates, kept uint32) bool {
	return r.Made > 0 && gone.has(r.Made) && (int64(r.Made)+int64(kept) <= a.now || a.past.foreign.has(r.Made))
}

// mayHaveRunUndated reports whether a dated request could have run without its date, no later than last, and lost its receipt.
func (a *account) mayHaveRunUndated(r *CreditRequest, last uint32) bool {
	earliest := int64(r.Made) - clockLead
	return r.Made > 0 && last > 0 && earliest <= int64(last) && earliest+leastKept <= a.now
}

// noteCaller notices a change of name. Receipts are private to a name, so those of the earlier requests answer no copy any more.
// The dates from a fast clock get a span of their own, or they would cast doubt on all that a true clock is about to date.
func (a *account) noteCaller(name string) {
	for i := range len(name) {
		if name[i] == '+' { // A successor has the receipts of the name before that.
			name = name[:i]
			break
		}
	}
	p, mark := a.past, 1<<32|uint64(fnv1a(name))
	if p.caller != 0 && p.caller != mark {
		p.foreign = append(p.foreign[:0], span{0, uint32(a.now)})
		if ahead := a.datesAhead(); ahead.to > 0 {
			p.foreign = append(p.foreign, ahead)
		}
	}
	p.caller = mark
}

// datesAhead covers the dates, still to come, of the requests that have run. It ends at 0 if there are none.
func (a *account) datesAhead() span {
	now, from, to := uint32(a.now), ^uint32(0), uint32(0)
	for _, traces := range [...][]trace{a.Events, a.Traces} {
		for i := range traces {
			if at := traces[i].At; at > now {
				from, to = min(from, at), max(to, at)
			}
		}
	}
	for _, gone := range [...]dates{a.past.events, a.past.requests} {
		for _, s := range gone {
			if s.to > now {
				from, to = min(from, max(s.from, now+1)), max(to, s.to)
			}
		}
	}
	return span{from, to}
}
