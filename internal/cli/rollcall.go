package cli

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/dial"
)

// Every question to all the replicas goes through poll, which decides how long each may stay silent.

const (
	// statusWithin is for a replica whose word the command needs.
	statusWithin = 3 * time.Second
	// Any other gets firstGrace, or laterGrace if it has been silent before, and graceFactor times as long as the slowest answer took.
	firstGrace, laterGrace = 400 * time.Millisecond, 50 * time.Millisecond
	graceFactor            = 3
)

// rollCall is what one command has learned from its polls.
type rollCall struct {
	sync.Mutex
	heard    map[string]*client.Status // the latest, unless the replica has failed to answer since
	silent   map[string]time.Duration  // the longest that it has been awaited in vain, since its last answer
	took     time.Duration             // the slowest answer, in the last poll that had any
	thorough bool
}

type rollCallKey struct{}

func newRollCall() *rollCall {
	return &rollCall{heard: map[string]*client.Status{}, silent: map[string]time.Duration{}}
}

// withRollCall lets all the polls under a context learn from each other.
func withRollCall(ctx context.Context) context.Context {
	return context.WithValue(ctx, rollCallKey{}, newRollCall())
}

func rollCallOf(ctx context.Context) *rollCall {
	if call, ok := ctx.Value(rollCallKey{}).(*rollCall); ok {
		return call
	}
	return newRollCall()
}

// needEveryone is for a command whose result would be worse without any replica that can answer at all. It then waits
// for each, once, except for a voter that a serving cluster does without.
func needEveryone(ctx context.Context) {
	call := rollCallOf(ctx)
	call.Lock()
	defer call.Unlock()
	call.thorough = true
}

// needs reports whether a replica is worth the whole wait. It is not, once a majority has answered and none of them hears it.
// But while the cluster is stopped, an observer or a learner may hold what no voter does.
func (c *rollCall) needs(name string) bool {
	var answered, voters int
	var serving, votes bool
	for _, s := range c.heard {
		if hears(s, name) {
			return true
		}
		if s.Votes() && !s.Withdrawn {
			answered++
			voters = max(voters, len(s.Peers)+1)
			serving = serving || s.State == status.Serving
			votes = votes || slices.ContainsFunc(s.Peers, func(p status.Peer) bool { return p.Name == name })
		}
	}
	if votes {
		return answered <= voters/2 || c.thorough && !serving
	}
	return answered <= voters/2 || c.thorough || !serving
}

// hears reports whether a status gives any sign that the named replica is alive.
func hears(s *client.Status, name string) bool {
	reached := func(p status.Peer) bool { return p.Name == name && p.Reachable }
	fed := func(c status.Child) bool { return c.Name == name }
	return s.Name == name || slices.ContainsFunc(slices.Concat(s.Peers, s.Learners), reached) || slices.ContainsFunc(slices.Concat(s.Feeds, s.Seekers), fed)
}

// patience returns for how long, from a poll's start, it waits for a replica.
func (c *rollCall) patience(name string) time.Duration {
	c.Lock()
	defer c.Unlock()
	grace := firstGrace
	switch waited := c.silent[name]; {
	case len(c.heard) == 0, waited < statusWithin && c.needs(name):
		return statusWithin
	case waited > 0:
		grace = laterGrace
	}
	return min(grace+graceFactor*c.took, statusWithin)
}

// note takes a replica's reply, which has no status if it is an error.
func (c *rollCall) note(m member, took time.Duration) {
	c.Lock()
	defer c.Unlock()
	delete(c.silent, m.Name)
	delete(c.heard, m.Name)
	if m.Status != nil {
		c.heard[m.Name], c.took = m.Status, took
	}
}

func (c *rollCall) noteSilence(name string, waited time.Duration) {
	c.Lock()
	defer c.Unlock()
	delete(c.heard, name)
	c.silent[name] = max(c.silent[name], waited)
}

// poll uses a new client, so that no replica's earlier absence delays the dialling.
func poll(ctx context.Context, config client.Config) (roster, error) {
	c, err := client.New(config)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	unknown := lookUp(ctx, config)
	return rollCallOf(ctx).poll(config.Replicas, func(name string) (client.Status, error) {
		if err := unknown[name]; err != nil {
			return client.Status{}, err
		}
		return c.Status(ctx, name)
	}), nil
}

// lookUp waits for the name servers, whose silence is not the replicas'. It returns the failures, by replica.
func lookUp(ctx context.Context, config client.Config) map[string]error {
	ctx, cancel := context.WithTimeout(ctx, max(config.Timeout, statusWithin))
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	failures := map[string]error{}
	for _, r := range config.Replicas {
		all.Go(func() {
			if err := dial.Learn(ctx, r.Address); err != nil {
				mu.Lock()
				defer mu.Unlock()
				failures[r.Name] = fmt.Errorf("replica %s at %s is unreachable: %w", r.Name, r.Address, err)
			}
		})
	}
	all.Wait()
	return failures
}

func (c *rollCall) poll(replicas []client.Replica, ask func(name string) (client.Status, error)) roster {
	type reply struct {
		at int
		member
	}
	began, members := time.Now(), make(roster, len(replicas))
	replies, awaited := make(chan reply, len(replicas)), map[int]string{}
	for i, r := range replicas {
		m := member{Name: r.Name, Site: r.Site, Address: r.Address, observer: r.Observer}
		members[i], awaited[i] = m, r.Name
		go func() { replies <- reply{i, m.answering(ask(r.Name))} }()
	}
	stillDue := func() time.Duration {
		for _, name := range awaited {
			if left := c.patience(name) - time.Since(began); left > 0 {
				return left
			}
		}
		return 0
	}
	for left := stillDue(); left > 0; left = stillDue() {
		select {
		case r := <-replies:
			members[r.at] = r.member
			delete(awaited, r.at)
			c.note(r.member, time.Since(began))
		case <-time.After(left):
		}
	}
	waited := time.Since(began)
	for i, name := range awaited {
		members[i].Error = fmt.Sprintf("replica %s at %s is unreachable: it was silent for %v", name, members[i].Address, waited.Round(10*time.Millisecond))
		members[i].silent = true
		c.noteSilence(name, waited)
	}
	return members
}

// answering returns the member with its status, or with the reason why there is none.
func (m member) answering(own client.Status, err error) member {
	switch {
	case err != nil:
		m.Error = err.Error()
	case own.Brief: // its zeros are no facts
		m.Error = own.Reason + ". So this command needs an operator's credentials, or a monitor's if it only reads"
	default:
		m.Status = &own
	}
	return m
}
