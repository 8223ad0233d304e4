package model

import "testing"

func lateEvent(session uint64, made int64) *CreditControlArgs {
	return dated(made, cc("event", session, 0, texts(0, 1)))
}

// catchUp delivers so many events, which were made over 600 s, and long enough ago to have lost any receipt.
func (s *story) catchUp(events int64) {
	s.do(&TopupArgs{"a", 1e9})
	for i := range events {
		s.do(lateEvent(uint64(i), noon-1000+i%600))
	}
}

func TestABacklogLastsADay(t *testing.T) {
	s := newStory(t)
	s.catchUp(400)
	s.now += day - 1
	s.declines(lateEvent(10, noon-990), "too_late")
	s.do(lateEvent(5000, noon-990))
	s.now++
	s.do(lateEvent(5001, s.now))
	s.declines(lateEvent(5002, noon-990), "too_late")
}

func TestAFullBacklogLastsAsLongAsItsReceipts(t *testing.T) {
	s := newStory(t)
	s.catchUp(2048)
	s.now += hour
	s.do(lateEvent(5000, noon-990)) // for which it has no room
	s.now += 299
	s.do(lateEvent(5001, noon-990))
	s.now++
	s.declines(lateEvent(5002, noon-990), "too_late")
}
