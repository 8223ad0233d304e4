package gateway

import (
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"

	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/internal/release"
)

func TestARequestBehindManyIsAnsweredAndGivesUpItsPlace(t *testing.T) {
	t.Parallel()
	s := newSite(t, release.LowestServed, 0)
	waiting := &s.gateway.admission
	waiting.limits = Limits{Pending: 4 * manyWaiting, Wait: time.Hour}
	for range manyWaiting {
		waiting.enter("other", credit.Update, time.Now())
	}
	if got := s.text(credit.Event, "s", s.Now()); got.Result != diam.Success {
		t.Errorf("the answer was %+v", got)
	}
	for waiting.pending() > manyWaiting {
		time.Sleep(time.Millisecond)
	}
	if left := waiting.pending(); left != manyWaiting {
		t.Errorf("%d requests are left, want the %d others", left, manyWaiting)
	}
}
