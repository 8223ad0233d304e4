package model

import "testing"

func TestABacklogLastsAsLongAsItsReceipts(t *testing.T) {
	s := newStory(t)
	event := func(session uint64, made int64) *CreditControlArgs {
		return dated(made, cc("event", session, 0, texts(0, 1)))
	}
	s.do(&TopupArgs{"a", 1e8})
	for i := range int64(400) {
		s.do(event(uint64(i), noon-1000+i))
	}
	s.now += 299
	s.do(event(1000, noon-990))
	s.now++
	s.declines(event(1001, noon-990), "too_late")
}
