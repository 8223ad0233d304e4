package load

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/workload"
)

// recorder times calls, and writes each into the history once it has ended.
type recorder struct {
	people  workload.Population
	start   time.Time
	clock   uint32
	writer  *history.Writer
	waiting sync.WaitGroup
}

func newRecorder(people workload.Population, start time.Time, clock uint32, sink func(history.Block) error) *recorder {
	return &recorder{people: people, start: start, clock: clock, writer: history.NewWriter(sink)}
}

func (r *recorder) now() time.Duration { return time.Since(r.start) }

// close waits for every call to end.
func (r *recorder) close() error {
	r.waiting.Wait()
	return r.writer.Close()
}

// call is a command on its way.
type call struct {
	recorder  *recorder
	op        workload.Op
	client    int
	command   client.Command
	due, sent time.Duration
	refusal   atomic.Pointer[client.Error]
}

func (r *recorder) begin(op workload.Op, due time.Duration) *call {
	args := r.people.Args(op)
	k := &call{recorder: r, op: op, due: due}
	k.command = client.Command{Method: args.Method(), Args: args, Tag: k}
	r.waiting.Add(1)
	k.sent = r.now()
	return k
}

// noteRefusal hears of every attempt at every call.
func noteRefusal(a client.Attempt) {
	if a.Err != nil && isRefusal(a.Err) {
		a.Tag.(*call).refusal.Store(a.Err)
	}
}

// isRefusal tells a refusal from an attempt that merely got no answer.
func isRefusal(err *client.Error) bool {
	switch err.Code {
	case client.CodeUnreachable, client.CodeSilent, client.CodeStalled, client.CodeCanceled, client.CodeClosed, api.CodeTimeout:
		return false
	}
	return true
}

// result is what the client made of a command, and when.
type result struct {
	answer client.Answer
	err    error
	at     time.Duration
}

func (r *result) failure() *client.Error {
	failure, _ := errors.AsType[*client.Error](r.err)
	return failure
}

func (r *result) receipt() history.Receipt {
	if r.err != nil {
		fate := history.NotRun
		if r.failure().Unknown {
			fate = history.Unknown
		}
		return history.Receipt{Fate: fate, Reason: []byte(r.failure().Code)}
	}
	a, fate := &r.answer, history.Failed
	switch a.Outcome {
	case client.OK:
		fate = history.OK
	case client.Declined:
		fate = history.Declined
	}
	return history.Receipt{Fate: fate, Index: a.Index, Version: a.Version, Time: a.Time.UnixNano(), Reason: []byte(a.Reason), Reply: a.Wire()}
}

func (k *call) end(answer client.Answer, err error) {
	k.record(&result{answer, err, k.recorder.now()}, nil)
}

// endPair ends a call that was sent twice under one id.
func (k *call) endPair(first, second result) {
	switch {
	case first.err != nil && (second.err == nil || client.Unknown(second.err)):
		k.record(&second, nil) // the copy knows better what became of it
	case first.err == nil && (second.err == nil || !second.failure().Retryable && !second.failure().Unknown):
		k.record(&first, &second) // the copy has had its last word, which must be the same
	default:
		k.record(&first, nil)
	}
}

func (k *call) record(r, again *result) {
	record := history.Record{
		Op: k.op, Client: uint32(k.client), Clock: k.recorder.clock, Due: k.due, Sent: k.sent, Done: r.at,
		Receipt: r.receipt(),
	}
	if r.err != nil && isRefusal(r.failure()) {
		k.refusal.Store(r.failure()) // the client's own refusals are not attempts
	}
	if refusal := k.refusal.Load(); refusal != nil {
		record.Refusal = []byte(refusal.Code)
	}
	if again != nil {
		record.Resent, record.Again = true, again.receipt()
	}
	k.recorder.writer.Add(&record)
	k.recorder.waiting.Done()
}
