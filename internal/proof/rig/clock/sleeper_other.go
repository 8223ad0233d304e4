//go:build !linux

package clock

import "time"

// Sleeper uses the runtime's timers, since kqueue's timeout is in nanoseconds.
type Sleeper struct{}

// NewSleeper returns a Sleeper, which must be closed.
func NewSleeper() (*Sleeper, error) { return &Sleeper{}, nil }

// Sleep pauses the goroutine for at least d.
func (*Sleeper) Sleep(d time.Duration) { time.Sleep(d) }

// Close does nothing here.
func (*Sleeper) Close() {}
