package watch

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/proof/drill/check"
	"example.com/rulebook/internal/proof/drill/workload"
)

func second(n int) time.Time { return time.Unix(int64(1000+n), 0) }

func TestOnlyAFaultExcusesAnIncident(t *testing.T) {
	// A plant changes what b says at some second.
	type plant func(s *status.Status, now int)
	from := func(first, last int, change func(*status.Status)) plant {
		return func(s *status.Status, now int) {
			if now >= first && now <= last {
				change(s)
			}
		}
	}
	forks := func(n uint64) plant { return from(12, 99, func(s *status.Status) { s.Forks = n }) }
	alarms := func(first, last int) plant {
		return from(first, last, func(s *status.Status) { s.Alarms = []string{"trouble"} })
	}
	halts := from(12, 14, func(s *status.Status) { s.State = status.Halted })
	restarts := from(12, 99, func(s *status.Status) { s.PID++ })
	disputes := from(12, 13, func(s *status.Status) { s.Peers = []status.Peer{{Name: "a", Digests: status.Differs}} })
	fault := func(kind workload.Fault, replicas ...string) []Fault {
		return []Fault{{kind, replicas, second(10), second(15)}}
	}
	for name, c := range map[string]struct {
		plant  plant
		faults []Fault
		want   string // the kind of violation, if any
	}{
		"a fork that was repaired unseen":  {forks(1), nil, "fork"},
		"a planted fork":                   {forks(1), fault(workload.Diverge, "b"), ""},
		"two forks from one wrong write":   {forks(2), fault(workload.Diverge, "b"), "fork"},
		"a fork beside the planted one":    {forks(1), fault(workload.Diverge, "a"), "fork"},
		"a fork under another fault":       {forks(1), fault(workload.Rewind, "b"), "fork"},
		"a fork when no majority is sound": {forks(1), append(fault(workload.Diverge, "a"), fault(workload.Kill, "c")...), ""},
		"a new history":                    {from(12, 99, func(s *status.Status) { s.History = "2" }), fault(workload.Kill, "a", "b", "c"), "history"},
		"an alarm":                         {alarms(12, 12), nil, "alarm"},
		"an alarm during a fault":          {alarms(12, 16), fault(workload.Isolate, "a"), ""},
		"an alarm from before the fault":   {alarms(5, 16), fault(workload.Isolate, "a"), "alarm"},
		"an alarm that outlasts it":        {alarms(12, 99), fault(workload.Isolate, "a"), "alarm"},
		"a halt of an old host":            {halts, fault(workload.OldHost, "b"), ""},
		"a halt under another fault":       {halts, fault(workload.Kill, "b"), "halt"},
		"a restart after a kill":           {restarts, fault(workload.Kill, "b"), ""},
		"a restart of a bystander":         {restarts, fault(workload.Kill, "a"), "restart"},
		"a dispute with the planted fork":  {disputes, fault(workload.Diverge, "a"), ""},
		"a dispute between two others":     {disputes, fault(workload.Diverge, "c"), "dispute"},
	} {
		var violations check.Violations
		w := newWatch(3, &violations)
		w.voters = []string{"a", "b", "c"}
		w.Begin()
		for now := range 40 {
			s := status.Status{Name: "b", State: status.Serving, PID: 7, History: "1"}
			c.plant(&s, now)
			w.note(1, Sighting{s, second(now)})
		}
		w.Judge(c.faults, new(Host), second(0))
		var kinds []string
		for _, v := range violations.List() {
			kind, _, _ := strings.Cut(v, ":")
			kinds = append(kinds, kind)
		}
		if !slices.Equal(kinds, strings.Fields(c.want)) {
			t.Errorf("%s: got %q, want %q", name, violations.List(), c.want)
		}
	}
}

func TestAnOutageIsTheLackOfAServingMajority(t *testing.T) {
	w := newWatch(3, new(check.Violations))
	w.voters = []string{"a", "b", "c"}
	serving := Sighting{status.Status{State: status.Serving}, time.Now()}
	w.note(0, serving)
	w.note(1, serving)
	began := time.Now()
	if w.OutageBetween(began, began.Add(time.Hour)) {
		t.Error("two of three serve, and that counts as an outage")
	}
	w.note(1, Sighting{})
	if !w.OutageBetween(began, began.Add(time.Hour)) {
		t.Error("one of three serves, and that is no outage")
	}
}

func TestTheHostBearsOutOnlyWhatItSuffered(t *testing.T) {
	const slowDisk, wrongClock = "its disk is slow to sync", "its clock is 3s behind"
	slow, stepped := Host{slowSyncs: []period{{second(10), second(11)}}}, Host{clockSteps: []period{{second(10), second(11)}}}
	for _, c := range []struct {
		host        Host
		kind        kind
		what        string
		first, last int
		want        bool
	}{
		{slow, alarm, slowDisk, 11, 14, true},
		{slow, alarm, slowDisk, 2, 14, false},
		{slow, alarm, slowDisk, 11, 60, false},
		{slow, alarm, "it reaches no leader", 11, 12, false},
		{slow, alarm, wrongClock, 11, 12, false},
		{stepped, alarm, wrongClock, 11, 12, true},
		{stepped, alarm, wrongClock, 11, 60, false},
		{stepped, alarm, wrongClock, 59, 60, false},
		{stepped, alarm, "finds no majority of clocks that agree", 11, 12, false},
		{stepped, alarm, wrongClock, 2, 60, false},
		{stepped, alarm, slowDisk, 11, 12, false},
		{stepped, halt, wrongClock, 11, 12, false},
	} {
		if got := c.host.bearsOut(&incident{kind: c.kind, what: c.what, first: second(c.first), last: second(c.last)}); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
