package gateway

import (
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/gy/credit"
)

func TestOnePeerCannotShutOutTheOthers(t *testing.T) {
	now := time.Now()
	a := admission{limits: Limits{Pending: 160, Wait: 2 * time.Second}}
	flood := func(peer string, kind credit.Kind, after time.Duration, want int) {
		t.Helper()
		got := 0
		for a.enter(peer, kind, now.Add(after)) != nil {
			got++
		}
		if got != want {
			t.Errorf("%s had %d of the kind %v admitted, and not %d", peer, got, kind, want)
		}
	}
	flood("storm", credit.Update, 0, 160)
	flood("STORM", credit.Update, 0, 0)
	flood("smsc", credit.Event, time.Minute, 10)
	flood("ims", credit.Initial, time.Minute, 0)
	flood("ims", credit.Update, time.Minute, 10)
	flood("pgw", credit.Update, time.Minute, 0)
}

func TestAPeerThatWaitsForNothingIsForgotten(t *testing.T) {
	a := admission{limits: Limits{Pending: 1, Wait: time.Second}}
	only := a.enter("pgw", credit.Update, time.Now())
	a.enter("ims", credit.Update, time.Now())
	if a.leave(only); len(a.peers) > 0 || a.pending() > 0 {
		t.Errorf("%d requests of %d peers remain", a.pending(), len(a.peers))
	}
}
