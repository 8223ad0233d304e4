package order

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/internal/replica/consensus"
)

// The simulator's clocks only jump. These drift, in a bare majority of seven, for an hour.
func TestAMinorityOfDriftingClocksMovesNothing(t *testing.T) {
	const slewed = 1 + 1.0/12
	for name, c := range map[string]struct{ elapsed, others float64 }{
		"three slew ahead, and our timer with them": {slewed, slewed},
		"three have stopped":                        {1, 0},
		"three run at half speed":                   {1, .5},
	} {
		began := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()
		known := began
		for passed := consensus.TickInterval; passed < time.Hour; passed += consensus.TickInterval {
			right, wrong := began+int64(passed), began+int64(c.others*float64(passed))
			known, _ = correct(known+int64(c.elapsed*float64(consensus.TickInterval)), []int64{wrong, wrong, wrong, right}, 4)
			if known > right || known < right-closeBy {
				t.Fatalf("%s: after %v the time is %v out", name, passed, time.Duration(known-right))
			}
		}
	}
}

func TestOnlyAMajorityOfClocksMakesTheTimeJump(t *testing.T) {
	const now, hour = int64(1000 * time.Hour), int64(time.Hour)
	for name, c := range map[string]struct {
		known int64
		walls []int64
		want  int64
	}{
		"three of five are ahead": {now, []int64{now, now, now + hour, now + hour, now + hour}, now},
		"four of five are ahead":  {now, []int64{now, now + hour, now + hour, now + hour, now + hour}, now + hour},
		"four of five are behind": {now, []int64{now, now - hour, now - hour, now - hour, now - hour}, now - hour},
		"too few are heard":       {now, []int64{now, now, now}, 0},
		"nothing to go by":        {0, []int64{now, now + hour, now + hour, now + hour}, 0},
		"the first time":          {0, []int64{now, now + 1, now + 2, now + 3}, now},
	} {
		if got, _ := correct(c.known, c.walls, 4); got != c.want {
			t.Errorf("%s: the time is %v out", name, time.Duration(got-c.want))
		}
	}
}

// Three voters of seven gained five minutes while they were cut off. They return to the only other that is up.
func TestFastTimersThatReturnFromACutMoveNoTime(t *testing.T) {
	const now, fast = int64(1000 * time.Hour), int64(1000*time.Hour + 5*time.Minute)
	for own, others := range map[int64][]int64{now: {fast, fast, fast}, fast: {now, fast, fast}} {
		if got, _ := correct(fallIn(own, others, 4), []int64{now, fast, fast, fast}, 4); got != now {
			t.Errorf("the time is %v ahead", time.Duration(got-now))
		}
	}
}

func TestASlowTimerThatReturnsToAMajorityMovesNoTime(t *testing.T) {
	const now, slow = int64(1000 * time.Hour), int64(999 * time.Hour)
	for own, others := range map[int64][]int64{now: {now, now, now, slow}, slow: {now, now, now, now}} {
		if got, _ := correct(fallIn(own, others, 4), []int64{now, now, now, slow, slow}, 4); got != now {
			t.Errorf("the time is %v behind", time.Duration(now-got))
		}
	}
}

// FuzzClocks has up to three of seven voters report any numbers at all, as their clocks and as their reckonings.
// While the other four are heard, the time stays among theirs. With fewer, a voter that knows
// nothing yet takes a time only if it is within a minute of a right clock.
func FuzzClocks(f *testing.F) {
	const now = int64(1_800_000_000 * time.Second)
	lie := func(wall, reckoning int64) []byte {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(wall)), uint64(reckoning))
	}
	f.Add(bytes.Repeat(lie(math.MaxInt64, math.MaxInt64), 3), uint8(3), uint32(1e9), now)
	f.Add(bytes.Repeat(lie(math.MinInt64, 0), 3), uint8(0), uint32(0), int64(0))
	f.Fuzz(func(t *testing.T, lies []byte, right uint8, apart uint32, own int64) {
		var walls, reckonings []int64
		for i := range int64(1 + right%4) {
			walls = append(walls, now+i*int64(apart))
		}
		first, last, enough := now, slices.Max(walls), len(walls) == 4
		for lie := range slices.Chunk(lies[:min(len(lies)/16, 3)*16], 16) {
			walls, reckonings = append(walls, int64(binary.BigEndian.Uint64(lie))), append(reckonings, int64(binary.BigEndian.Uint64(lie[8:])))
		}
		known := max(fallIn(own, reckonings, 4), 0)
		got, ok := correct(known, walls, 4)
		switch {
		case enough && (!ok || got < first || got > last):
			t.Fatalf("with four right clocks, %v and %d gave %d, %v", walls, known, got, ok)
		case ok && known == 0 && (got < first-int64(time.Minute) || got > last+int64(time.Minute)):
			t.Fatalf("with nothing to go by, %v gave %d", walls, got)
		}
	})
}
