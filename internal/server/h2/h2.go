// Package h2 serves HTTP/2 requests that are small and whole, without a goroutine for each.
//
// net/http passes every HTTP/2 request between goroutines five times, which costs ten times what
// running a command does. Here a connection has two goroutines. The reader gathers each request and
// offers it to a function that waits for no answer. Its response is queued from any goroutine, and the writer
// sends all that are ready in one write. Requests that the function leaves go to an ordinary http.Handler.
// Frames and header compression are golang.org/x/net/http2's, as in gRPC. A handler that flushes
// streams its response, and waits for each part to be sent.
//
// What a hostile client can make a connection hold or do is bounded:
//
//  1. Every request is charged for, with its headers, body and response, until that has been written.
//  2. A request counts against MaxRequests until its response is ready, even if the client has reset it.
//  3. The reader stops while frames that it has caused wait to be written.
//  4. Sending a request, taking a response and idling each have a time limit.
//  5. Responses are made and framed a bounded write at a time, so Reply never waits long for the lock.
package h2

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// What HTTP/2 starts with.
const (
	frameBytes  = 16 << 10
	windowBytes = 1<<16 - 1
	tableBytes  = 4 << 10
	mostWindow  = 1<<31 - 1
)

// requestBytes is the charge for an open request. It allows for a handler's goroutine.
const requestBytes = 8 << 10

// Limits bound one connection.
type Limits struct {
	MaxRequests    int // at once
	MaxHeaderBytes int // a request with more gets 431
	// A longer body is cut off after one more byte, and the request is served as it is once the rest has been read, or much of it.
	MaxBodyBytes int

	RequestWithin  time.Duration // from a request's headers to the end of its body
	ResponseWithin time.Duration // for the client to take a response that is ready
	IdleWithin     time.Duration
}

// Settings returns those that a connection begins with. The windows let every body in at once, since Hold bounds the memory.
func (l Limits) Settings() []http2.Setting {
	return []http2.Setting{
		{ID: http2.SettingMaxConcurrentStreams, Val: uint32(l.MaxRequests)},
		{ID: http2.SettingMaxHeaderListSize, Val: uint32(l.MaxHeaderBytes)},
		{ID: http2.SettingInitialWindowSize, Val: uint32(2 * l.MaxBodyBytes)},
	}
}

// Service is what a connection's requests go to.
type Service struct {
	Limits
	// Announced says that the client has been sent the Settings already.
	Announced bool
	// Take is offered each request on the connection's reader, so all others wait while it does.
	// If it reports true, it must call Reply once.
	Take func(*Request) bool
	// Idle, if set, is called on the reader after each frame that neither opens nor completes a request.
	// It may wait, to slow the client down.
	Idle func()
	// Reset, if it is set, hears of each request that the client resets. It must not wait.
	Reset func()
	// Handler serves the others, each on a goroutine. A response is sent when it returns, or flushes.
	Handler http.Handler
	// Hold is told of memory as it is taken, and with a negative number as it is given back.
	// What is held when Serve returns is not given back.
	Hold func(bytes int)
	Log  *slog.Logger
}

// Field is a header, with its name in lower case.
type Field = hpack.HeaderField

// Message is what a request says.
type Message struct {
	Method, Authority, Path string // the path has its query, and is not unescaped
	Body                    []byte
	Fields                  []Field
}

// Request is a whole request.
type Request struct {
	Message

	// The rest is the state of its stream, under the connection's lock.
	conn      *connection
	id        uint32
	stage     stage
	since     time.Time // of the stage, where that has a time limit
	more      bool      // the client has not ended its side
	late      bool      // its body did not end in time
	dropped   int       // bytes of a body that is too long
	reset     bool      // by either end
	credit    int64     // its window, less the first window, which the client may change at any time
	held      int
	cancel    context.CancelFunc // of its handler
	responder Responder
	unsent    []byte          // of the response's body
	begun     bool            // the response's headers have been sent
	part      int             // the bytes of the body in hand
	sent      chan<- struct{} // that of the part in hand, unless it is the last
}

type stage uint8

const (
	gathering stage = iota
	serving
	sending
)

// Header returns the first value of a header, whose name must be in lower case.
func (r *Message) Header(name string) string {
	value, _ := r.Lookup(name)
	return value
}

// Lookup is Header, but tells an empty header from a missing one.
func (r *Message) Lookup(name string) (value string, sent bool) {
	for _, field := range r.Fields {
		if field.Name == name {
			return field.Value, true
		}
	}
	return "", false
}

// Response is a whole response, or the next part of one.
type Response struct {
	Status int
	Header []hpack.HeaderField // in lower case
	Body   []byte

	sent chan<- struct{} // if more will follow; it is closed once this part is sent or dropped
}

// A Responder makes a response, on the connection's writer. It may append the body to buffer, and must not use the body again.
// It is asked exactly once, even if the connection has ended.
type Responder interface {
	Respond(buffer []byte) Response
}

// Reply queues the making of a response, which holds so many bytes meanwhile. It never waits for the client.
func (r *Request) Reply(responder Responder, bytes int) {
	c := r.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended {
		go responder.Respond(nil)
		return
	}
	r.responder, c.ready = responder, append(c.ready, r)
	r.hold(bytes)
	c.wakeWriter()
}

func (r *Request) hold(bytes int) {
	if bytes != 0 {
		r.held += bytes
		r.conn.Hold(bytes)
	}
}

type connection struct {
	*Service
	conn      net.Conn
	ctx       context.Context // ends with the connection
	wake      chan struct{}
	readEnded chan struct{}
	opened    int // requests. Only the reader uses this

	mu       sync.Mutex
	written  sync.Cond // the writer has taken the frames in out, or has ended
	requests map[uint32]*Request
	latest   uint32 // the highest stream that the client has opened
	usedAt   time.Time
	joining  time.Time // when a block of headers began, until it ends
	leaving  bool      // no new request is taken
	broken   bool      // nor is any finished
	ended    bool      // the writer has gone

	ready, stalled []*Request // for their responders, and for the client's windows
	window         int64      // the connection's
	firstWindow    int64      // of each stream
	received       int        // bytes of bodies, since the client's window was last refilled
	freed          int        // held for requests whose last frames are in out

	out     bytes.Buffer
	frames  *http2.Framer // writes to out
	block   bytes.Buffer
	headers *hpack.Encoder // writes to block

	dateSecond int64
	dateText   string
}

// Serve serves a connection, from the client's preface on, and closes it. Once
// leave is closed, it takes no new request, and returns when the others are answered.
func (s *Service) Serve(ctx context.Context, conn net.Conn, leave <-chan struct{}) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer conn.Close()
	c := &connection{
		Service: s, conn: conn, ctx: ctx, wake: make(chan struct{}, 1), readEnded: make(chan struct{}), requests: map[uint32]*Request{},
		usedAt: time.Now(), window: windowBytes, firstWindow: windowBytes,
	}
	c.written.L, c.frames, c.headers = &c.mu, http2.NewFramer(&c.out, nil), hpack.NewEncoder(&c.block)
	if !s.Announced {
		c.frames.WriteSettings(s.Settings()...)
	}
	c.frames.WriteWindowUpdate(0, uint32(s.MaxBodyBytes))
	c.wakeWriter()
	go c.read()
	c.write(leave)
}

func (c *connection) wakeWriter() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// goAway tells the client to send no more requests, and which of them were taken.
func (c *connection) goAway(code http2.ErrCode) {
	if !c.leaving || code != http2.ErrCodeNo {
		c.frames.WriteGoAway(c.latest, code, nil)
	}
	c.leaving = true
}

// resetStream ends a stream from our side.
func (c *connection) resetStream(id uint32, code http2.ErrCode) {
	c.frames.WriteRSTStream(id, code)
	if r := c.requests[id]; r != nil {
		c.abandon(r)
	}
}

// abandon gives up a request whose stream has been reset. One that is being served stays until it is: see rule 2.
func (c *connection) abandon(r *Request) {
	if r.reset = true; r.cancel != nil {
		r.cancel()
	}
	if r.stage != serving {
		c.forget(r)
	}
}

func (c *connection) forget(r *Request) {
	delete(c.requests, r.id)
	c.freed += r.held
	r.held, r.unsent = 0, nil
	r.endPart()
}

// endPart lets a handler that streams go on.
func (r *Request) endPart() {
	if r.sent != nil {
		close(r.sent)
		r.sent = nil
	}
}
