package charging

import (
	"testing"
	"time"
)

func TestOnePeerCannotShutOutTheOthers(t *testing.T) {
	now := time.Now()
	a := admission{limits: Limits{Pending: 160, Wait: 2 * time.Second}}
	flood := func(peer string, kind Kind, after time.Duration, want int) {
		t.Helper()
		got := 0
		for a.enter(peer, kind, now.Add(after)) != nil {
			got++
		}
		if got != want {
			t.Errorf("%s had %d of the kind %v admitted, and not %d", peer, got, kind, want)
		}
	}
	flood("storm", Update, 0, 160)
	flood("STORM", Update, 0, 0)
	flood("smsc", Event, time.Minute, 10)
	flood("ims", Initial, time.Minute, 0)
	flood("ims", Update, time.Minute, 10)
	flood("pgw", Update, time.Minute, 0)
}

func TestAPeerThatWaitsForNothingIsForgotten(t *testing.T) {
	a := admission{limits: Limits{Pending: 1, Wait: time.Second}}
	only := a.enter("pgw", Update, time.Now())
	a.enter("ims", Update, time.Now())
	if a.leave(only); len(a.peers) > 0 || a.pending() > 0 {
		t.Errorf("%d requests of %d peers remain", a.pending(), len(a.peers))
	}
}

func TestNewSessionsAreRefusedBeforeRunningOnes(t *testing.T) {
	now := time.Now()
	a := admission{limits: Limits{Pending: 4, Wait: 2 * time.Second}}
	admits := func(kind Kind, after time.Duration, want bool) {
		t.Helper()
		if got := a.enter("pgw", kind, now.Add(after)) != nil; got != want {
			t.Fatalf("with %d pending, after %v, admitting an %v gave %v", a.pending(), after, kind, got)
		}
	}
	oldest := a.enter("pgw", Initial, now)
	admits(Event, time.Second, false)
	admits(Update, time.Second, true)
	admits(Update, 2*time.Second, false)
	a.renew(oldest, now.Add(2*time.Second))
	admits(Update, 2*time.Second, true)
	admits(Initial, 0, false)
	admits(Termination, 0, true)
	admits(Termination, 0, false)
	a.leave(oldest)
	a.close()
	admits(Termination, 0, false)
}

func TestFewLongRequestsMayWait(t *testing.T) {
	a, now := admission{limits: Limits{Pending: 64, Wait: time.Minute}}, time.Now()
	first, second := a.enterLong("pgw", Update, now), a.enterLong("pgw", Update, now)
	if first == nil || second == nil || a.enterLong("pgw", Update, now) != nil || a.enter("pgw", Update, now) == nil {
		t.Fatal("two long requests must be admitted, and then only short ones")
	}
	if a.leave(first); a.enterLong("pgw", Update, now) == nil {
		t.Error("a long request kept its place after it left")
	}
}
