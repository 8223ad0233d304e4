package client

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"math/rand/v2"
	"slices"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"example.com/rulebook/api"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
)

// ChangeVoters starts one change of the voters, and returns their list. Unless that is settled, the leader has yet to carry it out,
// and a Status shows when it has. A change that was made already is no error. `rulebook voters` puts the steps together.
func (c *Client) ChangeVoters(ctx context.Context, change voters.Change) (list voters.List, err error) {
	m := change.Member
	request := &api.ChangeVotersRequest{Step: string(change.Step), Name: m.Name, Site: m.Site, Client: m.Client, Peer: m.Peer, Force: change.Force, Successor: change.Successor, RotateLater: change.RotateLater}
	err = c.voters().invoke(ctx, true, func(ctx context.Context, rpc api.RulebookClient) (err error) {
		if request.Order, err = c.sign(ctx, rpc, change); err != nil {
			return err
		}
		reply, err := rpc.ChangeVoters(ctx, request)
		if err != nil {
			return err
		}
		return json.Unmarshal([]byte(reply.Json), &list)
	})
	return list, err
}

// sign returns an operator's order for a change, in the history that a replica follows.
func (c *Client) sign(ctx context.Context, rpc api.RulebookClient, change voters.Change) (string, error) {
	own := c.credentials.Load()
	if own == nil || own.Role != cluster.Operator || change.Step == voters.Admit {
		return "", nil
	}
	reply, err := rpc.Status(ctx, &api.StatusRequest{})
	if err != nil {
		return "", err
	}
	var s Status
	if err := json.Unmarshal([]byte(reply.Json), &s); err != nil {
		return "", err
	}
	order, err := own.Sign(voters.Order{Step: change.Step, Name: change.Member.Name, Era: s.Voters.Era})
	text, _ := json.Marshal(order) // plain data cannot fail
	return string(text), err
}

// follow takes a list of voters, which a replica that serves sends at the start of a stream and after each change.
// It takes none from an observer, whose key could otherwise turn the client away from the voters for good.
func (c *Client) follow(from Replica, text string) {
	var list voters.List
	if from.Observer || json.Unmarshal([]byte(text), &list) != nil {
		return
	}
	c.learners.members = list.Members
	if c.config.Pinned || !c.isNews(list) {
		return
	}
	c.revision = list.Revision
	if own := c.credentials.Load(); own != nil {
		later := *own
		later.File = own.File.Adopting(list)
		c.credentials.Store(&later)
	}
	listed, preferred := c.Replicas(), slices.Clone(c.preferred) // a search may be reading the old ones
	for _, m := range list.Members {
		known := func(r Replica) bool { return r.Name == m.Name }
		switch r := (Replica{Name: m.Name, Site: m.Site, Address: m.Client}); {
		case m.Stage == voters.Removed:
			listed, preferred = slices.DeleteFunc(listed, known), slices.DeleteFunc(preferred, known)
		case m.Stage == voters.Voter && !slices.ContainsFunc(listed, func(other Replica) bool { return known(other) || other.Name == r.Address }):
			listed, preferred = append(listed, r), slices.Insert(preferred, c.placeFor(r, preferred), r)
		}
	}
	if len(listed) > 0 {
		c.listed.Store(&listed)
		c.preferred = preferred
	}
}

// isNews takes the first voters for news only after a change, which an override has then lost.
func (c *Client) isNews(list voters.List) bool {
	if list.Changes == 0 {
		return c.revision.Changes != 0
	}
	return list.Replaces(c.revision)
}

// isVoter goes by the role in a replica's certificate, since an address in the configuration may lead to an observer.
func (c *Client) isVoter(state tls.ConnectionState) bool {
	own := c.credentials.Load()
	if own == nil {
		return true
	}
	member, err := own.MemberOf(state)
	return err == nil && member.Role == cluster.Voter
}

// fromVoter is isVoter for the context of a gRPC stream.
func (c *Client) fromVoter(stream context.Context) bool {
	var secured credentials.TLSInfo
	if from, ok := peer.FromContext(stream); ok {
		secured, _ = from.AuthInfo.(credentials.TLSInfo)
	}
	return c.isVoter(secured.State)
}

// placeFor draws a newcomer's place among the replicas of the client's own site, so that clients spread over it too. Any other comes last.
func (c *Client) placeFor(r Replica, preferred []Replica) int {
	if r.Site != c.config.Site {
		return len(preferred)
	}
	home := 0
	for home < len(preferred) && preferred[home].Site == r.Site {
		home++
	}
	return rand.N(home + 1)
}
