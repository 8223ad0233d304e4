package server

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/schema"
	"example.com/rulebook/internal/server/budget"
)

// A single is a call that came by itself, and not on a stream.
//
// A stream's client leaves a replica that lags, but these callers cannot hear that advice. So the replica follows
// it for them, and passes their calls to a neighbour. A new call goes only there. One that already waits here
// goes there as well if a copy is harmless, because it has a key or only reads. The first answer ends it.
// A neighbour's refusal may be meant for this replica, so it never reaches the caller: the call is then served here.
// A replica that is cut off answers nothing, so a neighbour's answer is held until this one has heard a majority since the call arrived.
type single struct {
	from     *entrance
	ticket   *ticket
	halfFree atomic.Bool // see letGo
	reply    budget.Reply
	command  *api.Command
	inJSON   bool
	arrived  time.Time
	instead  *api.Refusal // see ticket.instead
	// done is called once, when answer or refusal has been set, or else the ticket has a receipt.
	done    func()
	answer  *api.Answer // from a neighbour
	refusal *api.Refusal

	mu      sync.Mutex
	tries   int          // under way
	refused *api.Refusal // here
	unknown bool         // a neighbour may have run it, without an answer
	ended   bool
}

const (
	// singleBytes is half as much again as the budget is charged for an open call over HTTP/2.
	singleBytes = 12 << 10
	// reviewEvery is how often the waiting calls are looked at, while there are any.
	reviewEvery = 20 * time.Millisecond
	// A larger call is never passed on. It would have to be kept, and no budget counts it once its caller has hung up.
	passableBytes = 2 << 10
	// holdWithin is how long a neighbour's answer waits for word from a majority.
	holdWithin = 2 * time.Second
)

var unheard = &api.Refusal{
	Code: api.CodeNoMajority, Retryable: true, Unknown: true,
	Message: "the replica passed the call on, but has not heard from a majority since: use another",
}

// waiting holds the calls that a neighbour could take over. Those that have ended are dropped at the next review.
type waiting struct {
	mu    sync.Mutex
	calls []*single
	due   bool // a review will come
}

// call runs one method, from start to finish.
func (s *Server) call(ctx context.Context, from *conn, c *api.Command) (*api.Answer, *api.Refusal) {
	return s.await(ctx, &single{from: &from.singles, command: c})
}

// recall is for a call with an id that must not run. It returns the answer of an earlier copy, or else the refusal.
func (s *Server) recall(ctx context.Context, from *conn, c *api.Command, refusal *api.Refusal) (*api.Answer, *api.Refusal) {
	c.Deadline = api.LongPast
	return s.await(ctx, &single{from: &from.singles, command: c, instead: refusal})
}

func (s *Server) await(ctx context.Context, k *single) (*api.Answer, *api.Refusal) {
	ended := make(chan struct{})
	k.done = func() { close(ended) }
	k.start()
	defer k.letGo()
	select {
	case <-ended:
		return s.outcome(ctx, k, new(api.Answer))
	case <-ctx.Done():
	case <-time.After(answerWithin):
	}
	return s.outcome(ctx, &single{refusal: timedOut}, nil)
}

// start never waits. A caller cannot be held back as a stream's client can, so a call that finds no place is refused.
func (k *single) start() {
	from := k.from
	k.inJSON, k.arrived, k.tries = k.command.Json != "", time.Now(), 1
	hasRoom := from.conn.account.HasRoomForReply()
	k.reply = from.conn.account.Expect()
	if from.stopping.Err() != nil {
		k.settle(stopping, nil)
	} else if !hasRoom || from.enter(k, k.arrived.Sub(from.began), k.command) == 0 {
		k.settle(tooMany, nil)
	}
}

func (k *single) send(t *ticket) {
	s, c := k.from.Server, k.command
	k.ticket, t.instead = t, cmp.Or(t.instead, k.instead)
	passable := k.inJSON && t.instead == nil && c.Sequence == 0 && sizeOf(c) <= passableBytes
	if !passable { // Only what shapes the answer is kept.
		*c = api.Command{Tag: c.Tag, Method: c.Method, IntegersAsStrings: c.IntegersAsStrings}
	}
	repeatable := passable && (len(c.Id) > 0 || s.onlyReads(c.Method))
	if !passable || !s.advice.Lags() {
		if repeatable {
			s.keepWaiting(k)
		}
		s.backend.SubmitAll(t.bundle())
		return
	}
	s.pass(k, func(unknown bool) {
		if unknown && !repeatable {
			k.settle(timedOut, nil)
		} else {
			s.backend.SubmitAll(t.bundle())
		}
	})
}

func (k *single) deliver(t *ticket) {
	k.ticket = t
	_, refusal := t.outcome(0)
	if refusal != nil {
		k.from.blameMemory(refusal)
		k.settle(refusal, nil)
	} else {
		k.from.conn.account.Made(&k.reply, t.unread())
		k.settle(nil, func() {})
	}
}

// findMethod returns one of the active version's, or nil.
func (s *Server) findMethod(name string) *schema.Method {
	catalog := s.backend.Catalog()
	if catalog == nil {
		return nil
	}
	return catalog.Active().Description.Find(name)
}

func (s *Server) onlyReads(name string) bool {
	method := s.findMethod(name)
	return method != nil && method.ReadOnly
}

// pass tries a neighbour. If that gives no answer, failed must see to it that the try is settled.
func (s *Server) pass(k *single, failed func(unknown bool)) {
	s.passed.Add(1)
	s.neighbours.Pass(k.from.conn.member.Name, k.command, func(answer *api.Answer, unknown bool) {
		if answer != nil {
			s.handBack(k, answer, time.Now())
			return
		}
		k.doubt(unknown)
		failed(unknown)
	})
}

// handBack settles a try with the answer that a neighbour gave at some time, or else refuses it.
func (s *Server) handBack(k *single, answer *api.Answer, given time.Time) {
	switch {
	case s.backend.MajorityHeardAt().After(k.arrived):
		k.settle(nil, func() { k.answer = answer })
	case time.Since(given) < holdWithin:
		time.AfterFunc(reviewEvery, func() { s.handBack(k, answer, given) })
	default:
		k.doubt(true)
		k.settle(unheard, nil)
	}
}

// letGo is called twice: when no try is under way any more, and when the caller has been answered or has gone. The later gives up the ticket.
func (k *single) letGo() {
	if !k.halfFree.Swap(true) {
		return
	}
	if k.from.conn.account.Paid(k.reply); k.ticket != nil {
		k.ticket.giveUp()
	}
}

func (k *single) doubt(unknown bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.unknown = k.unknown || unknown
}

// settle ends a try, with this replica's refusal, with an answer that keep saves, or with neither.
// An answer ends the call. Otherwise the last try does, with the refusal.
func (k *single) settle(refusal *api.Refusal, keep func()) {
	k.mu.Lock()
	k.tries--
	last := k.tries == 0
	ends := !k.ended && (keep != nil || last)
	k.ended, k.refused = k.ended || ends, cmp.Or(refusal, k.refused)
	if k.mu.Unlock(); last {
		k.letGo()
	}
	if !ends {
		return
	}
	if keep != nil {
		keep()
	} else if k.refusal = k.refused; k.unknown {
		k.refusal = proto.CloneOf(k.refused)
		k.refusal.Unknown = true
	}
	k.done()
}

func (s *Server) keepWaiting(calls ...*single) {
	w := &s.waiting
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.calls = append(w.calls, calls...); !w.due && len(w.calls) > 0 {
		w.due = true
		time.AfterFunc(reviewEvery, s.reviewWaiting)
	}
}

func (s *Server) reviewWaiting() {
	w := &s.waiting
	w.mu.Lock()
	calls := w.calls
	w.calls, w.due = nil, false
	w.mu.Unlock()
	lags := s.advice.Lags() && s.stopping.Err() == nil
	s.keepWaiting(slices.DeleteFunc(calls, func(k *single) bool {
		k.mu.Lock()
		ended := k.ended
		if lags && !ended {
			k.tries++
		}
		if k.mu.Unlock(); lags && !ended {
			s.pass(k, func(bool) { k.settle(nil, nil) })
		}
		return lags || ended
	})...)
}

// replyBytes returns what a call holds once it has ended.
func (k *single) replyBytes() int {
	if k.answer == nil && k.refusal == nil {
		return k.ticket.unread()
	}
	return len(k.answer.GetJson())
}

// outcome returns and counts what a call that has ended comes to. It may use room for the answer.
func (s *Server) outcome(ctx context.Context, k *single, room *api.Answer) (*api.Answer, *api.Refusal) {
	if k.answer != nil {
		return k.answer, nil // which the neighbour has counted
	}
	refusal := k.refusal
	if refusal == nil {
		room.Tag, room.History = k.command.Tag, s.backend.History()
		if fillAnswer(room, &k.ticket.receipts[0]); k.inJSON {
			refusal = s.replyAsJSON(ctx, room, k.command.Method, k.command.IntegersAsStrings)
		}
	}
	s.traffic.Count(s.backend.Now(), ending(k.command.GetMethod(), room, refusal, time.Since(k.arrived)))
	return room, refusal
}
