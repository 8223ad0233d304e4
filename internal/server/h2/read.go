package h2

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// mostUnwritten is how many bytes of frames may wait for the writer while the reader goes on: see rule 3.
const mostUnwritten = 16 << 10

// mostDropped is how much more is read of a body that is too long. Some clients, such as curl 7, see no response that comes while they send.
// RequestWithin ends the reading too.
const mostDropped = 1 << 30

var errProtocol = http2.ConnectionError(http2.ErrCodeProtocol)

// read runs until the connection fails.
func (c *connection) read() {
	in := bufio.NewReader(c.conn)
	defer close(c.readEnded)
	defer io.Copy(io.Discard, in) // see linger
	frames := http2.NewFramer(nil, in)
	frames.SetReuseFrames()
	frames.SetMaxReadFrameSize(frameBytes)
	headers := newHeaderReader(c.MaxHeaderBytes, c.Hold)
	preface := make([]byte, len(http2.ClientPreface))
	_, err := io.ReadFull(in, preface)
	if err == nil && string(preface) != http2.ClientPreface {
		err = errProtocol
	}
	for err == nil {
		var whole *Request
		opened := c.opened
		switch whole, err = c.process(headers.join(frames.ReadFrame())); {
		case whole != nil:
			if !c.Take(whole) {
				c.handle(whole)
			}
		case err == nil && c.opened == opened && c.Idle != nil:
			c.Idle()
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		c.goAway(http2.ErrCode(code))
	} else if errors.Is(err, http2.ErrFrameTooLarge) {
		c.goAway(http2.ErrCodeFrameSize)
	}
	c.broken = true
	c.wakeWriter()
}

// process deals with what the framer has read, and returns the request that it completes, if any. An error ends the connection.
func (c *connection) process(frame http2.Frame, err error) (whole *Request, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch frame.(type) {
	case *http2.HeadersFrame:
		c.joining = time.Now()
	case *http2.ContinuationFrame:
	default:
		c.joining = time.Time{}
	}
	if err == nil {
		whole, err = c.processFrame(frame)
	}
	if failure, ok := err.(http2.StreamError); ok {
		c.latest, err = max(c.latest, failure.StreamID), nil
		c.resetStream(failure.StreamID, failure.Code)
	}
	if c.out.Len() > 0 || c.freed > 0 {
		c.wakeWriter()
	}
	for c.out.Len() > mostUnwritten && !c.broken {
		c.written.Wait()
	}
	if c.broken {
		return nil, io.ErrClosedPipe
	}
	return whole, err
}

func (c *connection) processFrame(frame http2.Frame) (*Request, error) {
	id := frame.Header().StreamID
	r := c.requests[id]
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		if id > c.latest || id%2 == 0 {
			return c.open(f)
		} else if !f.StreamEnded() || len(f.PseudoFields()) > 0 {
			return nil, errProtocol // Only trailers may come on a stream that is not new.
		}
		return c.gather(id, nil, true)
	case *http2.DataFrame:
		if c.received += int(f.Length); c.received >= c.MaxBodyBytes/4 {
			c.frames.WriteWindowUpdate(0, uint32(c.received))
			c.received = 0
		}
		return c.gather(id, f.Data(), f.StreamEnded())
	case *http2.RSTStreamFrame:
		if id > c.latest {
			return nil, errProtocol
		} else if r != nil {
			c.abandon(r)
		}
		if c.Reset != nil {
			c.Reset()
		}
	case *http2.WindowUpdateFrame:
		return nil, c.widen(id, int64(f.Increment))
	case *http2.SettingsFrame:
		if !f.IsAck() {
			if err := f.ForeachSetting(c.set); err != nil {
				return nil, err
			}
			c.frames.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			c.frames.WritePing(true, f.Data)
		}
	case *http2.PriorityFrame:
		if f.StreamDep == id { // Priorities are ignored, but no stream can depend on itself.
			return nil, errProtocol
		}
	case *http2.PushPromiseFrame:
		return nil, errProtocol
	}
	return nil, nil
}

func (c *connection) open(f *http2.MetaHeadersFrame) (*Request, error) {
	if f.StreamID%2 == 0 {
		return nil, errProtocol
	}
	r := &Request{
		Message: Message{Method: f.PseudoValue("method"), Authority: f.PseudoValue("authority"), Path: f.PseudoValue("path"), Fields: f.RegularFields()},
		conn:    c, id: f.StreamID, since: time.Now(), more: true,
	}
	switch {
	case c.leaving || len(c.requests) >= c.MaxRequests:
		return nil, http2.StreamError{StreamID: r.id, Code: http2.ErrCodeRefusedStream}
	case f.Priority.StreamDep == r.id, !f.Truncated && (r.Method == "" || r.Path == "" || f.PseudoValue("scheme") == "" || slices.ContainsFunc(r.Fields, forbidden)):
		return nil, http2.StreamError{StreamID: r.id, Code: http2.ErrCodeProtocol}
	}
	c.requests[r.id], c.latest, c.usedAt = r, r.id, r.since
	bytes := requestBytes
	for _, field := range f.Fields {
		bytes += int(field.Size())
	}
	r.hold(bytes)
	if f.Truncated {
		r.more = !f.StreamEnded()
		c.respond(r, Response{Status: http.StatusRequestHeaderFieldsTooLarge})
		return nil, nil
	}
	c.opened++
	switch {
	case f.StreamEnded():
	case r.Method == http.MethodGet || r.Method == http.MethodHead: // Its body means nothing, and its client may never end it.
		r.stage = serving
		return r, nil
	case strings.EqualFold(r.Header("expect"), "100-continue"):
		c.block.Reset()
		c.headers.WriteField(Field{Name: ":status", Value: "100"})
		c.sendBlock(r.id, false)
	}
	return c.gather(r.id, nil, f.StreamEnded())
}

// forbidden reports whether a header belongs to HTTP/1's connections.
func forbidden(field hpack.HeaderField) bool {
	switch field.Name {
	case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		return true
	}
	return field.Name == "te" && field.Value != "" && !strings.EqualFold(field.Value, "trailers")
}

// gather adds to a request's body, and returns the request once it is whole or too long.
func (c *connection) gather(id uint32, data []byte, last bool) (*Request, error) {
	r := c.requests[id]
	switch {
	case id > c.latest:
		return nil, errProtocol
	case r == nil || !r.more || r.reset:
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeStreamClosed}
	}
	if r.more = !last; r.stage != gathering {
		return nil, nil
	}
	before, kept := cap(r.Body), min(len(data), c.MaxBodyBytes+1-len(r.Body))
	r.Body, r.dropped = append(r.Body, data[:kept]...), r.dropped+len(data)-kept
	r.hold(cap(r.Body) - before)
	if len(r.Body) > c.MaxBodyBytes && r.more && r.dropped < mostDropped {
		if kept > 0 { // It has just become too long.
			c.frames.WriteWindowUpdate(id, mostDropped)
		}
		return nil, nil
	}
	if len(r.Body) <= c.MaxBodyBytes {
		if r.more {
			return nil, nil
		}
		if !r.hasStatedLength() {
			return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
		}
	}
	r.stage = serving
	return r, nil
}

// hasStatedLength reports whether the body is as long as the request says, if it says.
func (r *Message) hasStatedLength() bool {
	stated := r.Header("content-length")
	if stated == "" {
		return true
	}
	length, err := strconv.ParseUint(stated, 10, 63)
	return err == nil && length == uint64(len(r.Body))
}

// widen lets more be sent on a stream, or with id 0 on the connection.
func (c *connection) widen(id uint32, bytes int64) error {
	if len(c.stalled) > 0 {
		c.wakeWriter()
	}
	switch r := c.requests[id]; {
	case id > c.latest:
		return errProtocol
	case id == 0:
		if c.window += bytes; c.window > mostWindow {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	case r != nil:
		if r.credit += bytes; c.firstWindow+r.credit > mostWindow {
			return http2.StreamError{StreamID: id, Code: http2.ErrCodeFlowControl}
		}
	}
	return nil
}

func (c *connection) set(s http2.Setting) error {
	if err := s.Valid(); err != nil {
		return err
	}
	switch s.ID {
	case http2.SettingHeaderTableSize:
		c.headers.SetMaxDynamicTableSize(s.Val)
	case http2.SettingInitialWindowSize:
		c.firstWindow = int64(s.Val)
	}
	return nil
}
