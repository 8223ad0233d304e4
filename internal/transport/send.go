package transport

import (
	"bufio"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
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

// keepSending connects to a peer, again and again, until the mesh closes.
func (m *Mesh) keepSending(to int) {
	w := bufio.NewWriterSize(nil, bufferSize)
	for pause := time.Duration(0); ; pause = redialAfter {
		c := m.connect(to, pause)
		if c == nil {
			return
		}
		m.config.Log.Info("connected", "peer", m.name(to))
		w.Reset(c)
		err := m.outboxes[to].drain(c, w)
		if m.ctx.Err() == nil {
			m.config.Log.Warn("lost the connection", "peer", m.name(to), "error", err)
		}
	}
}

// connect returns a new connection, or nil once the mesh closes. An attempt that
// hangs is not waited for: its packets may have vanished in a partition that has
// just healed. Nor is it given up, since the network may only be slow.
func (m *Mesh) connect(to int, pause time.Duration) *conn {
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	type attempt struct {
		conn *conn
		err  error
	}
	attempts := make(chan attempt)
	next := time.NewTimer(pause)
	defer next.Stop()
	var complained time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-next.C:
			next.Reset(overtakeAfter)
			m.running.Go(func() {
				c, err := m.dial(ctx, m.config.File.Voter(to), "")
				select {
				case attempts <- attempt{c, err}:
				case <-ctx.Done():
					if err == nil {
						c.Close()
					}
				}
			})
		case a := <-attempts:
			if a.err == nil {
				return a.conn
			}
			if a.err != context.DeadlineExceeded { // one that hung has been overtaken already
				next.Reset(redialAfter)
			}
			if time.Since(complained) >= complainEvery && ctx.Err() == nil {
				complained = time.Now()
				m.config.Log.Warn("cannot connect yet", "peer", m.name(to), "error", a.err)
			}
		}
	}
}

// drain sends the outbox's frames until the connection fails or falls silent.
func (o *outbox) drain(c *conn, w *bufio.Writer) error {
	o.reset(true)
	defer o.reset(false)
	group, ctx := errgroup.WithContext(context.Background())
	context.AfterFunc(ctx, c.abandon)
	group.Go(func() error { return o.write(ctx, w) })
	group.Go(func() error { return awaitPulses(c) })
	return group.Wait()
}

// write sends everything that is waiting at once, and waits for nothing more.
func (o *outbox) write(ctx context.Context, w *bufio.Writer) error {
	ticker := time.NewTicker(pulse)
	defer ticker.Stop()
	writeHeader(w, keepalive) // tells the peer which of our attempts won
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
		case <-ticker.C:
			if idle {
				writeHeader(w, keepalive)
			}
			idle = true
		case <-ctx.Done():
			return nil
		}
	}
}

func awaitPulses(c *conn) error {
	var pulses [64]byte
	for {
		c.SetReadDeadline(time.Now().Add(silence))
		if _, err := c.Read(pulses[:]); err != nil {
			return err
		}
	}
}
