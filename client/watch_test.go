package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/rulebook/api"
)

// A search goes on for a minute. A replica that sends pulses keeps its connection and the commands on it.
func TestOnlyASilentConnectionIsGivenUp(t *testing.T) {
	for _, pulses := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			d, start := newDesk(t), time.Now()
			d.offer(1)
			d.startSearch()
			for d.link.dropped == nil && time.Since(start) < time.Minute {
				time.Sleep(watchEvery)
				if d.inspect(d.link, time.Now()); d.link.wantPulse && pulses {
					d.link.wantPulse = false
					d.hear(d.link, &api.Answers{Pulse: &api.Pulse{}})
				}
			}
			if took := time.Since(start); pulses && d.link.dropped != nil || !pulses && took > 2500*time.Millisecond {
				t.Errorf("with pulses %v, it ended after %v with %v", pulses, took, d.link.dropped)
			}
		})
	}
}

func TestSearchTriesEverySiteEarly(t *testing.T) {
	var preferred []Replica
	for _, name := range []string{"a1", "a2", "a3", "b1", "b2", "c1", "c2"} {
		preferred = append(preferred, Replica{Name: name, Site: name[:1]})
	}
	var got []string
	for _, r := range afterTrouble(preferred, preferred[0]) {
		got = append(got, r.Name)
	}
	if want := []string{"a1", "a2", "b1", "c1", "a3", "b2", "c2"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	firsts := map[string]bool{}
	for range 200 {
		firsts[preference(preferred, "b")[0].Name] = true
	}
	if len(firsts) != 2 || !firsts["b1"] || !firsts["b2"] {
		t.Errorf("clients at b start at %v", firsts)
	}
}

func TestVotersAreSparedWhereObserversOutnumberThem(t *testing.T) {
	replicas := []Replica{
		{Name: "a1", Site: "a"}, {Name: "o1", Site: "a", Observer: true}, {Name: "o2", Site: "a", Observer: true},
		{Name: "b1", Site: "b"}, {Name: "o3", Site: "b", Observer: true},
	}
	firsts := map[string]bool{}
	for range 200 {
		firsts[preference(replicas, "a")[0].Name], firsts[preference(replicas, "b")[0].Name] = true, true
	}
	if len(firsts) != 4 || firsts["a1"] {
		t.Errorf("clients start at %v", firsts)
	}
}

// Answers keep coming, so there is no stall. But they take three times as long as they did.
func TestASlowReplicaIsComparedForAWhile(t *testing.T) {
	const ms = time.Millisecond
	var w waits
	now := time.Unix(1, 0)
	grownFor := func(wait, length time.Duration) (total time.Duration) {
		for end := now.Add(length); now.Before(end); now = now.Add(10 * ms) {
			if w.note(now, wait); w.grown() {
				total += 10 * ms
			}
		}
		return total
	}
	if d := grownFor(20*ms, time.Minute); d != 0 {
		t.Errorf("it compared for %v while all was well", d)
	}
	if d := grownFor(60*ms, 100*ms); d == 0 || !w.beatenBy(22*ms) || w.beatenBy(55*ms) {
		t.Errorf("it compared for %v as it turned slow, with %+v", d, w)
	}
	if n := grownFor(60*ms, time.Minute) / moveEvery; n > 12 {
		t.Errorf("%d comparisons in a slow minute", n)
	}
	if !w.matchedBy(65*ms) || w.matchedBy(100*ms) {
		t.Errorf("it would return to the wrong replica, with %+v", w)
	}
}

func TestOnlyAHostsInabilityIsWorthWaitingOut(t *testing.T) {
	old, refusing, ready := &api.Vote{Refusal: "level", Incapable: true}, &api.Vote{Refusal: "malformed"}, &api.Vote{Ready: true}
	if !mendable([]*api.Vote{old, old, refusing}) || mendable([]*api.Vote{refusing, refusing, ready}) {
		t.Error("a module's own fault was taken for a host's, or the other way round")
	}
}
