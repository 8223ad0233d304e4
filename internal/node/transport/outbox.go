package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"sync"
)

const (
	// frameCost is what a queued frame counts for beyond its bytes, so that tiny
	// frames are bounded too.
	frameCost = 64
	// mostDirect is how much a sender encrypts and writes by itself. That takes about as long as waking the writer.
	mostDirect = 16 << 10
)

// outbox holds the frames waiting for one peer. It takes none while the peer is
// not connected, so a new connection never starts with old news.
//
// While the connection's writer has nothing to do, it lends the connection to the senders.
type outbox struct {
	mu      sync.Mutex
	open    bool
	waiting queue
	bytes   int // of waiting, and of the queue being written
	filled  chan struct{}

	lent   *conn
	direct []byte // a buffer for those who write to it
	failed error  // what one of them met
	active bool   // it has taken a frame since the last pulse
}

// queue is a run of frames.
type queue struct {
	keepalive bool // comes first
	frames    [][]byte
	bytes     int
}

// put never blocks. It reports false if it dropped any frame.
func (o *outbox) put(frames ...[]byte) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	taken := 0
	for _, frame := range frames {
		if cost := len(frame) + frameCost; o.open && len(frame) <= MaxFrame && o.bytes+cost <= maxQueued {
			o.waiting.frames = append(o.waiting.frames, frame)
			o.waiting.bytes += cost
			o.bytes += cost
			taken++
		}
	}
	if taken > 0 {
		o.active = true
		if o.lent == nil || o.bytes > mostDirect || !o.writeDirectly() {
			o.wakeWriter()
		}
	}
	return taken == len(frames)
}

// writeDirectly reports whether that left nothing for the writer to do.
func (o *outbox) writeDirectly() (finished bool) {
	o.direct = o.direct[:0]
	for _, frame := range o.waiting.frames {
		o.direct = binary.BigEndian.AppendUint32(o.direct, uint32(len(frame)))
		o.direct = append(o.direct, frame...)
	}
	clear(o.waiting.frames)
	o.waiting, o.bytes = queue{frames: o.waiting.frames[:0]}, 0
	if _, o.failed = o.lent.Write(o.direct); o.failed == nil {
		finished, o.failed = o.lent.spool.offer()
	}
	return finished
}

func (o *outbox) wakeWriter() {
	o.lent = nil
	select {
	case o.filled <- struct{}{}:
	default:
	}
}

// pulse gives a sign of life, if there has been nothing to send since the last pulse.
func (o *outbox) pulse() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.open && !o.active {
		o.waiting.keepalive = true
		o.wakeWriter()
	}
	o.active = false
}

// take returns what is waiting, and reuses the queue that it returned last. If there is nothing, it lends the connection.
func (o *outbox) take(written queue, c *conn) (next queue, lent bool, err error) {
	clear(written.frames)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.bytes -= written.bytes
	next, o.waiting = o.waiting, queue{frames: written.frames[:0]}
	if len(next.frames) == 0 && !next.keepalive && o.failed == nil {
		o.lent = c
		select {
		case <-o.filled: // that was for frames which have been taken
		default:
		}
	}
	return next, o.lent != nil, o.failed
}

func (o *outbox) reset(open bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.open, o.waiting, o.bytes, o.lent, o.failed = open, queue{}, 0, nil, nil
}

func (q queue) writeTo(w *bufio.Writer) {
	if q.keepalive {
		writeHeader(w, keepalive)
	}
	for _, frame := range q.frames {
		writeHeader(w, uint32(len(frame)))
		w.Write(frame)
	}
}

// newWriter readies a connection for outbox.write. Call it before the connection is read, or TLS could be
// in a write of its own that blocks, and would hold up the senders.
func newWriter(c *conn, size int) *bufio.Writer {
	c.spool.gathering.Store(true)
	return bufio.NewWriterSize(drainingWriter{c}, size)
}

// write is the connection's writer. It sends everything that is waiting at once, and waits for nothing more.
func (o *outbox) write(ctx context.Context, c *conn, w *bufio.Writer) (err error) {
	var q queue
	for lent := false; ; {
		q.writeTo(w)
		if err := w.Flush(); err != nil {
			return err
		}
		if err := c.spool.drain(); err != nil { // of what a sender left
			return err
		}
		if q, lent, err = o.take(q, c); err != nil {
			return err
		}
		if lent {
			select {
			case <-o.filled:
			case <-ctx.Done():
				return nil
			}
		}
	}
}

func (o *outbox) isOpen() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.open
}
