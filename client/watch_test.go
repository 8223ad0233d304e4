package client

import (
	"slices"
	"testing"
	"time"

	"example.com/rulebook/api"
)

// A link gets no answers. What its pulses say decides how long the client waits.
func TestPatience(t *testing.T) {
	for _, test := range []struct {
		name  string
		pulse func(ms int) *api.Pulse // nil for none
		code  string
		after int
	}{
		{"paused", func(int) *api.Pulse { return nil }, CodeSilent, 275},
		{"cut off", func(int) *api.Pulse { return &api.Pulse{Index: 7} }, CodeStalled, 500},
		{"slow", func(ms int) *api.Pulse { return &api.Pulse{Index: uint64(ms)} }, CodeStalled, 2000},
	} {
		start := time.Unix(1, 0)
		h := health{answeredAt: start}
		code, ms := "", 0
		for code == "" {
			ms += 25
			now := start.Add(time.Duration(ms) * time.Millisecond)
			if h.needsPulse(now) && test.pulse(ms) != nil {
				h.heard(now, &api.Answers{Pulse: test.pulse(ms)})
			}
			code = h.ailment(now)
		}
		if code != test.code || ms != test.after {
			t.Errorf("%s: %s after %d ms, want %s after %d", test.name, code, ms, test.code, test.after)
		}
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
func TestASlowReplicaIsComparedLessAndLessOften(t *testing.T) {
	const ms = time.Millisecond
	var w waits
	now := time.Unix(1, 0)
	comparisons := func(wait, length time.Duration) (count int) {
		for end := now.Add(length); now.Before(end); now = now.Add(10 * ms) {
			if w.note(now, wait); w.worthComparing(now) {
				count++
			}
		}
		return count
	}
	if n := comparisons(20*ms, time.Minute); n != 0 {
		t.Errorf("%d comparisons while all was well", n)
	}
	if n := comparisons(60*ms, 100*ms); n == 0 || !w.beatenBy(22*ms) || w.beatenBy(55*ms) {
		t.Errorf("%d comparisons as it turned slow, with %+v", n, w)
	}
	if n := comparisons(60*ms, time.Minute); n > 12 {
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
