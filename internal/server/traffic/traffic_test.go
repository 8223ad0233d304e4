package traffic

import (
	"slices"
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
)

func TestPercentilesOfSeveralReplicas(t *testing.T) {
	var near, far Meter
	now := time.Unix(1000, 0)
	near.Count(now, slices.Repeat([]Call{{Wait: 11 * time.Millisecond}}, 980)...)
	far.Count(now, slices.Repeat([]Call{{Wait: 45 * time.Millisecond}}, 19)...)
	far.Count(now, Call{Outcome: machine.Failed, Wait: time.Hour}, Call{Refusal: "overloaded"})

	both := near.Since(0)[0]
	both.Add(&far.Since(0)[0])
	if both.Waits.Calls() != 1000 || both.Failed != 1 || both.Refused != 1 {
		t.Errorf("counted %+v", both)
	}
	for p, want := range map[float64][2]time.Duration{50: {10, 13}, 99: {40, 50}, 100: {10_000, 10_000}} {
		if got := both.Waits.Percentile(p); got < want[0]*time.Millisecond || got > want[1]*time.Millisecond {
			t.Errorf("p%v is %v, want %d to %d ms", p, got, want[0], want[1])
		}
	}
	if got := new(Waits).Percentile(99); got != 0 {
		t.Errorf("no calls waited %v", got)
	}
}

func TestOldSecondsMakeWay(t *testing.T) {
	var m Meter
	for _, at := range []int64{1000, 1001, 1000 + Remembered} {
		m.Count(time.Unix(at, 0), Call{})
	}
	if all, late := m.Since(0), m.Since(1002); len(all) != 2 || len(late) != 1 || late[0].Waits.Calls() != 1 {
		t.Errorf("kept %v, and of late %v", all, late)
	}
}

// BenchmarkCount counts messages of 16 answers, from every core at once.
func BenchmarkCount(b *testing.B) {
	var m Meter
	calls := slices.Repeat([]Call{{Wait: 23 * time.Millisecond}}, 16)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			m.Count(time.Now(), calls...)
		}
	})
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(calls)), "ns/call")
}
