package model

import "slices"

// A backlog is what an account remembered of its events at a time. The zero value is none.
type backlog struct {
	since int64
	known []Event // none is marked as undated
	spans spans
}

func (b backlog) equal(c backlog) bool {
	return b.since == c.since && slices.Equal(b.known, c.known) && slices.Equal(b.spans, c.spans)
}

// ofBacklog reports whether a copy of an event would have found its receipt, however old its date.
func (m *memory) ofBacklog(args *CreditControlArgs, now int64) bool {
	b := m.backlog
	return b.since != 0 && now < b.since+min(int64(args.Kept), leastKept) && !b.spans.have(args.Made) && !m.foreign.have(args.Made) &&
		!slices.Contains(b.known, Event{Session: args.Session, Number: args.Number, At: args.Made})
}

// renewBacklog is the end of step 3 of an event.
func (m *memory) renewBacklog(made, now int64) {
	if m.backlog.since+leastKept <= now {
		m.backlog = backlog{}
	}
	if m.backlog.since != 0 || made <= 0 || made+leastKept > now || m.pastEvents.spans.have(made) {
		return
	}
	known := slices.Clone(m.events)
	for _, t := range m.pastEvents.traces {
		known = append(known, t.Event)
	}
	for i := range known {
		known[i].Undated = false
	}
	m.backlog = backlog{now, known, m.pastEvents.spans}
}
