//go:build !linux

package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// machineClock runs at the rate of the one that the runtime reads on macOS.
const machineClock = unix.CLOCK_MONOTONIC_RAW

// Sleeper uses the runtime's timers, since kqueue's timeout is in nanoseconds.
type Sleeper struct{}

// NewSleeper returns a Sleeper, which must be closed.
func NewSleeper() (*Sleeper, error) { return &Sleeper{}, nil }

// Sleep pauses the goroutine for at least d.
func (*Sleeper) Sleep(d time.Duration) { time.Sleep(d) }

// Close does nothing here.
func (*Sleeper) Close() {}
