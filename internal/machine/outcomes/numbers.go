package outcomes

import "example.com/rulebook/api/protocol"

// EachNumber visits the counters in a fixed order, so that one list serves to encode and to decode them.
// It leaves out the lengths of the slices, and a probation's limits, time, flag, writes and rooms.
func (c *Counts) EachNumber(visit func(*uint32)) {
	split := func(s *Split) {
		for i := range s {
			for _, n := range outcomesOf(&s[i]) {
				visit(n)
			}
		}
	}
	for i := range c.Roster {
		visit((*uint32)(&c.Roster[i]))
	}
	visit((*uint32)(&c.Called))
	for i := range c.Recent {
		split(&c.Recent[i])
	}
	p := c.Probation
	if p == nil {
		return
	}
	visit((*uint32)(&p.Known))
	for i := range p.Parties {
		visit(&p.Parties[i].Calls)
		visit(&p.Parties[i].Failures)
		visit(&p.Parties[i].Regressions)
	}
	for i := range p.Methods {
		m := &p.Methods[i]
		split(&m.Before)
		split(&m.Now)
		for q := range parties {
			visit(&m.Failures[q])
			visit(&m.NewlyDeclined[q])
		}
	}
}

func outcomesOf(o *protocol.Outcomes) [3]*uint32 {
	return [...]*uint32{&o.Calls, &o.Declined, &o.Failed}
}
