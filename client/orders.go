package client

import (
	"context"
	"encoding/json"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"example.com/rulebook/api"
	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
)

// A revocation voids the promotions and removals that the name has signed. So whoever revokes an operator first signs those again.

// renewOrders signs again what an operator has signed. It fails only if no replica serves: a leaked key must be ended
// even if its orders cannot be renewed, and the replicas then raise an alarm.
func (c *Client) renewOrders(ctx context.Context, signer string) error {
	own := c.config.Credentials
	if own == nil || own.Role != cluster.Operator || own.Name == signer {
		return nil
	}
	standing, err := c.standingOrders(ctx)
	if err != nil {
		return err
	}
	var renewed []voters.Order
	for _, o := range standing {
		if o.By != signer {
			continue
		}
		signed, err := own.Sign(voters.Order{Step: o.Step, Name: o.Name, Era: o.Era})
		if err != nil {
			return err
		}
		renewed = append(renewed, signed)
	}
	if renewed == nil {
		return nil
	}
	text, _ := json.Marshal(renewed) // plain data cannot fail
	_ = c.voters().invoke(ctx, true, func(ctx context.Context, rpc api.RulebookClient) error {
		_, err := rpc.ChangeVoters(ctx, &api.ChangeVotersRequest{Step: string(voters.Renew), Order: string(text)})
		return err
	})
	return nil
}

// standingOrders believes only a voter that the operator's own cluster file lists. A learner could have its own promotion signed.
func (c *Client) standingOrders(ctx context.Context) (orders []status.Order, err error) {
	believed := false
	ask := func(ctx context.Context, rpc api.RulebookClient) error {
		var from peer.Peer
		reply, err := rpc.Status(ctx, &api.StatusRequest{}, grpc.Peer(&from))
		if err != nil {
			return err
		}
		var s Status
		if json.Unmarshal([]byte(reply.Json), &s) == nil && s.State == status.Serving && c.isListedVoter(from) {
			orders, believed = s.Orders, true
		}
		return nil
	}
	if err := c.voters().invoke(ctx, false, ask); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	for _, r := range c.Replicas() {
		if !believed && !r.Observer {
			c.ask(ctx, r, ask)
		}
	}
	return orders, nil
}

// isListedVoter goes by the file that the client began with, since any member can send it a later list.
func (c *Client) isListedVoter(p peer.Peer) bool {
	own := c.config.Credentials
	secured, _ := p.AuthInfo.(credentials.TLSInfo)
	member, err := own.MemberOf(secured.State)
	listed, number := own.File.Voters().Find(member.Name)
	return err == nil && member.Role == cluster.Voter && number != 0 && listed.Stage.Votes()
}
