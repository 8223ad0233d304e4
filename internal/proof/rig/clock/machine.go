package clock

import (
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// An Instant is a reading of the machine's monotonic clock, which means the same in all of its processes.
type Instant time.Duration

// InstantOf converts a time that came from time.Now.
func InstantOf(t time.Time) Instant { return Instant(t.Sub(zero())) }

// Time undoes InstantOf, in any process of the machine.
func (i Instant) Time() time.Time { return zero().Add(time.Duration(i)) }

// zero returns when the machine's clock read 0, to well within a microsecond. Go's runs at the same rate, but hides its readings.
var zero = sync.OnceValue(func() (best time.Time) {
	narrowest := time.Duration(math.MaxInt64)
	for range 100 {
		var reading unix.Timespec
		before := time.Now()
		unix.ClockGettime(machineClock, &reading) // which fails only for a clock that does not exist
		if gap := time.Since(before); gap < narrowest {
			narrowest, best = gap, before.Add(gap/2-time.Duration(reading.Nano()))
		}
	}
	return best
})
