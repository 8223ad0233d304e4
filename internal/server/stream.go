package server

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/traffic"
)

const (
	maxStreamsPerConnection = 8
	// A stream is read no further while this much of it is unanswered.
	windowCommands = 16384
	windowBytes    = 4 << 20
	// A reply is dropped if its stream holds this much unread, or holds more than
	// a little while all streams together hold too much.
	unreadPerStream = 8 << 20
	unreadLittle    = 256 << 10
	unreadInAll     = 256 << 20
	// A client that takes nothing for this long loses its connection.
	readWithin = 20 * time.Second

	answersBytes   = 256 << 10 // a message closes once it holds this much
	answerOverhead = 64
	fullPulseEvery = 100 * time.Millisecond
)

var unread = &api.Refusal{
	Code: api.CodeOverloaded, Retryable: true, Unknown: true,
	Message: "the reply was dropped, since too many others are unread: read them, then send this again under the same id",
}

// stream is one client's pipeline. Its reader submits commands, the replica's
// loop puts their results in the outbox, and its writer sends whatever has
// gathered there: many at once under load, and none waits for a timer.
type stream struct {
	*Server
	send      func(*api.Answers) error
	ctx       context.Context
	conn      *conn
	forbidden *api.Refusal
	wake      chan struct{} // tells the writer to look again
	room      chan struct{} // tells the reader to look again

	mu          sync.Mutex
	outbox      []result
	open        int // commands taken, and not yet answered on the wire
	openBytes   int
	unreadBytes int
	wantPulse   bool
	ending      bool  // no more commands will be taken
	cause       error // why, unless the client has simply finished

	// The writer's own.
	described map[uint32]bool
	answers   []api.Answer
	message   api.Answers
	ended     []traffic.Call
}

// ticket is what a stream remembers of a command.
type ticket struct {
	tag        uint64
	size       int
	arrived    time.Duration // since the server began
	jsonMethod string        // set if the reply is wanted as JSON
}

type result struct {
	ticket
	receipt machine.Receipt
	refusal *api.Refusal
}

func (s *service) Stream(rpc api.Rulebook_StreamServer) error {
	conn := connOf(rpc.Context())
	defer conn.streams.Add(-1)
	if conn.streams.Add(1) > maxStreamsPerConnection {
		refusal := refuse(api.CodeOverloaded, "a connection carries at most %d streams, and one is enough", maxStreamsPerConnection)
		return refusal.Status(codes.ResourceExhausted)
	}
	st := &stream{
		Server: s.Server, send: rpc.Send, ctx: rpc.Context(), conn: conn, forbidden: mayCall(conn.member),
		wake: make(chan struct{}, 1), room: make(chan struct{}, 1), described: map[uint32]bool{},
	}
	defer context.AfterFunc(s.stopping, func() { st.end(grpcError(stopping)) })()
	defer st.discard()
	if conn.bypass != nil && conn.bypassed.CompareAndSwap(nil, st) {
		st.send = func(answers *api.Answers) error { return conn.bypass.Send(answers) }
		if err := rpc.SendHeader(nil); err != nil {
			return err
		}
	} else {
		go st.read(rpc)
	}
	return st.write()
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// end takes no more commands. The stream closes once those taken are answered.
func (st *stream) end(cause error) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if !st.ending {
		st.ending, st.cause = true, cause
	}
	signal(st.wake)
}

func (st *stream) read(rpc api.Rulebook_StreamServer) {
	message := new(api.Commands)
	err := rpc.RecvMsg(message)
	for err == nil && st.take(message) {
		err = rpc.RecvMsg(message)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	st.end(err)
}

// take submits a message's commands, and reports whether the stream goes on.
func (st *stream) take(message *api.Commands) bool {
	if len(message.Commands) > api.MaxMessageCommands {
		st.end(grpcError(refuse(api.CodeTooLarge, "a message carries at most %d commands", api.MaxMessageCommands)))
		return false
	}
	if message.WantPulse {
		st.pulse()
	}
	catalog, now := st.backend.Catalog(), time.Since(st.began)
	for _, c := range message.Commands {
		t := ticket{tag: c.Tag, size: len(c.Method) + len(c.Arguments) + len(c.Json), arrived: now}
		if !st.reserve(t.size) {
			return false
		}
		st.submit(c, t, catalog)
	}
	return true
}

func (st *stream) pulse() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.wantPulse = true
	signal(st.wake)
}

// reserve waits for room in the window, and reports whether the stream goes on.
func (st *stream) reserve(size int) bool {
	for {
		st.mu.Lock()
		ending, fits := st.ending, st.open < windowCommands && st.openBytes < windowBytes
		if fits && !ending {
			st.open++
			st.openBytes += size
		}
		st.mu.Unlock()
		if fits || ending {
			return !ending
		}
		select {
		case <-st.room:
		case <-time.After(fullPulseEvery):
			st.pulse() // The client's requests for one are stuck behind its commands.
		}
	}
}

func (st *stream) submit(c *api.Command, t ticket, catalog *machine.Catalog) {
	if st.forbidden != nil {
		st.forward(t, nil, st.forbidden)
		return
	}
	if c.Json != "" {
		t.jsonMethod = c.Method
	}
	command, refusal, doubtful := st.encode(c, catalog)
	if doubtful {
		go st.submitAfterPing(c, t)
		return
	}
	st.forward(t, command, refusal)
}

func (st *stream) submitAfterPing(c *api.Command, t ticket) {
	command, refusal := st.encodeAfterPing(st.ctx, c)
	st.forward(t, command, refusal)
}

// forward passes on a command to the replica, or its refusal to the client.
func (st *stream) forward(t ticket, command []byte, refusal *api.Refusal) {
	if refusal != nil {
		st.deliver(result{ticket: t, refusal: refusal})
		return
	}
	st.backend.Submit(command, func(receipt machine.Receipt, err error) {
		st.deliver(result{ticket: t, receipt: receipt, refusal: refusalOf(&receipt, err)})
	})
}

// deliver runs on the replica's loop. The lock is never held across a wait.
func (st *stream) deliver(r result) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.wake == nil {
		return
	}
	if st.unreadBytes > unreadPerStream || st.unreadBytes > unreadLittle && st.Server.unread.Load() > unreadInAll {
		r = result{ticket: r.ticket, refusal: unread}
	}
	st.holdUnread(len(r.receipt.Reply))
	if st.outbox = append(st.outbox, r); len(st.outbox) == 1 {
		signal(st.wake)
	}
}

func (st *stream) holdUnread(bytes int) {
	st.unreadBytes += bytes
	st.Server.unread.Add(int64(bytes))
}

// discard lets go of everything once the writer has gone.
func (st *stream) discard() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.holdUnread(-st.unreadBytes)
	st.outbox, st.wake, st.ending = nil, nil, true
}

func (st *stream) write() error {
	unresponsive := time.AfterFunc(readWithin, func() {
		st.log.Warn("closing a connection that reads no answers", "from", st.conn.RemoteAddr(), "member", st.conn.member.Name)
		st.conn.raw.Close()
	})
	defer unresponsive.Stop()
	var results []result
	for {
		unresponsive.Stop()
		select {
		case <-st.wake:
		case <-st.ctx.Done():
			return st.ctx.Err()
		}
		st.mu.Lock()
		results, st.outbox = st.outbox, results[:0]
		pulse, last, cause := st.wantPulse, st.ending && st.open == len(results), st.cause
		st.wantPulse = false
		st.mu.Unlock()

		for rest := results; len(rest) > 0 || pulse; pulse = false {
			n := st.compose(rest, pulse)
			unresponsive.Reset(readWithin)
			if err := st.send(&st.message); err != nil {
				return err
			}
			st.release(rest[:n])
			rest = rest[n:]
		}
		if last {
			return cause
		}
	}
}

// compose puts some of the results into the next message, and says how many.
func (st *stream) compose(results []result, pulse bool) int {
	n := 0
	for size := 0; n < len(results) && size < answersBytes; n++ {
		r := &results[n]
		size += answerOverhead + len(r.receipt.Reply) + len(r.receipt.Reason) + len(r.refusal.GetMessage())
	}
	if n > len(st.answers) {
		st.answers = make([]api.Answer, 2*n)
	}
	st.message = api.Answers{Answers: st.message.Answers[:0]}
	st.ended = st.ended[:0]
	ordered, now := false, time.Since(st.began)
	for i := range n {
		a, r := &st.answers[i], &results[i]
		refusal := r.refusal
		if refusal == nil {
			refusal = st.answer(a, r)
		}
		if refusal != nil {
			*a = api.Answer{Refusal: refusal}
		}
		a.Tag, ordered = r.tag, ordered || r.receipt.Index != 0
		st.message.Answers = append(st.message.Answers, a)
		st.ended = append(st.ended, ending(a, refusal, now-r.arrived))
	}
	clock := st.backend.Now()
	st.traffic.Count(clock, st.ended...)
	// Refusals count, or a client whose deadlines are all past would never learn the time.
	if ordered {
		st.message.Time = clock.UnixNano()
	}
	if pulse {
		st.message.Pulse = &api.Pulse{Index: st.backend.Index()}
	}
	return n
}

// answer fills in a, and makes sure that the client will be able to read its reply.
func (st *stream) answer(a *api.Answer, r *result) *api.Refusal {
	fillAnswer(a, &r.receipt)
	if r.jsonMethod != "" {
		return st.replyAsJSON(st.ctx, a, r.jsonMethod)
	}
	if st.described[a.Version] {
		return nil
	}
	version, refusal := st.version(st.ctx, a.Version)
	if refusal != nil {
		return undescribed(a, refusal)
	}
	if st.message.Descriptions == nil {
		st.message.Descriptions = map[uint32][]byte{}
	}
	st.message.Descriptions[a.Version], st.described[a.Version] = version.Description.Bytes(), true
	return nil
}

// release gives back the room of results that have been sent.
func (st *stream) release(results []result) {
	size, replies := 0, 0
	for i := range results {
		size += results[i].size
		replies += len(results[i].receipt.Reply)
	}
	clear(results)
	clear(st.answers[:len(results)])
	st.mu.Lock()
	defer st.mu.Unlock()
	st.open -= len(results)
	st.openBytes -= size
	st.holdUnread(-replies)
	signal(st.room)
}
