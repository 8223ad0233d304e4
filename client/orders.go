package client

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"example.com/rulebook/api"
	"example.com/rulebook/api/status"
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
		if request.Order = c.voters().signAgain(ctx, own, signer, reply.Json); request.Order != "" {
			_, err = rpc.ChangeVoters(ctx, request)
		}
		return err
	})
}

// signAgain returns, as JSON, those orders in a list of voters that truly bear a signer's signature, under one's own. It returns "" for none.
// A thief may have that key and a voter's. So it leaves out any order that this list, or that of any voter which serves, has not carried out.
func (c *Client) signAgain(ctx context.Context, own *Credentials, signer, listed string) string {
	var list voters.List
	if json.Unmarshal([]byte(listed), &list) != nil {
		return ""
	}
	orders := slices.DeleteFunc(list.Orders, func(o voters.Order) bool {
		by, err := own.Signer(o)
		return err != nil || by != signer || !isCarriedOut(o, list)
	})
	if len(orders) == 0 {
		return ""
	}
	var renewed []voters.Order
	for _, o := range c.undisputed(ctx, orders) {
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

// undisputed leaves out the orders that a voter which serves has not carried out. That voter may only lag, so it is given some time.
func (c *Client) undisputed(ctx context.Context, orders []voters.Order) []voters.Order {
	shown := make([]*voters.List, len(c.config.Replicas)) // by each, when it last served
	for until := time.Now().Add(min(c.config.Timeout/4, laggardsWithin)); ; sleep(ctx, watchEvery) {
		for i, s := range c.statuses(ctx) {
			if s.State == status.Serving {
				shown[i] = &s.Voters
			}
		}
		agreed := slices.DeleteFunc(slices.Clone(orders), func(o voters.Order) bool {
			return slices.ContainsFunc(shown, func(l *voters.List) bool { return l != nil && !isCarriedOut(o, *l) })
		})
		if len(agreed) == len(orders) || time.Now().After(until) || ctx.Err() != nil {
			return agreed
		}
	}
}

func isCarriedOut(o voters.Order, in voters.List) bool {
	m, number := in.Find(o.Name)
	if o.Step == voters.Remove {
		return m.Stage.Gone()
	}
	return number != 0 && (m.Stage.Votes() || m.Stage == voters.Leaving)
}

// witnessShare is the part of the client's timeout, one in so many, for which a silent voter may hold up a revocation.
const witnessShare = 30

// laggardsWithin is several times what a voter may lag while it serves.
const laggardsWithin = 5 * time.Second

// statuses asks the replicas that the client began with, all at once. It has a zero for each that does not answer.
func (c *Client) statuses(ctx context.Context) []Status {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout/witnessShare)
	defer cancel()
	all := make([]Status, len(c.config.Replicas))
	var asking sync.WaitGroup
	for i, replica := range c.config.Replicas {
		asking.Go(func() {
			c.ask(ctx, replica, func(ctx context.Context, rpc api.RulebookClient) error { return readStatus(ctx, rpc, &all[i]) })
		})
	}
	asking.Wait()
	return all
}

// isListedVoter goes by the file that the client began with, since any member can send it a later list.
// A thief who has the signer's key and a learner's could otherwise have that learner's promotion signed.
func isListedVoter(own *Credentials, p peer.Peer) bool {
	secured, _ := p.AuthInfo.(credentials.TLSInfo)
	member, err := own.MemberOf(secured.State)
	listed, number := own.File.Voters().Find(member.Name)
	return err == nil && member.Role == cluster.Voter && number != 0 && listed.Stage.Votes()
}
