package charging

import (
	"testing"
	"time"
)

func TestARequestBehindManyIsAnsweredAndGivesUpItsPlace(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	waiting := &s.admission
	waiting.limits = Limits{Pending: 4 * manyWaiting, Wait: time.Hour}
	for range manyWaiting {
		waiting.enter("other", Update, time.Now())
	}
	s.Handle(text(Event, s.Now()), Peer{Connected: time.Now()}, s.hear)
	if got := <-s.answers; got.Result != Success {
		t.Errorf("the answer was %+v", got)
	}
	for waiting.pending() > manyWaiting {
		time.Sleep(time.Millisecond)
	}
	if left := waiting.pending(); left != manyWaiting {
		t.Errorf("%d requests are left, want the %d others", left, manyWaiting)
	}
}
