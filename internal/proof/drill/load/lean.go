package load

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// leanRequests is a little under what a replica allows at once. Their bodies fit its windows many times over, so those are not tracked.
	leanRequests = 1000
	leanWindow   = 1 << 30
	// Exchanges are given up this often, since a timer for each would cost as much as sending it.
	patrolEvery = 20 * time.Millisecond
)

// leanConnection sends the same requests as net/http at a fraction of the cost, so that a few machines can saturate a cluster.
// It has no goroutine or timer for each request. Its writer sends all that are ready together, and its reader ends them.
type leanConnection struct {
	conn    net.Conn
	address string
	wake    chan struct{}
	life    context.Context // ends with the connection
	fail    context.CancelCauseFunc

	mu         sync.Mutex
	streams    map[uint32]*leanStream
	queue      []*leanStream // that wait for room
	next       uint32
	out, block bytes.Buffer
	frames     *http2.Framer  // writes to out
	headers    *hpack.Encoder // writes to block
}

type leanStream struct {
	*exchange
	got response
	err error
}

func dialLean(ctx context.Context, address string, config *tls.Config) (connection, error) {
	config = config.Clone()
	config.NextProtos = []string{"h2"}
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &leanConnection{conn: conn, address: address, wake: make(chan struct{}, 1), streams: map[uint32]*leanStream{}, next: 1}
	c.life, c.fail = context.WithCancelCause(context.Background())
	c.frames, c.headers = http2.NewFramer(&c.out, nil), hpack.NewEncoder(&c.block)
	c.send(func() {
		c.out.WriteString(http2.ClientPreface)
		c.frames.WriteSettings()
		c.frames.WriteWindowUpdate(0, leanWindow)
	})
	go func() { c.fail(c.read()) }()
	go func() { c.fail(c.write()) }()
	go c.patrol()
	return c, nil
}

// A Poster is a lean connection to another server than a replica.
type Poster struct{ *leanConnection }

// DialPoster opens one.
func DialPoster(ctx context.Context, address string, config *tls.Config) (Poster, error) {
	c, err := dialLean(ctx, address, config)
	if err != nil {
		return Poster{}, err
	}
	return Poster{c.(*leanConnection)}, nil
}

// Post never blocks. It calls done on the connection's reader, unless no response comes in time. With no body, it gets.
func (p Poster) Post(path string, header []hpack.HeaderField, body []byte, within time.Duration, done func(status int, header []hpack.HeaderField, body []byte)) {
	p.start(&exchange{ctx: context.Background(), deadline: time.Now().Add(within), path: path, fields: header, body: body, done: func(got response, err error) {
		if err == nil {
			done(got.status, got.fields, got.body)
		}
	}})
}

// Ended is closed when the connection has.
func (p Poster) Ended() <-chan struct{} { return p.life.Done() }

func (c *leanConnection) Err() error { return context.Cause(c.life) }

func (c *leanConnection) Close() error {
	c.fail(net.ErrClosed)
	return nil
}

// send has the writer send the frames that a function makes, and the requests that there is then room for.
func (c *leanConnection) send(frames func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	frames()
	room := min(len(c.queue), leanRequests-len(c.streams))
	for _, s := range c.queue[:room] {
		c.writeRequest(s)
	}
	if clear(c.queue[:room]); room < len(c.queue) {
		c.queue = c.queue[room:]
	} else {
		c.queue = c.queue[:0]
	}
	if c.out.Len() > 0 {
		select {
		case c.wake <- struct{}{}:
		default:
		}
	}
}

func (c *leanConnection) start(x *exchange) {
	c.send(func() {
		if c.life.Err() == nil {
			c.queue = append(c.queue, &leanStream{exchange: x})
		} else {
			go x.done(response{}, c.Err())
		}
	})
}

func (c *leanConnection) writeRequest(s *leanStream) {
	id, method := c.next, http.MethodPost
	if c.streams[id], c.next = s, id+2; s.body == nil {
		method = http.MethodGet
	}
	c.block.Reset()
	for _, field := range [...]hpack.HeaderField{
		{Name: ":method", Value: method}, {Name: ":scheme", Value: "https"}, {Name: ":authority", Value: c.address}, {Name: ":path", Value: s.path, Sensitive: s.fields != nil},
		{Name: "content-type", Value: "application/json"}, {Name: "idempotency-key", Value: s.key, Sensitive: true},
	} {
		if field.Value != "" {
			c.headers.WriteField(field)
		}
	}
	for _, field := range s.fields {
		c.headers.WriteField(field)
	}
	c.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: c.block.Bytes(), EndHeaders: true})
	c.frames.WriteData(id, true, s.body)
}

// patrol gives up the exchanges whose time is over, and all of them when the connection ends.
func (c *leanConnection) patrol() {
	defer c.conn.Close()
	tick := time.Tick(patrolEvery)
	for broken := error(nil); broken == nil; {
		select {
		case <-tick:
		case <-c.life.Done():
		}
		var over []*leanStream
		now := time.Now()
		isOver := func(s *leanStream) bool {
			err := cmp.Or(broken, s.ctx.Err())
			if err == nil && now.After(s.deadline) {
				err = os.ErrDeadlineExceeded
			}
			if err != nil {
				s.err, over = err, append(over, s)
			}
			return err != nil
		}
		c.send(func() {
			broken = c.Err()
			c.queue = slices.DeleteFunc(c.queue, isOver)
			for id, s := range c.streams {
				if isOver(s) {
					delete(c.streams, id)
					c.frames.WriteRSTStream(id, http2.ErrCodeCancel)
				}
			}
		})
		for _, s := range over {
			s.done(response{}, s.err)
		}
	}
}

func (c *leanConnection) write() error {
	var out []byte
	for {
		select {
		case <-c.wake:
		case <-c.life.Done():
			return nil
		}
		c.mu.Lock()
		out, c.out = c.out.Bytes(), *bytes.NewBuffer(out[:0])
		c.mu.Unlock()
		if _, err := c.conn.Write(out); err != nil {
			return err
		}
	}
}

func (c *leanConnection) read() error {
	frames := http2.NewFramer(nil, bufio.NewReader(c.conn))
	frames.SetReuseFrames()
	frames.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	for received := uint32(0); ; {
		frame, err := frames.ReadFrame()
		if err != nil {
			return err
		}
		switch f := frame.(type) {
		case *http2.SettingsFrame:
			if !f.IsAck() {
				c.send(func() { c.frames.WriteSettingsAck() })
			}
		case *http2.GoAwayFrame:
			return errors.New("the replica is closing the connection")
		case *http2.DataFrame:
			if received += f.Length; received > leanWindow/2 {
				c.send(func() { c.frames.WriteWindowUpdate(0, received) })
				received = 0
			}
		}
		var ended *leanStream
		if c.send(func() { ended = c.hear(frame) }); ended != nil {
			ended.done(ended.got, ended.err)
		}
	}
}

// hear adds a frame to its stream's response, if anyone still waits for that. It returns the stream that this ends, if any.
func (c *leanConnection) hear(frame http2.Frame) *leanStream {
	id, ended := frame.Header().StreamID, false
	s := c.streams[id]
	if s == nil {
		return nil
	}
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		s.got.status, s.err = strconv.Atoi(f.PseudoValue("status"))
		s.got.fields = f.RegularFields()
		for _, field := range s.got.fields {
			if field.Name == "retry-after" {
				s.got.retryAfter = field.Value
			}
		}
		ended = f.StreamEnded()
	case *http2.DataFrame:
		s.got.body, ended = append(s.got.body, f.Data()...), f.StreamEnded()
	case *http2.RSTStreamFrame:
		s.err, ended = fmt.Errorf("the replica reset the request: %v", f.ErrCode), true
	}
	if !ended {
		return nil
	}
	delete(c.streams, id)
	return s
}
