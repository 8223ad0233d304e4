package server

import (
	"sync"
	"time"

	"example.com/rulebook/internal/socket"
	"example.com/rulebook/internal/stall"
)

// backlog is how far a reader is behind what its client has sent, because it has waited.
type backlog struct {
	behind   time.Duration
	waitedAt time.Time
}

// fallBehind notes that the reader has waited since then. The commands
// that it has yet to read age meanwhile, and it makes that up only while it does not wait.
func (b *backlog) fallBehind(c *conn, then time.Time) {
	now := time.Now()
	b.behind, b.waitedAt = max(b.behind-then.Sub(b.waitedAt), 0)+now.Sub(then), now
	if b.behind >= stall.Long {
		c.heldBack.Store(true)
	}
}

// timedWrites is a connection's socket. In every protocol the reader stops while replies cannot leave, so a write's wait counts as the reader's.
type timedWrites struct {
	*socket.Conn
	of *conn

	mu      sync.Mutex
	backlog backlog
}

func (w *timedWrites) Write(b []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.backlog.fallBehind(w.of, time.Now())
	return w.Conn.Write(b)
}
