package figures

import (
	"sync"

	"example.com/rulebook/internal/proof/drill/history"
)

// Live gathers waits while the load runs, to show its progress. Any goroutine may use it.
type Live struct {
	mu    sync.Mutex
	waits Waits
}

// Add counts a block's answered commands.
func (l *Live) Add(b history.Block) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return b.Scan(func(r *history.Record) {
		if r.Fate.Answered() {
			l.waits.add(r, r.Done-r.Due)
		}
	})
}

// Take returns the waits that were added since it was last called.
func (l *Live) Take() Waits {
	l.mu.Lock()
	defer l.mu.Unlock()
	waits := l.waits
	l.waits = Waits{}
	return waits
}
