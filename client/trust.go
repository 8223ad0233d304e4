package client

import (
	"context"

	"example.com/rulebook/api"
)

// Trust lets a caller's failed or declined calls alone roll back a version on probation, after the index that it returns.
// It covers the name's successors, such as shop+2 for shop. It needs format level 6.
func (c *Client) Trust(ctx context.Context, name string) (index uint64, err error) {
	return c.setTrust(ctx, &api.TrustRequest{Name: name})
}

// Distrust withdraws that trust, if the caller has it.
func (c *Client) Distrust(ctx context.Context, name string) (index uint64, err error) {
	return c.setTrust(ctx, &api.TrustRequest{Name: name, Withdraw: true})
}

// Trusted returns the trusted callers, in order. It is linearizable.
func (c *Client) Trusted(ctx context.Context) ([]string, error) {
	state, err := c.standing(ctx)
	return append([]string{}, state.GetTrusted()...), err
}

func (c *Client) setTrust(ctx context.Context, request *api.TrustRequest) (index uint64, err error) {
	err = c.decide(ctx, &request.Id, &request.Deadline, func(ctx context.Context, rpc api.RulebookClient) error {
		reply, err := rpc.Trust(ctx, request)
		index = reply.GetIndex()
		return err
	})
	return index, err
}
