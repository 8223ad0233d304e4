package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
)

// A link gets no answers. Its replica may be paused, cut off or slow, and no pulse may put off the search.
func TestALateReplicaStartsASearch(t *testing.T) {
	for name, pulse := range map[string]func(ms int) *api.Pulse{
		"paused":  func(int) *api.Pulse { return nil },
		"cut off": func(int) *api.Pulse { return &api.Pulse{Index: 7} },
		"slow":    func(ms int) *api.Pulse { return &api.Pulse{Index: uint64(ms)} },
	} {
		synctest.Test(t, func(t *testing.T) {
			d, ms := newDesk(t), 0
			d.preferred = []Replica{d.link.replica}
			for d.offer(1); d.search == nil && ms < 5000; d.review(time.Now()) {
				time.Sleep(25 * time.Millisecond)
				if ms += 25; pulse(ms) != nil {
					d.hear(d.link, &api.Answers{Pulse: pulse(ms)})
				}
			}
			if ms != 275 || d.trouble.Code != CodeStalled {
				t.Errorf("%s: %v after %d ms", name, d.trouble, ms)
			}
		})
	}
}

func TestAReplicaThatOnlyRefusesStartsASearch(t *testing.T) {
	d := newDesk(t)
	d.offer(1)
	if d.round(0); d.search == nil || d.failed != nil {
		t.Errorf("search %v; failures %v", d.search, d.failed)
	}
}

// A replica that is stopping refuses new commands while it still answers earlier ones.
func TestLateAnswersDoNotCallCommandsBackToAReplicaThatRefuses(t *testing.T) {
	d := newDesk(t)
	d.offer(2)
	d.link.fill(new(api.Commands))
	d.hear(d.link, &api.Answers{Answers: []*api.Answer{{Tag: 2, Refusal: &api.Refusal{Code: protocol.Stopping, Retryable: true}}}})
	d.hear(d.link, &api.Answers{Answers: []*api.Answer{{Tag: 1}}, Time: 1})
	if d.search == nil || len(d.held) != 1 {
		t.Errorf("search %v, with %d commands held", d.search, len(d.held))
	}
}

// No replica can order a ping, as during an election. The standby says that it is with the majority.
func TestAClientFleesOnlyAReplicaThatIsOutOfAction(t *testing.T) {
	for name, test := range map[string]struct {
		own, standby *api.Pulse
		flees        bool
	}{
		"cut off":         {&api.Pulse{CutOff: true}, &api.Pulse{InMajority: true}, true},
		"dead":            {nil, &api.Pulse{InMajority: true}, true},
		"only late":       {&api.Pulse{InMajority: true}, &api.Pulse{InMajority: true}, false},
		"an observer":     {&api.Pulse{}, &api.Pulse{InMajority: true}, false},
		"all are cut off": {&api.Pulse{CutOff: true}, &api.Pulse{CutOff: true}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			d, standby := newDesk(t), &link{replica: Replica{Name: "b1", Site: "b"}}
			d.links["b1"] = standby
			d.offer(3)
			d.startSearch()
			for range 50 {
				time.Sleep(10 * time.Millisecond)
				if d.search != nil {
					d.review(time.Now())
				}
				for l, pulse := range map[*link]*api.Pulse{d.link: test.own, standby: test.standby} {
					if l.wantPulse && pulse != nil {
						l.wantPulse = false
						d.hear(l, &api.Answers{Pulse: pulse})
					}
				}
			}
			if fled := d.current == standby && standby.waiting == 3; fled != test.flees {
				t.Errorf("%s: at %q, with %d commands at the standby", name, d.current.replica.Name, standby.waiting)
			}
		})
	}
}

func TestASearchDialsNobodyWhileAStandbyIsWithTheMajority(t *testing.T) {
	for _, inMajority := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			d := newDesk(t)
			for _, name := range []string{"a2", "b1", "c1"} {
				d.links[name] = &link{replica: Replica{Name: name}}
			}
			d.startSearch()
			for range 50 {
				time.Sleep(watchEvery)
				d.hear(d.links["b1"], &api.Answers{Pulse: &api.Pulse{InMajority: inMajority}})
			}
			if wait := d.untilAllowed(d.search, Replica{Name: "c2"}); wait > 0 != inMajority {
				t.Errorf("after 5 s with a standby in the majority (%v), it may dial in %v", inMajority, wait)
			}
		})
	}
}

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
	d, now := newDesk(t), time.Unix(1, 0)
	d.preferred, d.config.MaxConnections = []Replica{d.link.replica}, 2
	w := &d.waits
	comparisons := func(wait, length time.Duration) (count int) {
		for end := now.Add(length); now.Before(end); now = now.Add(10 * ms) {
			next := d.compareAt
			w.note(now, wait)
			if d.considerMoving(now); d.compareAt != next {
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

// Each comparison orders a ping, so a client that kept on would never let an idle cluster's log rest.
func TestAClientThatFallsIdleAfterSlowAnswersStopsComparing(t *testing.T) {
	d, now := newDesk(t), time.Unix(1, 0)
	d.preferred, d.config.MaxConnections = []Replica{d.link.replica}, 2
	d.waits.note(now, 20*time.Millisecond)
	d.waits.note(now, time.Second)
	comparisons := 0
	for end := now.Add(time.Hour); now.Before(end); now = now.Add(watchEvery) {
		next := d.compareAt
		if d.considerMoving(now); d.compareAt != next {
			comparisons++
		}
	}
	if comparisons == 0 || comparisons > 30 {
		t.Errorf("%d comparisons in an idle hour", comparisons)
	}
}

func TestOnlyAHostsInabilityIsWorthWaitingOut(t *testing.T) {
	old, refusing, ready := &api.Vote{Refusal: "level", Incapable: true}, &api.Vote{Refusal: "malformed"}, &api.Vote{Ready: true}
	if !mendable([]*api.Vote{old, old, refusing}) || mendable([]*api.Vote{refusing, refusing, ready}) {
		t.Error("a module's own fault was taken for a host's, or the other way round")
	}
}
