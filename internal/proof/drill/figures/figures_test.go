package figures

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/workload"
)

const ms = time.Millisecond

func TestPercentilesAreNeverLowAndBarelyHigh(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var h Histogram
	waits := make([]time.Duration, 10_000)
	for i := range waits {
		waits[i] = time.Duration(random.Int64N(1 << random.IntN(38)))
		h.Add(waits[i])
	}
	slices.Sort(waits)
	for p := 1; p <= 100; p++ {
		want := waits[p*100-1]
		if got := h.Percentile(p); got < want || got > want+want/256+time.Microsecond {
			t.Errorf("p%d is %v, want %v", p, got, want)
		}
	}
}

// steady is a write every 10 ms for 20 s, each answered in 20 ms unless change says otherwise.
func steady(tally *Tally, change func(*history.Record)) *Tally {
	for due := time.Duration(0); due < 20*time.Second; due += 10 * ms {
		r := history.Record{Op: workload.Op{Kind: workload.Charge}, Due: due, Sent: due, Done: due + 20*ms}
		change(&r)
		tally.Add(&r)
	}
	return tally
}

func TestAStallCountsFromWhenCommandsWereDue(t *testing.T) {
	tally := NewTally(20 * time.Second)
	span := tally.Follow(6500*ms, 8000*ms)
	steady(tally, func(r *history.Record) {
		if r.Due >= 6000*ms && r.Due < 7000*ms { // the generator itself stalls
			r.Sent, r.Done = 7000*ms, 7020*ms
		}
	})
	if got := tally.WorstWindow(0, Forever, Window); got < 970*ms || got > 975*ms {
		t.Errorf("the worst window's p99 is %v", got)
	}
	if got := tally.WorstWindow(10*time.Second, Forever, Window); got != 20*ms {
		t.Errorf("the worst later window's p99 is %v", got)
	}
	if span.Max() != 520*ms || tally.Lag.Max() != 1000*ms || tally.LongestSilence() != 1010*ms {
		t.Errorf("span %v, lag %v, silence %v", span.Max(), tally.Lag.Max(), tally.LongestSilence())
	}
}

func TestUnansweredIsInfinite(t *testing.T) {
	tally := steady(NewTally(20*time.Second), func(r *history.Record) {
		if r.Due < 60*ms {
			r.Fate = history.Unknown
		}
	})
	whole := tally.Between(0, Forever).All()
	if tally.Unanswered != 6 || whole.Max() != Forever || whole.Percentile(99) > 21*ms || tally.WorstWindow(0, Forever, Window) != Forever {
		t.Errorf("%d unanswered, max %v, p99 %v", tally.Unanswered, whole.Max(), whole.Percentile(99))
	}
}

func TestAnIdleTimeIsNoSilence(t *testing.T) {
	tally := NewTally(20 * time.Second)
	tally.Add(&history.Record{Due: 1000 * ms, Done: 1020 * ms})
	tally.Add(&history.Record{Due: 9000 * ms, Done: 9030 * ms})
	if got := tally.LongestSilence(); got != 30*ms {
		t.Errorf("the longest silence is %v", got)
	}
}

func TestAStarvedClientShowsInAnOverload(t *testing.T) {
	const clients = 4
	tally := steady(NewTally(20*time.Second), func(r *history.Record) {
		r.Client = uint32(r.Due / (10 * ms) % clients)
		if r.Client == 3 && r.Due >= 6000*ms && r.Due < 12000*ms {
			r.Done = 13000 * ms
		}
	})
	if got := tally.Overloaded(clients); !slices.Equal(got, []time.Duration{6000 * ms, 7000 * ms}) {
		t.Errorf("the overloaded windows start at %v", got)
	}
	if got := tally.Service(7000*ms, 12000*ms, clients); got != (Service{Answered: 375}) {
		t.Errorf("in the overload: %+v", got)
	}
	if got := tally.Service(1000*ms, 6000*ms, clients); got != (Service{500, 1}) {
		t.Errorf("before it: %+v", got)
	}
}

func TestShedCallsHaveNoWaitButShowAnOverload(t *testing.T) {
	tally := NewTally(Window)
	for due := time.Duration(0); due < Window; due += 100 * time.Millisecond {
		tally.Add(&history.Record{Client: 0, Due: due, Sent: due, Done: due + time.Millisecond})
		tally.Add(&history.Record{Client: 1, Due: due, Sent: due, Done: due, Receipt: history.Receipt{Fate: history.Shed}})
	}
	waits := tally.Between(0, Window).All()
	if tally.Shed != 50 || tally.Unanswered != 0 || waits.Count() != 50 || waits.Max() == Forever {
		t.Errorf("%d shed, %d unanswered, and %d waits of up to %v", tally.Shed, tally.Unanswered, waits.Count(), waits.Max())
	}
	if len(tally.Overloaded(2)) != 1 || tally.Service(0, Window, 2).LeastServed != 0 {
		t.Error("one client got nothing, and that does not show")
	}
}
