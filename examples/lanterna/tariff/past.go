package tariff

import (
	"slices"

	"example.com/rulebook/sdk"
)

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

// A past is what an account knows of the requests that it has run, beside its Sessions and Events.
type past struct {
	Events, Requests memory // the events that the account's Events do not show, and the requests of sessions

	Spare int64 // octets that those have paid for and not used, beside the grants' own

	Caller  uint64 // the mark of the last one
	Foreign dates  // of all that ran under other callers' names, whose receipts this one cannot find
	Backlog backlog
	Notes   notes

	Kept    uint32 // the life of the last event's receipt
	Brief   uint32 // no event whose receipt had a shorter life is later than this
	Undated uint32 // no forgotten event that had no date ran later than this
	Earlier uint32 // when a session's request last came without the life of its receipt, and so perhaps without its date

	Inherited uint32 // no event that ran under release 1.1.0, which remembered none, is later than this
	Adopted   uint32 // nor is any request that ran before release 1.4.0, and so left no trace
}

// A memory holds the requests of one sort.
type memory struct {
	Traces    traces // in the order in which they came
	Forgotten dates  // of those whose traces have gone
}

// recall points the account at its past, which it starts if there is none.
func (a *account) recall() {
	if len(a.Past) == 0 {
		a.Past = sdk.Slice[past](1)[:1]
	}
	a.past = &a.Past[0]
}

// dates are some spans of time, earliest first and apart.
type dates []span

type span struct{ From, To uint32 }

func (d dates) has(date uint32) bool {
	for _, s := range d {
		if s.From <= date && date <= s.To {
			return true
		}
	}
	return false
}

// with adds a date. If that makes too many spans, it closes a gap that ended over a day ago, or else the narrowest.
// So the gap that an outage leaves stays open for the requests which the network stored meanwhile.
func (d dates) with(date uint32, now int64) dates {
	i := 0
	for i < len(d) && d[i].To < date {
		i++
	}
	if i < len(d) && d[i].From <= date {
		return d
	}
	d = slices.Insert(d, i, span{date, date})
	if len(d) <= mostSpans {
		return d
	}
	after := 1
	for i := 2; i < len(d) && int64(d[1].From)+day > now; i++ {
		if d[i].From-d[i-1].To < d[after].From-d[after-1].To {
			after = i
		}
	}
	d[after-1].To = d[after].To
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
	a.past.Undated = max(a.past.Undated, a.past.Events.add(t, eventsLast, a.now))
}

func (a *account) traceRequest(t trace) { a.past.Requests.add(t, requestsLast, a.now) }

// add drops the first traces while they are too old or too many, and appends t. It returns when the last ran that it dropped with no date.
func (m *memory) add(t trace, life, now int64) (undated uint32) {
	kept := m.Traces
	for range min(mostDropped, kept.count()) {
		at := kept.date()
		if len(kept) < mostTraces*traceSize && int64(at)+life > now {
			break
		}
		if kept.first().Undated {
			undated = max(undated, at)
		}
		m.Forgotten, kept = m.Forgotten.with(at, now), kept.rest()
	}
	room := m.Traces
	if cap(room) < len(kept)+traceSize {
		room = sdk.Slice[byte](len(kept) + traceSize)
	}
	m.Traces = append(room[:0], kept[:kept.count()*traceSize]...).with(t)
	return undated
}

// mayBeForgotten reports whether a request could be among those whose traces have gone, with no receipt that this caller would find.
func (a *account) mayBeForgotten(r *CreditRequest, gone dates, kept uint32) bool {
	return r.Made > 0 && gone.has(r.Made) && (int64(r.Made)+int64(kept) <= a.now || a.past.Foreign.has(r.Made))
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
	if p.Caller != 0 && p.Caller != mark {
		p.Foreign = append(sdk.Slice[span](2), span{0, uint32(a.now)})
		if ahead := a.datesAhead(); ahead.To > 0 {
			p.Foreign = append(p.Foreign, ahead)
		}
	}
	p.Caller = mark
}

// datesAhead covers the dates, still to come, of the requests that have run. It ends at 0 if there are none.
func (a *account) datesAhead() span {
	now, from, to := uint32(a.now), ^uint32(0), uint32(0)
	for i := range a.Events {
		if at := a.Events[i].At; at > now {
			from, to = min(from, at), max(to, at)
		}
	}
	for _, m := range [...]*memory{&a.past.Events, &a.past.Requests} {
		for list := m.Traces; list.any(); list = list.rest() {
			if at := list.date(); at > now {
				from, to = min(from, at), max(to, at)
			}
		}
		for _, s := range m.Forgotten {
			if s.To > now {
				from, to = min(from, max(s.From, now+1)), max(to, s.To)
			}
		}
	}
	return span{from, to}
}
