package model

import "slices"

const (
	maxTraces   = 256
	mostDropped = 4 // traces, each time that one is added
	maxSpans    = 4
)

// A memory is what an account remembers of its requests. It is safe to copy, since no list is changed in place.
type memory struct {
	events       []Event
	pastEvents   past
	pastRequests past
	foreign      spans // in which a request may have run under another caller's name
	backlog      backlog
	notes        notes
	eventKept    uint32 // of the last event
	brief        int64  // the highest date of the events that may have had a lower kept
	undated      int64  // the highest date of the undated traces that pastEvents has dropped
}

// A past is the traces of some requests, in the order in which they were added, and the dates of those that were dropped.
type past struct {
	traces []trace
	spans  spans
}

type trace struct {
	Event
	unpaid   bool   // only of an event
	digest   uint32 // only of a session's request
	voided   bool   // likewise: step 4 made one of its entries void
	zoneless bool   // likewise: it had the hint sameZone
}

// A span includes both ends.
type span struct{ from, to int64 }

// spans are in order, earliest first.
type spans []span

func (m *memory) equal(n *memory) bool {
	return m.backlog.equal(n.backlog) && m.eventKept == n.eventKept && m.brief == n.brief && m.undated == n.undated && slices.Equal(m.events, n.events) &&
		slices.Equal(m.foreign, n.foreign) && m.pastEvents.equal(n.pastEvents) && m.pastRequests.equal(n.pastRequests) && m.notes.equal(n.notes)
}

func (p past) equal(q past) bool {
	return slices.Equal(p.traces, q.traces) && slices.Equal(p.spans, q.spans)
}

// handOver notes that all that has run so far was another caller's.
func (m *memory) handOver(now int64) {
	ahead := span{from: never}
	take := func(from, to int64) {
		if to > now {
			ahead = span{min(ahead.from, max(from, now+1)), max(ahead.to, to)}
		}
	}
	for _, e := range m.events {
		take(e.At, e.At)
	}
	for _, p := range [...]past{m.pastEvents, m.pastRequests} {
		for _, t := range p.traces {
			take(t.At, t.At)
		}
		for _, s := range p.spans {
			take(s.from, s.to)
		}
	}
	m.foreign = spans{{0, now}}
	if ahead.to > now {
		m.foreign = append(m.foreign, ahead)
	}
}

// refusalOfCopy is step 1 of an event: the reason to decline it if one that is remembered matches, or "".
func (m *memory) refusalOfCopy(args *CreditControlArgs) (reason string) {
	named := int64(leastKept)
	if isHashed(args) {
		named = day
	}
	matches := func(e Event) bool {
		return e.Session == args.Session && e.Number == args.Number && (e.Undated || args.Made < e.At+named)
	}
	if slices.ContainsFunc(m.events, matches) {
		return "too_late"
	}
	for _, t := range m.pastEvents.traces {
		switch {
		case !matches(t.Event):
		case t.unpaid:
			reason = "insufficient_funds"
		default:
			return "too_late"
		}
	}
	return reason
}

// first returns the trace that a session's request of this number has left, or nil.
func (m *memory) first(args *CreditControlArgs) *trace {
	for i, t := range m.pastRequests.traces {
		if t.Session == args.Session && t.Number == args.Number {
			return &m.pastRequests.traces[i]
		}
	}
	return nil
}

// mayBeForgotten reports whether a request made then may have left neither a trace in p nor a receipt.
func (m *memory) mayBeForgotten(p past, made, kept, now int64) bool {
	return made > 0 && p.spans.have(made) && (made+kept <= now || m.foreign.have(made))
}

// addPaid is step 5 of an event.
func (m *memory) addPaid(e Event, now int64) {
	i := len(m.events)
	for i > 0 && m.events[i-1].At > e.At {
		i--
	}
	m.events = slices.Concat(m.events[:i], []Event{e}, m.events[i:])
	if len(m.events) > maxEvents {
		m.traceEvent(trace{Event: m.events[0]}, now)
		m.events = m.events[1:]
	}
}

func (m *memory) traceEvent(t trace, now int64) {
	for _, dropped := range m.pastEvents.add(t, day, now) {
		if dropped.Undated {
			m.undated = max(m.undated, dropped.At)
		}
	}
}

// add appends a trace, and returns those that it dropped first.
func (p *past) add(t trace, life, now int64) (dropped []trace) {
	n := 0
	for n < min(mostDropped, len(p.traces)) && (len(p.traces)-n >= maxTraces || p.traces[n].At+life <= now) {
		p.spans = p.spans.with(p.traces[n].At, now)
		n++
	}
	dropped, p.traces = p.traces[:n], slices.Concat(p.traces[n:], []trace{t})
	return dropped
}

func (list spans) have(date int64) bool {
	return slices.ContainsFunc(list, func(s span) bool { return s.from <= date && date <= s.to })
}

// with returns spans that have this date too.
func (list spans) with(date, now int64) spans {
	if list.have(date) {
		return list
	}
	i := 0
	for i < len(list) && list[i].to < date {
		i++
	}
	list = slices.Concat(list[:i], spans{{date, date}}, list[i:])
	if len(list) <= maxSpans {
		return list
	}
	i = list.toJoin(now)
	list[i].to = list[i+1].to
	return slices.Delete(list, i+1, i+2)
}

// toJoin returns the place of the span that is to be joined with the next.
func (list spans) toJoin(now int64) (best int) {
	if list[1].from+day <= now {
		return 0
	}
	gap := func(i int) int64 { return list[i+1].from - list[i].to }
	for i := range len(list) - 1 {
		if gap(i) < gap(best) {
			best = i
		}
	}
	return best
}

// digest tells a session's request from another that has its number.
func digest(args *CreditControlArgs) uint32 {
	const k = 0x9E3779B97F4A7C15
	var sum uint64
	if args.Kind == "termination" {
		sum = 1
	}
	for _, u := range args.Services {
		sum = (((sum*k+uint64(u.Group))*k+u.Part)*k+uint64(u.Used))*k + uint64(u.Want)
	}
	return uint32(mix(sum))
}
