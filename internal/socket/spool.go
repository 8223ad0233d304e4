package socket

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// mostGathered is what a Spool's Writer hands to TLS between two system calls.
	mostGathered = 256 << 10
	// mostSpooled is more than a sender ever gathers. Only a peer that asks TLS for answers, and reads none, can reach it.
	mostSpooled = 2 * mostGathered
)

var errUnread = errors.New("the peer reads nothing")

// An Offerer is a Conn, or something that watches one.
type Offerer interface {
	net.Conn
	Offer([]byte) (int, error)
}

// A Spool lies beneath TLS. Once told to, it gathers TLS's records until they are sent. So they share one
// system call, and TLS never waits for the peer: a sender that must not wait can leave the rest to one that may.
type Spool struct {
	Offerer
	gathering atomic.Bool

	sending  sync.Mutex
	mu       sync.Mutex // TLS also writes while it reads
	gathered *[]byte    // nil while there is nothing, so an idle connection holds no memory
}

var spareRoom = sync.Pool{New: func() any { return new([]byte) }}

// Gather begins that. Call it before the connection is read, or TLS could be in a write of its own that waits.
func (s *Spool) Gather() { s.gathering.Store(true) }

func (s *Spool) Write(p []byte) (int, error) {
	if !s.gathering.Load() {
		return s.Offerer.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gathered == nil {
		s.gathered = spareRoom.Get().(*[]byte)
	}
	if len(*s.gathered) > mostSpooled {
		return 0, errUnread
	}
	*s.gathered = append(*s.gathered, p...)
	return len(p), nil
}

// Push sends what the kernel takes at once, and reports whether that was all. It waits only for another Push or Drain.
func (s *Spool) Push() (all bool, err error) { return s.send(s.Offerer.Offer) }

// Drain sends all that has gathered.
func (s *Spool) Drain() error {
	_, err := s.send(s.Offerer.Write)
	return err
}

// Close sends TLS's farewell too, if that takes no waiting.
func (s *Spool) Close() error {
	if s.sending.TryLock() {
		s.sendAlone(s.Offerer.Offer)
		s.sending.Unlock()
	}
	return s.Offerer.Close()
}

func (s *Spool) send(write func([]byte) (int, error)) (all bool, err error) {
	s.sending.Lock()
	defer s.sending.Unlock()
	return s.sendAlone(write)
}

func (s *Spool) sendAlone(write func([]byte) (int, error)) (all bool, err error) {
	s.mu.Lock()
	if s.gathered == nil {
		s.mu.Unlock()
		return true, nil
	}
	data := *s.gathered
	s.mu.Unlock()
	n, err := write(data)
	s.mu.Lock()
	defer s.mu.Unlock()
	if *s.gathered = append((*s.gathered)[:0], (*s.gathered)[n:]...); len(*s.gathered) == 0 {
		spareRoom.Put(s.gathered)
		s.gathered = nil
	}
	return n == len(data), err
}

// Writer writes through what lies above the spool, so much at a time, and returns once the kernel has it all.
// If a task uses it, that leaves before any wait, and for any larger write.
func (s *Spool) Writer(above io.Writer, atOnce int, task *Task) io.Writer {
	return &drainingWriter{s, above, min(atOnce, mostGathered), task}
}

type drainingWriter struct {
	spool  *Spool
	above  io.Writer
	atOnce int
	task   *Task
}

func (w *drainingWriter) Write(p []byte) (written int, _ error) {
	if len(p) > w.atOnce {
		w.task.Leave()
	}
	for piece := range slices.Chunk(p, w.atOnce) {
		if _, err := w.above.Write(piece); err != nil {
			return written, err
		}
		all, err := w.spool.Push()
		if err == nil && !all {
			w.task.Leave()
			err = w.spool.Drain()
		}
		if err != nil {
			return written, err
		}
		written += len(piece)
	}
	return written, nil
}
