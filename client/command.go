package client

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
)

// ID names a command, so that it runs at most once however often it is sent.
type ID [16]byte

// NewID returns a random id.
func NewID() (id ID) {
	rand.Read(id[:])
	return id
}

// KeyID returns the id that a key of your own stands for, such as an order's number.
// It is the same id that the key has as an Idempotency-Key over HTTP, where a key cannot begin or end with white space.
// Replicas refuse that of an empty key.
func KeyID(key string) ID { return api.KeyID(key) }

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Command asks for one method of the rules to be run. Only Method is required.
type Command struct {
	Method string
	// Args is a struct or a pointer to one, whose fields are bound by their JSON
	// names, or a json.RawMessage. It must not change until the command is done.
	Args any

	// ID is chosen by the client for a write, if it is zero. While the command's receipt is
	// kept, sending the same ID again, with the same credentials, gets the first answer.
	ID ID
	// Deadline is when the command may run at the latest, in the cluster's time: see Client.Now.
	// The default is Config.Timeout from now, but with an ID it is no later than FirstSent allows.
	// The receipt is kept at least until then.
	Deadline time.Time
	// FirstSent goes with an ID. It is when you first sent the command. Repeat it and the Lifetime with every copy.
	// Take it from time.Now, since Client.Now is zero until the client has connected.
	// Whatever its Deadline, the command then runs only within that Lifetime of this time, or within a minute if that is longer.
	// So no copy runs twice, however late you send it. The default is the start of this call, which then has a minute in which to run.
	FirstSent time.Time
	// Lifetime is how long the receipt is kept after the command ran, at least.
	// The default is five minutes if you give an ID, unless you give a Deadline and no FirstSent.
	Lifetime time.Duration
	// Sequence makes this a call of the series that ID names, numbered from 1. It runs only if it
	// is the next, and keeps no receipt: a copy gets the first answer if its replica still remembers
	// that, and is otherwise refused as "out_of_sequence". See Client.Position.
	Sequence uint64
	// History, if set, is the only one in which the command may run: see Answer.History. After an override or a restore it fails as "other_history".
	// Set it if the arguments were worked out from answers that those may undo.
	History string
	// Replica names where the first attempt goes, in place of the current replica.
	Replica string
	// Caller names whose call this is. Only a voter may set it, when it passes on the call of another.
	Caller string
	// Once allows no second attempt.
	// It is off because resending is what hides a replica's failure. Set it if you choose the next replica yourself.
	// Its gain was not measured. See journal/client-failover.md.
	Once bool
	// FailIfFull returns the first "receipts_full", "memory_full" or "disk_full", where the client would otherwise wait for room.
	// That keeps waiting commands from crowding out others. It is off because room usually comes soon. Set it for long lifetimes, whose quota frees slowly.
	// Its gain was not measured. See journal/bugs/gy-full-event-quota-refuses-all-sessions.md.
	FailIfFull bool
	// Tag is handed to Config.OnAttempt.
	Tag any
}

func (c *Command) lifetimeSeconds() uint32 {
	life := c.Lifetime
	if life <= 0 && c.ID != (ID{}) {
		life = api.KeyLife
		if !c.Deadline.IsZero() && c.FirstSent.IsZero() {
			life = time.Second // Only a receipt with a lifetime has protocol.Grace.
		}
	}
	return uint32(min(max(math.Ceil(life.Seconds()), 0), math.MaxUint32))
}

// Outcome says what the rules made of a command.
type Outcome string

// The outcomes. Only OK changes any record.
const (
	OK       Outcome = "ok"
	Declined Outcome = "declined" // the rules said no
	Failed   Outcome = "failed"   // the rules trapped, or met a limit
)

var outcomes = [...]Outcome{
	api.Outcome_OUTCOME_OK:       OK,
	api.Outcome_OUTCOME_DECLINED: Declined,
	api.Outcome_OUTCOME_FAILED:   Failed,
}

// Answer is the result of a command that was ordered, saved and attested.
type Answer struct {
	Index uint64
	// History is the one in which Index counts. It changes only with an operator's override
	// or a restore, either of which may have lost commands that were answered before.
	History string
	Version uint32 // that ran the command
	Time    time.Time
	// KeptUntil is the time before which the same id may be sent again, and will not run again.
	// It is zero if there was no id, or if the client chose the id and there was no Lifetime.
	KeptUntil time.Time
	Outcome   Outcome
	Reason    string // why it was declined, or failed
	Replica   string // that answered

	method      string
	description *Description
	reply       []byte
	id          ID // these two are for an error in decoding the reply
	deadline    int64
}

// Decode puts the reply into the struct that reply points to, by JSON names, or
// into a json.RawMessage. A failed command has no reply, and nothing is decoded.
func (a Answer) Decode(reply any) error {
	if a.Outcome == Failed {
		return nil
	}
	if raw, ok := reply.(*json.RawMessage); ok {
		var err error
		*raw, err = a.JSON()
		return err
	}
	method, err := a.described()
	if err != nil {
		return err
	}
	return method.Reply.Unmarshal(a.reply, reply)
}

// Wire returns the reply as it came, for decoding later with the Description's
// type. It must not be changed.
func (a Answer) Wire() []byte { return a.reply }

// JSON returns the reply with every field, or {} if the command failed.
func (a Answer) JSON() (json.RawMessage, error) {
	if a.Outcome == Failed {
		return json.RawMessage("{}"), nil
	}
	method, err := a.described()
	if err != nil {
		return nil, err
	}
	return method.Reply.ToJSON(nil, a.reply)
}

// Description returns that of the version that ran the command.
func (a Answer) Description() *Description { return a.description }

func (a Answer) described() (*Method, error) {
	if method := a.description.Find(a.method); method != nil {
		return method, nil
	}
	return nil, fmt.Errorf("the replica did not describe method %q of version %d", a.method, a.Version)
}

// Error says why a command has no answer.
type Error struct {
	Code    string `json:"code"` // docs/api.md lists them
	Message string `json:"message"`
	// Retryable is set if the same command may succeed later.
	Retryable bool `json:"retryable"`
	// Unknown is set if the command may have run, or may yet. Sending it again
	// with the ID and Deadline below, before that time, tells which. If it is not set, nothing
	// that this call sent has changed anything, or ever will.
	Unknown bool `json:"unknown"`
	// Index is set if the command was ordered and then refused.
	Index uint64 `json:"index,omitempty"`
	// ID and Deadline are those that the command was given or sent with, if it had any.
	ID       ID        `json:"-"`
	Deadline time.Time `json:"-"`

	cause error
}

// The codes of errors that arise in the client.
const (
	CodeUnreachable = "unreachable" // the connection failed
	CodeSilent      = "silent"      // the replica did not even send a pulse
	CodeStalled     = "stalled"     // the replica was late to answer
	CodeCanceled    = "canceled"
	CodeClosed      = "closed"
	CodeBadReply    = "bad_reply" // the command ran, but its reply does not fit the struct
)

func (e *Error) Error() string {
	if e.Unknown {
		return e.Message + " (the command may have run)"
	}
	return e.Message
}

// Unwrap returns the context's error, if that ended the command.
func (e *Error) Unwrap() error { return e.cause }

// Unknown reports whether err leaves it open whether the command ran.
func Unknown(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Unknown
}

func refused(r *api.Refusal) *Error {
	return &Error{Code: r.Code, Message: r.Message, Retryable: r.Retryable, Unknown: r.Unknown, Index: r.Index}
}

// unserved reports whether another replica might do better.
func (e *Error) unserved() bool {
	return e.Retryable && !e.awaitsRoom() && (e.Index == 0 || e.Code == protocol.RelayRevoked || e.Code == protocol.NotRelayed)
}

// awaitsRoom reports whether the whole cluster lacks room that may come free by itself.
func (e *Error) awaitsRoom() bool {
	return e.Code == protocol.ReceiptsFull || e.Code == protocol.MemoryFull || e.Code == protocol.DiskFull
}

// Attempt is one sending of a command to one replica.
type Attempt struct {
	Tag         any // the command's
	ID          ID  // zero for a read
	Replica     string
	Sent, Ended time.Time // by the local clock
	Err         *Error    // nil if it was answered
}

// Call runs a method, and decodes its reply into reply unless that is nil. A
// command that the rules decline is answered, not an error: look at the Outcome.
func (c *Client) Call(ctx context.Context, method string, args, reply any) (Answer, error) {
	if !decodable(reply) { // found now, while the command has not run
		message := fmt.Sprintf("%s was not sent: its reply needs a pointer to a struct or to a json.RawMessage, and not a %T", method, reply)
		return Answer{}, &Error{Code: protocol.BadArguments, Message: message}
	}
	answer, err := c.Do(ctx, Command{Method: method, Args: args})
	if err != nil || reply == nil {
		return answer, err
	}
	if err := answer.Decode(reply); err != nil {
		message := fmt.Sprintf("%s ran at index %d, but its reply cannot be decoded: %v", method, answer.Index, err)
		return answer, &Error{Code: CodeBadReply, Message: message, Unknown: true, ID: answer.id, Deadline: api.Time(answer.deadline), cause: err}
	}
	return answer, nil
}

func decodable(reply any) bool {
	_, raw := reply.(*json.RawMessage)
	v := reflect.ValueOf(reply)
	return reply == nil || v.Kind() == reflect.Pointer && !v.IsNil() && (raw || v.Elem().Kind() == reflect.Struct)
}

// Do runs a command and waits for its answer. Any error is an *Error.
func (c *Client) Do(ctx context.Context, command Command) (answer Answer, err error) {
	finished := make(chan struct{})
	k := &call{command: command, done: func(a Answer, failure error) {
		answer, err = a, failure
		close(finished)
	}}
	if k.contextEnds, _ = ctx.Deadline(); ctx.Err() == nil {
		c.start(k)
	}
	select {
	case <-finished:
	case <-ctx.Done():
		c.mu.Lock()
		c.abandon(k, c.interrupted(ctx))
		c.unlock()
		<-finished
	}
	return answer, err
}

// Go starts a command and never blocks. It calls done exactly once, from one of
// the client's goroutines, so done must be quick. Any error is an *Error.
// Commands that are outstanding together may run in any order.
func (c *Client) Go(command Command, done func(Answer, error)) {
	c.start(&call{command: command, done: done})
}
