package transport

import (
	"bufio"
	"context"
	"sync"
	"time"
)

// frameCost is what a queued frame counts for beyond its bytes, so that tiny
// frames are bounded too.
const frameCost = 64

// outbox holds the frames waiting for one peer. It takes none while the peer is
// not connected, so a new connection never starts with old news.
type outbox struct {
	mu      sync.Mutex
	open    bool
	waiting queue
	bytes   int // of waiting, and of the queue being written
	filled  chan struct{}
}

// queue is a run of frames.
type queue struct {
	frames [][]byte
	bytes  int
}

func (o *outbox) put(frame []byte) bool {
	cost := len(frame) + frameCost
	o.mu.Lock()
	if !o.open || len(frame) > MaxFrame || o.bytes+cost > maxQueued {
		o.mu.Unlock()
		return false
	}
	o.waiting.frames = append(o.waiting.frames, frame)
	o.waiting.bytes += cost
	o.bytes += cost
	o.mu.Unlock()
	select {
	case o.filled <- struct{}{}:
	default:
	}
	return true
}

// take returns what is waiting, and reuses the queue that it returned last.
func (o *outbox) take(written queue) queue {
	clear(written.frames)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.bytes -= written.bytes
	next := o.waiting
	o.waiting = queue{frames: written.frames[:0]}
	return next
}

func (o *outbox) reset(open bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.open, o.waiting, o.bytes = open, queue{}, 0
}

func (q queue) writeTo(w *bufio.Writer) {
	for _, frame := range q.frames {
		writeHeader(w, uint32(len(frame)))
		w.Write(frame)
	}
}

// write sends everything that is waiting at once, and waits for nothing more.
// It gives a sign of life when it has had nothing to send between two pulses.
func (o *outbox) write(ctx context.Context, w *bufio.Writer, pulses <-chan time.Time) error {
	var q queue
	idle := false
	for {
		q = o.take(q)
		q.writeTo(w)
		if err := w.Flush(); err != nil {
			return err
		}
		if len(q.frames) > 0 {
			idle = false
			continue
		}
		select {
		case <-o.filled:
		case <-pulses:
			if idle {
				writeHeader(w, keepalive)
			}
			idle = true
		case <-ctx.Done():
			return nil
		}
	}
}

func (o *outbox) isOpen() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.open
}
