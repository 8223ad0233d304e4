// Package stall notices when this process has stood still, as under a debugger or in a paused container.
//
// The kernel goes on taking data meanwhile. So a request that is read afterwards, from a
// connection that is older than the stall, may have been sent at any time since it began.
package stall

import (
	"context"
	"sync"
	"time"
)

const (
	// Long is the least that counts as a stall. Shorter ones add up, unless the process runs for as long between them.
	Long = 10 * time.Second
	// Waking is how long a replica that has stood still may take to find that it is cut off.
	Waking = 3 * time.Second
	tick   = 100 * time.Millisecond
)

// Watch remembers when the last stall ended. Any goroutine may use it.
type Watch struct {
	mu      sync.Mutex
	awakeAt time.Time
	behind  time.Duration
	endedAt time.Time
}

// Start watches until ctx ends.
func Start(ctx context.Context) *Watch {
	w := &Watch{awakeAt: time.Now()}
	go func() {
		for ; ctx.Err() == nil; time.Sleep(tick) {
			w.Since(time.Time{})
		}
	}()
	return w
}

// Since reports whether a stall has ended since then. It looks at the clock itself, since its caller may be the first to wake.
func (w *Watch) Since(then time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.awake(time.Now())
	return w.endedAt.After(then)
}

func (w *Watch) awake(now time.Time) {
	// Only the wall clock counts the time for which a whole machine is suspended.
	gap := max(now.Sub(w.awakeAt), now.Round(0).Sub(w.awakeAt))
	if w.awakeAt = now; gap <= 2*tick {
		w.behind = max(w.behind-gap, 0)
	} else if w.behind += gap; w.behind >= Long {
		w.behind, w.endedAt = 0, now
	}
}
