package server

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/server/fair"
)

// This file is the one way in. Every call passes through enter, whatever its protocol.

// A ticket takes no more calls once it has so many, or so many bytes. It keeps that room for its next use.
const ticketCalls, ticketBytes = 64, 8 << 10

var (
	tooMany = &api.Refusal{
		Code: api.CodeOverloaded, Retryable: true,
		Message: "the cluster is overloaded, and this caller has its share of calls waiting; try again shortly",
	}
	tooLate = &api.Refusal{
		Code: api.CodeOverloaded, Retryable: true,
		Message: "the cluster is overloaded, and could not answer the call before its deadline. It did not run now: try again shortly, with a later one",
	}
)

// An entrance is where some calls come from, and where their answers go.
type entrance struct {
	*Server
	ctx  context.Context
	conn *conn
	line *fair.Line
}

// A holder is a stream, or a single call.
type holder interface {
	// send passes on a ticket whose calls are encoded.
	send(*ticket)
	// deliver takes it back, with its receipts or its refusal. It may run on the replica's loop, and must not wait.
	deliver(*ticket)
}

// A ticket holds the places and bytes of some calls that arrived together, until its holder gives it up.
type ticket struct {
	holder   holder
	line     *fair.Line
	arrived  time.Duration // since the server began
	calls    []stub
	size     int // of the calls, as they came
	weight   int // in the line
	commands []byte

	receipts []machine.Receipt
	refusal  *api.Refusal // of them all
	// instead is set if the ticket's one call must not run, but may be a resend. It is ordered with a deadline
	// that has passed, so that it can only fetch a receipt. This is its refusal if there is none.
	instead *api.Refusal
	done    func([]machine.Receipt, error)
}

// A stub is what it takes to answer a call.
type stub struct {
	tag    uint64
	method string
	json   bool // the reply is wanted as JSON
	quoted bool // and with its 64-bit integers as strings
}

var spareTickets = sync.Pool{New: func() any {
	t := new(ticket)
	t.done = t.end
	return t
}}

func sizeOf(c *api.Command) int {
	return len(c.Id) + len(c.Method) + len(c.Arguments) + len(c.Json) + len(c.Caller) + len(c.ProtoReflect().GetUnknown())
}

// newEntrance takes what the budget is charged for each of its open calls.
func (s *Server) newEntrance(ctx context.Context, c *conn, line *fair.Line, callBytes int64) entrance {
	line.Least = int(max(callBytes*fair.Room/s.budget.Limit(), 1))
	return entrance{Server: s, ctx: ctx, conn: c, line: line}
}

func (e *entrance) newTicket(h holder, arrived time.Duration) *ticket {
	t := spareTickets.Get().(*ticket)
	t.holder, t.line, t.arrived = h, e.line, arrived
	return t
}

// hasRoom reports whether the line has a place and the bytes for a call of some size.
func (e *entrance) hasRoom(size int) bool {
	return e.line.Places() > 0 && max(size, e.line.Least) <= e.line.Bytes()
}

// enter takes the first of some calls, as far as there are places, and says how many. The holder gets each back on some ticket.
// Those that are sound share one, and so keep their order. It keeps nothing of the calls.
func (e *entrance) enter(h holder, arrived time.Duration, calls ...*api.Command) (taken int) {
	places := min(e.line.Places(), len(calls), ticketCalls, e.advice.Together())
	if places <= 0 {
		return 0
	}
	sound, room, catalog := e.newTicket(h, arrived), e.line.Bytes(), e.backend.Catalog()
	now, soonest := e.forecast()
	for ; taken < places && sound.size < ticketBytes; taken++ {
		c, refusal, doubtful := calls[taken], tooMany, false
		if now < c.Deadline && c.Deadline < soonest { // One that has passed may still fetch a receipt, and runs nothing.
			refusal = tooLate
		} else if sound.weight+max(sizeOf(c), e.line.Least) <= room {
			refusal, doubtful = e.encode(sound, c, catalog, false)
		}
		switch {
		case doubtful:
			e.enterAfterPing(e.newTicket(h, arrived), c)
		case refusal != nil:
			e.turnAway(h, arrived, c, refusal)
		default:
			sound.add(c, e.line.Least)
		}
	}
	if sound.take(); len(sound.calls) > 0 {
		h.send(sound)
	} else {
		sound.giveUp()
	}
	return taken
}

// turnAway refuses a call. Its place bounds the refusals that wait to be written, and its one byte takes nothing from others.
func (e *entrance) turnAway(h holder, arrived time.Duration, c *api.Command, refusal *api.Refusal) {
	if refusal.Code == api.CodeOverloaded {
		e.conn.toll.add(overloadToll)
	} else {
		e.conn.toll.add(unrunToll)
	}
	t := e.newTicket(h, arrived)
	t.add(c, 1)
	t.take()
	t.refuse(refusal)
}

// forecast returns the cluster's time, and the earliest deadline that a new call is likely to meet. Without a backlog, both are 0.
func (e *entrance) forecast() (now, soonest int64) {
	backlog := e.advice.Backlog()
	if backlog == 0 {
		return 0, 0
	}
	now = e.backend.Now().UnixNano()
	return now, now + int64(backlog+backlog/4)
}

// enterAfterPing encodes a call again, once the catalog is known to be current.
func (e *entrance) enterAfterPing(t *ticket, c *api.Command) {
	kept := proto.CloneOf(c)
	t.add(kept, e.line.Least)
	t.take()
	e.conn.toll.add(handlerToll)
	e.conn.account.Hold(pingBytes)
	go func() {
		defer e.conn.account.Hold(-pingBytes)
		_, catalog, refusal := e.ping(e.ctx)
		if refusal == nil {
			refusal, _ = e.encode(t, kept, catalog, true)
		}
		if refusal != nil {
			t.refuse(refusal)
		} else {
			t.holder.send(t)
		}
	}()
}

func (t *ticket) add(c *api.Command, least int) {
	size := sizeOf(c)
	t.calls = append(t.calls, stub{tag: c.Tag, method: c.Method, json: c.Json != "", quoted: c.IntegersAsStrings})
	t.size, t.weight = t.size+size, t.weight+max(size, least)
}

// addEncoded does what wire.AppendSized would, without a second buffer.
func (t *ticket) addEncoded(header *command.Command, call command.Call) {
	start := len(t.commands)
	t.commands = header.AppendCall(t.commands, call)
	var room [binary.MaxVarintLen64]byte
	t.commands = slices.Insert(t.commands, start, binary.AppendUvarint(room[:0], uint64(len(t.commands)-start))...)
}

func (t *ticket) take() { t.line.Take(len(t.calls), t.weight) }

func (t *ticket) bundle() order.Bundle {
	return order.Bundle{Commands: t.commands, Count: len(t.calls), Done: t.done}
}

// end runs on the replica's loop.
func (t *ticket) end(receipts []machine.Receipt, err error) {
	if err != nil {
		t.refuse(refusalOf(nil, err))
		return
	}
	t.receipts = append(t.receipts, receipts...)
	t.holder.deliver(t)
}

func (t *ticket) refuse(refusal *api.Refusal) {
	t.refusal = refusal
	t.holder.deliver(t)
}

// outcome returns a call's receipt, if it was ordered, and its refusal, if it has no answer.
func (t *ticket) outcome(call int) (*machine.Receipt, *api.Refusal) {
	if t.refusal != nil {
		return nil, t.refusal
	}
	receipt := &t.receipts[call]
	if receipt.Index == 0 {
		return nil, refusalOf(nil, order.Dropped)
	}
	if t.instead != nil && receipt.Outcome == machine.Expired {
		return receipt, t.instead
	}
	return receipt, refusalOf(receipt, nil)
}

// giveUp frees the ticket's places and bytes, and the ticket itself.
func (t *ticket) giveUp() {
	t.line.Take(-len(t.calls), -t.weight)
	if cap(t.commands) > 2*ticketBytes {
		return
	}
	clear(t.calls)
	clear(t.receipts)
	*t = ticket{calls: t.calls[:0], commands: t.commands[:0], receipts: t.receipts[:0], done: t.done}
	spareTickets.Put(t)
}
