package load

import (
	"context"
	"errors"
	"iter"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/summary"
	"example.com/rulebook/internal/proof/drill/workload"
)

// Bulk opens or reads accounts as fast as the cluster answers. Nothing that it does is timed.
type Bulk struct {
	Config client.Config
	People workload.Population
	// Window is the most commands that wait at once.
	Window int
	// Start is what the records' times count from.
	Start time.Time
	// Clock says whose those times are: 0 for the checker, and otherwise one more than a share's number.
	Clock uint32
}

// Run sends every operation, and stops at the first that gets no answer.
func (b Bulk) Run(ctx context.Context, ops iter.Seq[workload.Op], sink func(history.Block) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var clients []*client.Client
	for range b.Config.Replicas {
		c, err := client.New(b.Config)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, c.Close)
		clients = append(clients, c)
	}
	r := newRecorder(b.People, b.Start, b.Clock, sink)
	waiting := make(chan struct{}, b.Window)
	sent := 0
	for op := range ops {
		if waiting <- struct{}{}; ctx.Err() != nil {
			break
		}
		k, c := r.begin(op, r.now()), clients[sent%len(clients)]
		sendThrough(c, "", &k.Request, func(r Result) {
			if k.Op.Kind == workload.Summary && r.Fate < history.Failed {
				r = summarize(ctx, c, k.Args.Method(), r)
			}
			if r.Failure != nil {
				fail(r.Failure)
			}
			k.end(r)
			<-waiting
		})
		sent++
	}
	return errors.Join(r.close(), context.Cause(ctx))
}

// summarize puts an account's summary in place of its reply.
func summarize(ctx context.Context, c *client.Client, method string, r Result) Result {
	var account model.AccountReply
	description, _, err := c.Describe(ctx, r.Version) // which came with the answer
	if err == nil {
		err = description.Find(method).Reply.Unmarshal(r.Reply, &account)
	}
	if err != nil {
		return Failed(badReply(err))
	}
	r.Reply = summary.Append(make([]byte, 0, 64), &account)
	return r
}
