package transport

import (
	"bufio"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// inbox lets one connection at a time deliver a peer's frames: the newest.
type inbox struct {
	newest     atomic.Pointer[conn]
	delivering sync.Mutex
}

// receive delivers a connection's frames until it ends or is replaced.
func (m *Mesh) receive(from int, c *conn) {
	defer c.abandon()
	// A peer may have made several attempts, and speaks only on the one it chose.
	r := &watchedReader{conn: c}
	if frame, err := readFrame(r, 0); err != nil || frame != nil {
		return
	}
	done := make(chan struct{})
	defer close(done)
	m.running.Go(func() { r.sendPulses(done) })

	in := &m.inboxes[from]
	if old := in.newest.Swap(c); old != nil {
		old.abandon()
	}
	in.delivering.Lock()
	defer in.delivering.Unlock()
	frames := bufio.NewReaderSize(r, bufferSize)
	for {
		frame, err := readFrame(frames, MaxFrame)
		if in.newest.Load() != c || m.ctx.Err() != nil {
			return
		}
		if err != nil {
			m.ended(from, err)
			return
		}
		if frame != nil {
			m.config.OnMessage(from, frame)
		}
	}
}

func (m *Mesh) ended(peer int, err error) {
	switch {
	case errors.Is(err, errOversized):
		m.complain("dropped a peer's connection", "peer", m.name(peer), "error", err)
	case errors.Is(err, os.ErrDeadlineExceeded), errors.Is(err, net.ErrClosed):
		// We gave up on the connection, which says nothing of the peer.
	case m.config.OnDown != nil:
		m.config.OnDown(peer)
	}
}

// watchedReader fails a read that meets a silence, and knows when it is waiting.
type watchedReader struct {
	conn *conn
	// turns counts the starts and ends of reads, so it is odd during one.
	turns atomic.Uint64
}

func (r *watchedReader) Read(p []byte) (int, error) {
	r.turns.Add(1)
	defer r.turns.Add(1)
	r.conn.SetReadDeadline(time.Now().Add(silence))
	return r.conn.Read(p)
}

// sendPulses tells the sender that its bytes are arriving, or that we are too
// busy to look. It says nothing while one read waits in vain, so the sender
// notices a loss in either direction.
func (r *watchedReader) sendPulses(done <-chan struct{}) {
	ticker := time.NewTicker(pulse)
	defer ticker.Stop()
	var before uint64
	for {
		select {
		case <-done:
			return
		case <-ticker.C:
		}
		now := r.turns.Load()
		if starved := now == before && now%2 == 1; !starved {
			if _, err := r.conn.Write([]byte{0}); err != nil {
				return
			}
		}
		before = now
	}
}
