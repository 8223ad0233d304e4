package load

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/workload"
)

// Way is how commands reach the cluster, such as through the Go client or over HTTP.
// The load decides what is sent and when, and the checks are the same for every way.
type Way interface {
	// Connect returns the sender for one of the workload's clients, once it can send. It is called
	// from many goroutines. When ctx ends, the sender ends every request and closes its connections.
	Connect(ctx context.Context, number int, config client.Config) (Sender, error)
}

// Sender sends one client's requests. Neither method blocks, and each calls done exactly once,
// when the request is answered, is refused for good, or has been tried for a minute.
type Sender interface {
	Send(r *Request, done func(Result))
	// SendCopy sends a request that was given to Send once more, under the same id, to another replica.
	SendCopy(r *Request, done func(Result))
}

// Request is a command to be sent.
type Request struct {
	Op   workload.Op
	Args model.Args
	// ID is set if a copy will be sent too. Otherwise the way chooses one for a write.
	ID client.ID

	deadline time.Time // which the Go client's copy must repeat
	refusal  atomic.Pointer[string]
}

// Refused notes that an attempt was refused, whatever becomes of later ones.
func (r *Request) Refused(code string) { r.refusal.Store(&code) }

// Result is what became of a request.
type Result struct {
	history.Receipt // with the reply in wire form
	// Failure says why there is no answer, if there is none.
	Failure *client.Error
	At      time.Time
}

// Failed returns the result of a request that ended just now without an answer.
func Failed(failure *client.Error) Result {
	r := Result{Receipt: history.Receipt{Fate: history.NotRun, Reason: []byte(failure.Code)}, Failure: failure, At: time.Now()}
	if failure.Unknown {
		r.Fate = history.Unknown
	}
	return r
}

var fates = map[client.Outcome]history.Fate{client.OK: history.OK, client.Declined: history.Declined, client.Failed: history.Failed}
