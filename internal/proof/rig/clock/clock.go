// Package clock waits. Its Sleeper is accurate to well under a millisecond,
// which time.Sleep is not on Linux: an idle process waits in epoll, whose
// timeout is in whole milliseconds.
package clock

import (
	"context"
	"time"
)

// Wait pauses for d, or until ctx ends, which it then reports.
func Wait(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
