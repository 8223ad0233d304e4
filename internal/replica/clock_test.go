package replica

import (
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
