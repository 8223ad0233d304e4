package client

import (
	"testing"
	"time"

	"example.com/rulebook/api"
)

func TestTheGapIsWhatTheReplicaAsksUpToHalfAWait(t *testing.T) {
	const ms = time.Millisecond
	d := newDesk(t)
	for _, c := range []struct{ asked, usual, want time.Duration }{{0, 40 * ms, 0}, {8 * ms, 40 * ms, 8 * ms}, {8 * ms, 4 * ms, 2 * ms}} {
		d.hear(d.link, &api.Answers{GapMicroseconds: uint32(c.asked.Microseconds())})
		if d.waits.usual = c.usual; d.gapAfter(d.link) != c.want {
			t.Errorf("got %v for %+v", d.gapAfter(d.link), c)
		}
	}
	if d.offer(1); d.gapAfter(d.link) != 0 {
		t.Error("what did not fit in a message had to wait")
	}
}

func TestTheGapShrinksWhenWaitsAreLongOnlyByDistance(t *testing.T) {
	const ms = time.Millisecond
	d := newDesk(t)
	d.hear(d.link, &api.Answers{GapMicroseconds: 15_000})
	after := func(answers int, wait time.Duration) time.Duration {
		for i := range answers {
			d.waits.note(time.Now(), wait+time.Duration(i%3)*ms)
		}
		return d.gapAfter(d.link)
	}
	if gap := after(100, 20*ms); gap > 3*ms {
		t.Errorf("with steady waits, the gap is %v", gap)
	}
	if gap := after(30, 40*ms); gap != 15*ms {
		t.Errorf("as waits grow, the gap is %v", gap)
	}
	if gap := after(1000, 40*ms); gap > 3*ms {
		t.Errorf("once they are steady again, the gap is %v", gap)
	}
}

func TestOverlappingCallsShareTheStemOfTheirIDs(t *testing.T) {
	const calls = 1000
	d := newDesk(t)
	d.offer(2)
	ids, stems := map[ID]bool{}, map[[15]byte]bool{}
	for range calls {
		id := d.nextID()
		ids[id], stems[[15]byte(id[:])] = true, true
	}
	if len(ids) != calls || len(stems) != 4 {
		t.Errorf("%d calls got %d ids, with %d stems", calls, len(ids), len(stems))
	}
}
