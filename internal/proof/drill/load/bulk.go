package load

import (
	"context"
	"errors"
	"iter"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/history"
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

// Read reads every field of the accounts in [from, to).
func (b Bulk) Read(ctx context.Context, from, to uint32, sink func(history.Block) error) error {
	return b.Run(ctx, b.People.Audit(from, to), sink)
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
		k := r.begin(op, r.now())
		sendThrough(clients[sent%len(clients)], "", &k.Request, func(r Result) {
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
