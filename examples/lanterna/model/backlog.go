package model

import "slices"

const mostKnown = 2048

// A backlog says which of the events that are dated up to opened may have run. The zero value is none.
type backlog struct {
	opened int64
	full   int64   // when known first had no room for one, or 0
	known  []Event // none is marked as undated
	spans  spans
}

func (b backlog) equal(c backlog) bool {
	return b.opened == c.opened && b.full == c.full && slices.Equal(b.known, c.known) && slices.Equal(b.spans, c.spans)
}

// covers reports whether there is a backlog, and it reaches up to a date.
func (b backlog) covers(date int64) bool { return b.opened != 0 && date <= b.opened }

// ofBacklog reports whether an event has not run, or else a copy would have found its receipt, however old its date.
func (m *memory) ofBacklog(args *CreditControlArgs, now int64) bool {
	b := m.backlog
	complete := b.full == 0 || now < b.full+min(int64(args.Kept), leastKept)
	return b.covers(args.Made) && complete && !b.spans.have(args.Made) && !m.foreign.have(args.Made) &&
		!slices.Contains(b.known, Event{Session: args.Session, Number: args.Number, At: args.Made})
}

// updateBacklog is the end of step 3 of an event.
func (m *memory) updateBacklog(e Event, now int64) {
	b := &m.backlog
	if b.opened+day <= now || b.full > 0 && b.full+leastKept <= now {
		*b = backlog{}
	}
	late := !e.Undated && e.At+leastKept <= now
	if late && !m.pastEvents.spans.have(e.At) && !b.covers(e.At) {
		*b = backlog{opened: now, known: m.knownEvents(), spans: m.pastEvents.spans}
	}
	e.Undated = false
	switch {
	case !b.covers(e.At):
	case len(b.known) < mostKnown:
		b.known = slices.Concat(b.known, []Event{e})
	case b.full == 0:
		b.full = now
	}
}

func (m *memory) knownEvents() []Event {
	known := slices.Clone(m.events)
	for _, t := range m.pastEvents.traces {
		known = append(known, t.Event)
	}
	for i := range known {
		known[i].Undated = false
	}
	return known
}
