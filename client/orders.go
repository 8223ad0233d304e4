package client

import (
	"context"
	"encoding/json"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"example.com/rulebook/api"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
)

// A revocation voids the promotions and removals that the name has signed. So whoever revokes an operator first signs those again.

// renewOrders signs again what an operator has signed. A leaked key must be ended even if that fails, or if its thief
// gets in the way. So it reports no error, and leaves half of the time. The replicas then raise an alarm.
func (c *Client) renewOrders(ctx context.Context, signer string) {
	own := c.config.Credentials
	if own == nil || own.Role != cluster.Operator || own.Name == signer {
		return
	}
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	_ = c.voters().invoke(ctx, false, func(ctx context.Context, rpc api.RulebookClient) error {
		var from peer.Peer
		request := &api.ChangeVotersRequest{Step: string(voters.Renew)}
		reply, err := rpc.ChangeVoters(ctx, request, grpc.Peer(&from))
		if err != nil || !isListedVoter(own, from) {
			return err
		}
		if request.Order = signAgain(own, signer, reply.Json); request.Order != "" {
			_, err = rpc.ChangeVoters(ctx, request)
		}
		return err
	})
}

// signAgain returns, as JSON, those orders in a list of voters that truly bear a signer's signature, under one's own. It returns "" for none.
func signAgain(own *Credentials, signer, listed string) string {
	var list voters.List
	if json.Unmarshal([]byte(listed), &list) != nil {
		return ""
	}
	var renewed []voters.Order
	for _, o := range list.Orders {
		if by, err := own.Signer(o); err != nil || by != signer {
			continue
		}
		if signed, err := own.Sign(o); err == nil {
			renewed = append(renewed, signed)
		}
	}
	if renewed == nil {
		return ""
	}
	text, _ := json.Marshal(renewed) // plain data cannot fail
	return string(text)
}

// isListedVoter goes by the file that the client began with, since any member can send it a later list.
// A thief who has the signer's key and a learner's could otherwise have that learner's promotion signed.
func isListedVoter(own *Credentials, p peer.Peer) bool {
	secured, _ := p.AuthInfo.(credentials.TLSInfo)
	member, err := own.MemberOf(secured.State)
	listed, number := own.File.Voters().Find(member.Name)
	return err == nil && member.Role == cluster.Voter && number != 0 && listed.Stage.Votes()
}
