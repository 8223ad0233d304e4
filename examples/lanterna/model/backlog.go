package model

// A backlog says that no event with one of its dates ran before a time. The zero value is none.
type backlog struct {
	dates span
	since int64
}

// ofBacklog reports whether a copy of an event made then would have found its receipt, however old its date.
func (m *memory) ofBacklog(made, kept, now int64) bool {
	b := m.backlog
	return b != backlog{} && spans{b.dates}.have(made) && now < b.since+min(kept, leastKept) && !m.foreign.have(made)
}

// renewBacklog is the end of step 3 of an event.
func (m *memory) renewBacklog(made, now int64) {
	if m.backlog.since+leastKept <= now {
		m.backlog = backlog{}
	}
	if m.backlog != (backlog{}) || made <= 0 || made+leastKept > now || m.pastEvents.spans.have(made) {
		return
	}
	free := span{0, now - 1}
	avoid := func(at int64) {
		if at <= made {
			free.from = max(free.from, at+1)
		} else {
			free.to = min(free.to, at-1)
		}
	}
	for _, e := range m.events {
		avoid(e.At)
	}
	for _, t := range m.pastEvents.traces {
		avoid(t.At)
	}
	for _, s := range m.pastEvents.spans {
		avoid(s.from)
		avoid(s.to)
	}
	if free.from <= free.to {
		m.backlog = backlog{free, now}
	}
}
