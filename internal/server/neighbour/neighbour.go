// Package neighbour has other voters answer calls for one that lags.
//
// It is an ordinary Go client with the voter's own credentials, so it prefers its own
// site and fails over as any client does. Each call keeps its caller's name and its key.
package neighbour

import (
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
)

const (
	// answerWithin is as long as the replica itself tries a command.
	answerWithin = 10 * time.Second
	// idleWithin is how long the connections outlast their last call.
	idleWithin = time.Minute
)

// Voters are the other voters. Any goroutine may use them.
type Voters struct {
	credentials *cluster.Credentials

	mu     sync.Mutex
	site   string
	peers  []status.Peer
	client *client.Client // nil while idle
	usedAt time.Time
}

// New takes the replica's own credentials, which are nil in development.
func New(credentials *cluster.Credentials) *Voters { return &Voters{credentials: credentials} }

// Review learns who the voters are from the replica's status, and closes idle connections.
func (v *Voters) Review(own *status.Status) {
	v.mu.Lock()
	v.site, v.peers = own.Site, own.Peers
	idle := time.Since(v.usedAt) > idleWithin
	if v.mu.Unlock(); idle {
		v.HangUp()
	}
}

// HangUp closes the connections, which fails any call that is under way.
func (v *Voters) HangUp() {
	v.mu.Lock()
	c := v.client
	v.client = nil
	if v.mu.Unlock(); c != nil {
		c.Close()
	}
}

// Include reports whether a name is that of one of them.
func (v *Voters) Include(name string) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.ContainsFunc(v.peers, func(p status.Peer) bool { return p.Name == name })
}

func (v *Voters) connect() (_ *client.Client, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.usedAt = time.Now(); v.client == nil {
		config := client.Config{Credentials: v.credentials, Site: v.site, Timeout: answerWithin}
		for _, p := range v.peers {
			config.Replicas = append(config.Replicas, client.Replica{Name: p.Name, Site: p.Site, Address: p.Address})
		}
		v.client, err = client.New(config)
	}
	return v.client, err
}

// Pass sends on a caller's call, whose arguments are JSON. It never blocks, and calls done once:
// with the answer, or with nil and whether the call may have run all the same.
func (v *Voters) Pass(caller string, call *api.Command, done func(answer *api.Answer, unknown bool)) {
	c, err := v.connect()
	if err != nil {
		done(nil, false)
		return
	}
	command := client.Command{
		Method: call.Method, Args: json.RawMessage(call.Json), Caller: caller,
		Deadline: api.Time(call.Deadline), Lifetime: time.Duration(call.LifetimeSeconds) * time.Second,
	}
	copy(command.ID[:], call.Id)
	c.Go(command, func(a client.Answer, err error) {
		if err != nil {
			done(nil, client.Unknown(err))
		} else {
			done(answerOf(call, &a), true)
		}
	})
}

var outcomes = map[client.Outcome]api.Outcome{
	client.OK: api.Outcome_OUTCOME_OK, client.Declined: api.Outcome_OUTCOME_DECLINED, client.Failed: api.Outcome_OUTCOME_FAILED,
}

// answerOf describes the reply as the neighbour did, since the replica that lags may not know its version yet.
// It returns nil if the reply cannot be read.
func answerOf(call *api.Command, a *client.Answer) *api.Answer {
	reply, err := a.JSON()
	if err == nil && call.IntegersAsStrings && a.Outcome != client.Failed {
		reply, err = a.Description().Find(call.Method).Reply.ToQuotedJSON(nil, a.Wire())
	}
	if err != nil {
		return nil
	}
	answer := &api.Answer{
		Tag: call.Tag, Index: a.Index, History: a.History, Version: a.Version, Time: a.Time.UnixNano(),
		Outcome: outcomes[a.Outcome], Reason: a.Reason, Json: strings.ToValidUTF8(string(reply), "\uFFFD"),
	}
	if len(call.Id) > 0 { // otherwise the id was the client's own
		answer.KeptUntil = a.KeptUntil.UnixNano()
	}
	return answer
}
