package transport

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/rulebook/internal/socket"
)

// mostSpooled is more than a sender ever gathers. Only a peer that asks TLS for answers, and reads none, can reach it.
const mostSpooled = 2 * bufferSize

var errUnread = errors.New("the peer reads nothing")

// spool lies beneath TLS. Once a connection carries frames, it gathers TLS's records until they are
// sent. So they share one system call, and a sender that must not wait can leave the rest to one that may.
type spool struct {
	*socket.Conn
	gathering atomic.Bool

	mu       sync.Mutex // TLS also writes while it reads
	gathered []byte
}

func (s *spool) Write(p []byte) (int, error) {
	if !s.gathering.Load() {
		return s.Conn.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.gathered) > mostSpooled {
		return 0, errUnread
	}
	s.gathered = append(s.gathered, p...)
	return len(p), nil
}

// offer sends what the kernel takes at once, and reports whether that was all. One goroutine at a time may offer or drain.
func (s *spool) offer() (all bool, err error) { return s.send(s.Conn.Offer) }

// drain sends all that has gathered.
func (s *spool) drain() error {
	_, err := s.send(s.Conn.Write)
	return err
}

func (s *spool) send(write func([]byte) (int, error)) (all bool, err error) {
	s.mu.Lock()
	data := s.gathered
	s.mu.Unlock()
	if len(data) == 0 {
		return true, nil
	}
	n, err := write(data)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gathered = append(s.gathered[:0], s.gathered[n:]...)
	return n == len(data), err
}

// drainingWriter writes to a connection whose spool gathers, and waits until the kernel has it all.
type drainingWriter struct{ conn *conn }

func (w drainingWriter) Write(p []byte) (written int, _ error) {
	for piece := range slices.Chunk(p, bufferSize) {
		if _, err := w.conn.Write(piece); err != nil {
			return written, err
		}
		if err := w.conn.spool.drain(); err != nil {
			return written, err
		}
		written += len(piece)
	}
	return written, nil
}
