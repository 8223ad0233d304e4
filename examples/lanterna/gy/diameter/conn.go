package diameter

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"

	"example.com/rulebook/internal/socket"
)

const (
	// DefaultWatchdog is the silence after which a peer is probed, as RFC 3539 recommends.
	DefaultWatchdog = 30 * time.Second
	// parting is how long a connection lasts once either end has asked to disconnect.
	parting = 2 * time.Second
	// A peer's requests are not read while this many bytes of answers wait for it to read them.
	maxUnsent = 1 << 20
)

var errDisconnected = errors.New("the peers agreed to disconnect")

// A Conn is a connection to a peer. One goroutine reads it, and another writes all that has been
// queued since its last write, so a busy connection takes few system calls.
type Conn struct {
	// Peer is the other end's Origin-Host.
	Peer string

	local    Node
	socket   net.Conn
	reader   Reader
	watchdog time.Duration
	began    time.Time
	heard    atomic.Int64 // when the last message came, as a time.Duration since began

	ctx context.Context // ends with the connection, and says why
	end context.CancelCauseFunc

	mu            sync.Mutex
	queue         []byte
	unsent        int           // the bytes of the answers in queue
	queued, taken chan struct{} // each holds one signal
}

func newConn(conn net.Conn, local Node, watchdog time.Duration) *Conn {
	c := &Conn{
		local: local, socket: conn, reader: NewReader(socket.Wrap(conn)), watchdog: watchdog, began: time.Now(),
		queued: make(chan struct{}, 1), taken: make(chan struct{}, 1),
	}
	c.ctx, c.end = context.WithCancelCause(context.Background())
	context.AfterFunc(c.ctx, func() { conn.Close() })
	return c
}

// Send queues a message, and never blocks. If the connection ends first, the message is lost.
func (c *Conn) Send(m *Message) {
	if c.ctx.Err() != nil {
		return
	}
	c.mu.Lock()
	c.queue = m.Append(c.queue)
	if !isRequest(m) {
		c.unsent += m.Len()
	}
	c.mu.Unlock()
	signal(c.queued)
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Began returns when the connection was made.
func (c *Conn) Began() time.Time { return c.began }

// Close ends the connection at once.
func (c *Conn) Close() { c.end(net.ErrClosed) }

// Disconnect tells the peer that this node is going away for a while. The connection ends when the peer agrees, or soon anyway.
func (c *Conn) Disconnect() {
	const rebooting = 0
	request := c.local.Request(diam.DisconnectPeer, 0, "")
	request.Add(disconnectCause.Number(rebooting))
	c.Send(request)
	c.part()
}

func (c *Conn) part() { time.AfterFunc(parting, func() { c.end(errDisconnected) }) }

// Run serves the connection until it ends, and returns why. It calls handle with each message of
// credit control, one at a time, so handle must not wait.
func (c *Conn) Run(handle func(*Message)) error {
	c.heard.Store(int64(time.Since(c.began)))
	go c.guard(c.write)
	go c.guard(c.watch)
	c.guard(func() error { return c.read(handle) })
	return context.Cause(c.ctx)
}

// guard ends the connection when one of its loops does.
func (c *Conn) guard(loop func() error) {
	var err error
	defer func() { c.end(err) }()
	defer survive(&err)
	err = loop()
}

// survive, when deferred, turns a panic into an error, so that one peer's bytes cannot harm the others.
func survive(err *error) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("panic: %v\n%s", p, debug.Stack())
	}
}

func (c *Conn) read(handle func(*Message)) error {
	for {
		m, err := c.reader.Read()
		if err != nil {
			return err
		}
		c.heard.Store(int64(time.Since(c.began)))
		switch command := m.Header.CommandCode; {
		case command == diam.CreditControl && m.Header.ApplicationID == Application:
			handle(m)
		case isRequest(m):
			c.Send(c.answerBase(m))
		case command == diam.DisconnectPeer:
			return errDisconnected
		}
		c.awaitRoom()
	}
}

// answerBase answers any request but one for credit.
func (c *Conn) answerBase(request *Message) *Message {
	switch application, command := request.Header.ApplicationID, request.Header.CommandCode; {
	case application != 0 && application != Application:
		return c.local.Answer(request, diam.ApplicationUnsupported)
	case request.DecodeErr != nil:
		return c.local.Answer(request, diam.InvalidAVPLenght)
	case command == diam.CapabilitiesExchange:
		return c.withCapabilities(c.local.Answer(request, diam.Success))
	case command == diam.DisconnectPeer:
		c.part()
		return c.local.Answer(request, diam.Success)
	case command == diam.DeviceWatchdog:
		return c.local.Answer(request, diam.Success)
	}
	return c.local.Answer(request, diam.CommandUnsupported)
}

// awaitRoom holds back a peer that does not read its answers, until the watchdog ends its connection.
func (c *Conn) awaitRoom() {
	for c.ctx.Err() == nil {
		c.mu.Lock()
		unsent := c.unsent
		c.mu.Unlock()
		if unsent < maxUnsent {
			return
		}
		select {
		case <-c.taken:
		case <-c.ctx.Done():
		}
	}
}

func (c *Conn) write() error {
	var batch []byte
	out := socket.Wrap(c.socket)
	for {
		select {
		case <-c.queued:
		case <-c.ctx.Done():
			return nil
		}
		c.mu.Lock()
		batch, c.queue, c.unsent = c.queue, batch[:0], 0
		c.mu.Unlock()
		signal(c.taken)
		if _, err := out.Write(batch); err != nil {
			return err
		}
	}
}

// watch probes a peer that has been silent for one period, and gives it up after a second.
func (c *Conn) watch() error {
	for {
		heard := c.heard.Load()
		if c.silentUntil(c.began.Add(time.Duration(heard)+c.watchdog), heard) {
			c.Send(c.local.Request(diam.DeviceWatchdog, 0, ""))
			if c.silentUntil(time.Now().Add(c.watchdog), heard) {
				return fmt.Errorf("the peer did not answer a watchdog request within %v", c.watchdog)
			}
		}
		if c.ctx.Err() != nil {
			return nil
		}
	}
}

// silentUntil waits for a time, and reports whether the last message is still the one heard before.
func (c *Conn) silentUntil(t time.Time, heard int64) bool {
	select {
	case <-time.After(time.Until(t)):
		return c.heard.Load() == heard
	case <-c.ctx.Done():
		return false
	}
}
