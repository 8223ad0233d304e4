package h2

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// keptBytes is the most room that a buffer keeps from one write to the next.
const keptBytes = 32 << 10

// writeBytes is about the most that one write takes: see rule 5.
const writeBytes = 256 << 10

func (c *connection) full() bool { return c.out.Len() >= writeBytes }

// write runs until the connection has failed, or is leaving and has answered everything.
func (c *connection) write(leave <-chan struct{}) {
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.broken, c.ended = true, true
		for _, r := range c.ready {
			go r.responder.Respond(nil)
		}
		c.written.Signal()
	}()
	patrol := time.NewTicker(c.RequestWithin / 4)
	defer patrol.Stop()
	var ready []*Request
	var body, out []byte
	for last := false; !last; {
		select {
		case <-c.wake:
			c.mu.Lock()
		case now := <-patrol.C:
			c.mu.Lock()
			c.enforceTimes(now)
		case <-leave:
			c.mu.Lock()
			c.goAway(http2.ErrCodeNo)
			leave = nil
		}
		c.stalled = slices.DeleteFunc(c.stalled, c.sendBody)
		ready, c.ready = c.ready, ready[:0]
		for i, r := range ready {
			if c.full() {
				c.ready = slices.Insert(c.ready, 0, ready[i:]...)
				break
			}
			responder := r.responder
			r.responder = nil // which may hold far more than a response that waits for its window
			c.mu.Unlock()
			response := responder.Respond(body[:0])
			c.mu.Lock()
			c.respond(r, response)
			body = reuse(response.Body)
		}
		if clear(ready); c.full() {
			c.wakeWriter() // for the rest
		}
		out, c.out = c.out.Bytes(), *bytes.NewBuffer(reuse(out))
		freed := c.freed
		c.freed, last = 0, c.broken || c.leaving && len(c.requests) == 0
		c.written.Signal()
		c.mu.Unlock()

		if len(out) > 0 {
			c.conn.SetWriteDeadline(time.Now().Add(c.ResponseWithin))
			if _, err := c.conn.Write(out); err != nil {
				return
			}
		}
		c.Hold(-freed)
	}
	c.linger()
}

func reuse(buffer []byte) []byte {
	if cap(buffer) > keptBytes {
		return nil
	}
	return buffer[:0]
}

// linger gives the client a moment to close first. Closing with its bytes unread would reset the connection, and could lose our last frames.
func (c *connection) linger() {
	if half, ok := c.conn.(interface{ CloseWrite() error }); ok {
		half.CloseWrite()
	}
	select {
	case <-c.readEnded:
	case <-time.After(time.Second):
	}
}

// enforceTimes is rule 4.
func (c *connection) enforceTimes(now time.Time) {
	if len(c.requests) > 0 {
		c.usedAt = now
	} else if now.Sub(c.usedAt) > c.IdleWithin {
		c.goAway(http2.ErrCodeNo)
	}
	if !c.joining.IsZero() && now.Sub(c.joining) > c.RequestWithin { // No other frame may come meanwhile.
		c.goAway(http2.ErrCodeNo)
	}
	for id, r := range c.requests {
		if waited := now.Sub(r.since); r.stage == gathering && waited > c.RequestWithin {
			r.stage, r.late = serving, true
			go c.handle(r) // which can say why
		} else if r.stage == sending && waited > c.ResponseWithin {
			c.resetStream(id, http2.ErrCodeCancel)
		}
	}
}

// respond sends as much of a response as the windows allow, and keeps a copy of the rest.
func (c *connection) respond(r *Request, response Response) {
	if r.stage, r.since, r.sent = sending, time.Now(), response.sent; r.reset {
		c.forget(r)
		return
	}
	if r.Method == http.MethodHead {
		response.Body = nil
	}
	if empty := len(response.Body) == 0 && r.sent == nil; !r.begun {
		c.sendHeaders(r, response, empty)
	} else if empty {
		c.frames.WriteData(r.id, true, nil)
	}
	r.part = len(response.Body)
	r.hold(r.part)
	if r.unsent = response.Body; !c.sendBody(r) {
		r.unsent, c.stalled = bytes.Clone(r.unsent), append(c.stalled, r)
	}
}

func (c *connection) sendHeaders(r *Request, response Response, last bool) {
	r.begun = true
	c.block.Reset()
	c.headers.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(response.Status)})
	c.headers.WriteField(hpack.HeaderField{Name: "date", Value: c.date(r.since)})
	for _, field := range response.Header {
		c.headers.WriteField(field)
	}
	c.sendBlock(r.id, last)
}

// sendBlock sends the headers that have been encoded.
func (c *connection) sendBlock(id uint32, last bool) {
	c.frames.WriteHeaders(http2.HeadersFrameParam{
		StreamID: id, BlockFragment: c.block.Next(frameBytes), EndHeaders: c.block.Len() == 0, EndStream: last,
	})
	for c.block.Len() > 0 {
		fragment := c.block.Next(frameBytes)
		c.frames.WriteContinuation(id, c.block.Len() == 0, fragment)
	}
}

func (c *connection) date(now time.Time) string {
	if second := now.Unix(); second != c.dateSecond {
		c.dateSecond, c.dateText = second, now.UTC().Format(http.TimeFormat)
	}
	return c.dateText
}

// sendBody sends what the windows and this write allow, and reports whether that was all.
func (c *connection) sendBody(r *Request) (finished bool) {
	if r.reset {
		return true
	}
	for len(r.unsent) > 0 {
		n := min(int64(len(r.unsent)), frameBytes, c.window, c.firstWindow+r.credit)
		if n <= 0 || c.full() {
			return false
		}
		c.frames.WriteData(r.id, n == int64(len(r.unsent)) && r.sent == nil, r.unsent[:n])
		r.unsent, r.credit, c.window = r.unsent[n:], r.credit-n, c.window-n
	}
	if r.sent != nil {
		r.stage, r.held, c.freed = serving, r.held-r.part, c.freed+r.part
		r.endPart()
		return true
	}
	if r.more {
		c.frames.WriteRSTStream(r.id, http2.ErrCodeNo) // The rest of its body is not needed.
	}
	c.forget(r)
	return true
}
