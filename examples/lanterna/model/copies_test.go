package model

import "testing"

func TestAReusedNumberIsNoRepeat(t *testing.T) {
	s := newStory(t)
	s.do(dated(noon, cc("initial", 1, 0)), dated(noon, cc("update", 1, 2)))
	for _, number := range []uint32{0, 2} {
		s.declines(cc("termination", 1, number), "number_reused")
		s.declines(dated(noon+1, cc("update", 1, number)), "number_reused")
	}
	s.declines(dated(noon, cc("update", 1, 0)), "repeated")
	s.do(dated(noon, cc("update", 1, 2)), dated(noon+1, cc("update", 1, 1)), cc("termination", 1, 3), cc("termination", 1, 3))
}

func TestACopyFromAnotherCallerIsNotChargedAgain(t *testing.T) {
	report := func(kind string, session uint64, number uint32) Args {
		return dated(noon, cc(kind, session, number, texts(1, 1)))
	}
	var events, closed []Args
	for id := range uint64(17) {
		events = append(events, report("event", id, 0))
		closed = append(closed, report("initial", id, 0), report("termination", id, 1))
	}
	for name, c := range map[string]struct {
		ran  []Args
		copy *CreditControlArgs
	}{
		"stray report":      {[]Args{report("update", 0, 1)}, cc("update", 0, 1, texts(1, 1))},
		"beyond the window": {[]Args{report("initial", 0, 66), report("update", 0, 1)}, cc("update", 0, 1, texts(1, 1))},
		"forgotten session": {closed, cc("initial", 0, 0, texts(1, 1))},
		"forgotten event":   {events, cc("event", 0, 0, texts(1, 1))},
		"undated event":     {[]Args{dated(noon+1, cc("event", 1, 0, texts(1, 1))), cc("event", 0, 0, texts(1, 1))}, cc("event", 0, 0, texts(1, 1))},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.do(&TopupArgs{"a", 1e7})
			s.do(c.ran...)
			s.ledger.Caller = "other"
			s.declines(dated(noon, c.copy), "too_late")
			s.do(dated(noon+1, cc("initial", 99, 0)))
			s.declines(c.copy, "too_late")
		})
	}
}

func TestAnotherCallerIsServedWhileNothingIsForgotten(t *testing.T) {
	s := newStory(t)
	s.do(dated(noon, cc("initial", 1, 0)), dated(noon, cc("update", 1, 64)))
	s.ledger.Caller = "other"
	s.do(dated(noon, cc("initial", 2, 0)))
}
