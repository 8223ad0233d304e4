package load

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/history"
)

// GoClient is the way through package client, with one connection for each of the workload's clients.
type GoClient struct {
	mu sync.Mutex
	// A site's copies share a client, so that every other keeps to its one connection.
	resenders map[string]*client.Client
}

// Connect implements Way.
func (w *GoClient) Connect(ctx context.Context, _ int, config client.Config) (Sender, error) {
	resender, err := w.resender(ctx, config)
	if err != nil {
		return nil, err
	}
	own, err := connectClient(ctx, config)
	return goSender{own, resender, cmp.Or(config.Timeout, api.DefaultLife)}, err
}

func (w *GoClient) resender(ctx context.Context, config client.Config) (*client.Client, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.resenders[config.Site] == nil {
		config.MaxConnections = 0 // it sends to every replica
		c, err := connectClient(ctx, config)
		if err != nil {
			return nil, err
		}
		if w.resenders == nil {
			w.resenders = map[string]*client.Client{}
		}
		w.resenders[config.Site] = c
	}
	return w.resenders[config.Site], nil
}

// connectClient returns a client that ends with ctx.
func connectClient(ctx context.Context, config client.Config) (*client.Client, error) {
	config.OnAttempt = func(a client.Attempt) {
		if a.Err != nil && isRefusal(a.Err) {
			a.Tag.(*Request).Refused(a.Err.Code)
		}
	}
	c, err := client.New(config)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, c.Close)
	return c, awaitService(ctx, c)
}

// awaitService gives a client the usual time to connect, however short its commands' timeout.
func awaitService(ctx context.Context, c *client.Client) error {
	for giveUp := time.Now().Add(api.DefaultLife); ; {
		err := c.Connect(ctx)
		if failure, ok := errors.AsType[*client.Error](err); !ok || failure.Code != api.CodeTimeout || ctx.Err() != nil || time.Now().After(giveUp) {
			return err
		}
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

type goSender struct {
	own, resender *client.Client
	timeout       time.Duration
}

func (s goSender) Send(r *Request, done func(Result)) {
	if r.ID != (client.ID{}) {
		r.deadline = s.own.Now().Add(s.timeout)
	}
	sendThrough(s.own, "", r, done)
}

func (s goSender) SendCopy(r *Request, done func(Result)) {
	usual, replica := s.own.Current(), ""
	if others := slices.DeleteFunc(s.own.Replicas(), func(r client.Replica) bool { return r.Name == usual }); len(others) > 0 {
		replica = others[rand.N(len(others))].Name
	}
	sendThrough(s.resender, replica, r, done)
}

func sendThrough(c *client.Client, replica string, r *Request, done func(Result)) {
	c.Go(client.Command{Method: r.Args.Method(), Args: r.Args, ID: r.ID, Deadline: r.deadline, Replica: replica, Tag: r}, func(a client.Answer, err error) {
		if failure, failed := err.(*client.Error); failed {
			if isRefusal(failure) {
				r.Refused(failure.Code) // the client's own refusals are not attempts
			}
			done(Failed(failure))
			return
		}
		done(Result{At: time.Now(), Receipt: history.Receipt{
			Fate: fates[a.Outcome], Index: a.Index, Version: a.Version, Time: a.Time.UnixNano(), Reason: []byte(a.Reason), Reply: a.Wire(),
		}})
	})
}
