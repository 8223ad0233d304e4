package load

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// connection is one HTTP/2 connection. Any number of goroutines may use it.
type connection interface {
	// exchange posts a body, with an Idempotency-Key unless that is empty. With no body, it gets.
	exchange(ctx context.Context, path, key string, body []byte) (response, error)
	Err() error // why it can no longer be used
	Close() error
}

type response struct {
	status     int
	retryAfter string
	body       []byte
}

// A dialer opens a connection.
type dialer func(ctx context.Context, address string, config *tls.Config) (connection, error)

// standardConnection is net/http's.
type standardConnection struct {
	*http.ClientConn
	address string
}

func dialStandard(ctx context.Context, address string, config *tls.Config) (connection, error) {
	transport := &http.Transport{TLSClientConfig: config.Clone(), Protocols: new(http.Protocols), DisableCompression: true, IdleConnTimeout: idleWithin}
	transport.Protocols.SetHTTP2(true)
	conn, err := transport.NewClientConn(ctx, "https", address)
	return standardConnection{conn, address}, err
}

func (c standardConnection) exchange(ctx context.Context, path, key string, body []byte) (response, error) {
	request := http.Request{Method: http.MethodGet, URL: &url.URL{Scheme: "https", Host: c.address, Path: path}, Header: http.Header{}}
	if body != nil {
		request.Method, request.Body, request.ContentLength = http.MethodPost, io.NopCloser(bytes.NewReader(body)), int64(len(body))
		request.Header.Set("Content-Type", "application/json")
	}
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	got, err := c.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return response{}, err
	}
	defer got.Body.Close()
	text, err := io.ReadAll(got.Body)
	return response{got.StatusCode, got.Header.Get("Retry-After"), text}, err
}

const (
	// leanRequests is a little under what a replica allows at once. Their bodies fit its windows many times over, so those are not tracked.
	leanRequests = 1000
	leanWindow   = 1 << 30
)

// leanConnection sends the same requests at a fraction of the cost, so that a few machines can saturate a cluster.
// It has no goroutine for each request, and writes all that are ready together.
type leanConnection struct {
	conn    net.Conn
	address string
	turns   chan struct{}
	wake    chan struct{}
	life    context.Context // ends with the connection
	fail    context.CancelCauseFunc

	mu         sync.Mutex
	streams    map[uint32]*leanStream
	next       uint32
	out, block bytes.Buffer
	frames     *http2.Framer  // writes to out
	headers    *hpack.Encoder // writes to block
}

type leanStream struct {
	response
	err   error
	ended chan struct{}
}

func dialLean(ctx context.Context, address string, config *tls.Config) (connection, error) {
	config = config.Clone()
	config.NextProtos = []string{"h2"}
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &leanConnection{
		conn: conn, address: address, turns: make(chan struct{}, leanRequests), wake: make(chan struct{}, 1), streams: map[uint32]*leanStream{}, next: 1,
	}
	c.life, c.fail = context.WithCancelCause(context.Background())
	context.AfterFunc(c.life, func() { conn.Close() })
	c.frames, c.headers = http2.NewFramer(&c.out, nil), hpack.NewEncoder(&c.block)
	c.send(func() {
		c.out.WriteString(http2.ClientPreface)
		c.frames.WriteSettings()
		c.frames.WriteWindowUpdate(0, leanWindow)
	})
	go func() { c.fail(c.read()) }()
	go func() { c.fail(c.write()) }()
	return c, nil
}

func (c *leanConnection) Err() error { return context.Cause(c.life) }

func (c *leanConnection) Close() error {
	c.fail(net.ErrClosed)
	return nil
}

// send has the writer send the frames that a function makes.
func (c *leanConnection) send(frames func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	frames()
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *leanConnection) exchange(ctx context.Context, path, key string, body []byte) (response, error) {
	select {
	case c.turns <- struct{}{}:
		defer func() { <-c.turns }()
	case <-ctx.Done():
		return response{}, ctx.Err()
	}
	var id uint32
	s := &leanStream{ended: make(chan struct{})}
	c.send(func() {
		id, c.next = c.next, c.next+2
		c.streams[id] = s
		c.writeRequest(id, path, key, body)
	})
	select {
	case <-s.ended:
		return s.response, s.err
	case <-c.life.Done():
		return response{}, c.Err()
	case <-ctx.Done():
		c.send(func() {
			delete(c.streams, id)
			c.frames.WriteRSTStream(id, http2.ErrCodeCancel)
		})
		return response{}, ctx.Err()
	}
}

func (c *leanConnection) writeRequest(id uint32, path, key string, body []byte) {
	method := http.MethodPost
	if body == nil {
		method = http.MethodGet
	}
	c.block.Reset()
	for _, field := range [...]hpack.HeaderField{
		{Name: ":method", Value: method}, {Name: ":scheme", Value: "https"}, {Name: ":authority", Value: c.address}, {Name: ":path", Value: path},
		{Name: "content-type", Value: "application/json"}, {Name: "idempotency-key", Value: key, Sensitive: true},
	} {
		if field.Value != "" {
			c.headers.WriteField(field)
		}
	}
	c.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: c.block.Bytes(), EndHeaders: true})
	c.frames.WriteData(id, true, body)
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
		c.hear(frame)
	}
}

// hear adds a frame to its stream's response, if anyone still waits for that.
func (c *leanConnection) hear(frame http2.Frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	id, ended := frame.Header().StreamID, false
	s := c.streams[id]
	if s == nil {
		return
	}
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		s.status, s.err = strconv.Atoi(f.PseudoValue("status"))
		for _, field := range f.RegularFields() {
			if field.Name == "retry-after" {
				s.retryAfter = field.Value
			}
		}
		ended = f.StreamEnded()
	case *http2.DataFrame:
		s.body, ended = append(s.body, f.Data()...), f.StreamEnded()
	case *http2.RSTStreamFrame:
		s.err, ended = fmt.Errorf("the replica reset the request: %v", f.ErrCode), true
	}
	if ended {
		delete(c.streams, id)
		close(s.ended)
	}
}
