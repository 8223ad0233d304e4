package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// Two clusters stand for two histories, in which version 2 is different rules.
func TestAClientForgetsTheVersionsOfALostHistory(t *testing.T) {
	t.Parallel()
	var replicas []*servertest.Replica
	for _, versions := range [][]string{{"v2"}, {"kinds", "v1"}} {
		r := servertest.Start(t, false, "a").Replicas[0]
		operator, err := client.New(client.Addresses(r.Client))
		must(t, err)
		defer operator.Close()
		for _, version := range versions {
			_, err = operator.Upgrade(t.Context(), servertest.Module(t, version), client.UpgradeOptions{}, func(client.Progress) {})
			must(t, err)
		}
		replicas = append(replicas, r)
	}
	var at atomic.Int32
	config := client.Addresses("replica:1")
	config.Dial = func(ctx context.Context, _ client.Replica) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", replicas[at.Load()].Client)
	}
	c, err := client.New(config)
	must(t, err)
	defer c.Close()
	_, err = c.Call(t.Context(), "new", change{Account: "ann", Amount: 1}, nil)
	must(t, err)
	idle, err := client.New(config)
	must(t, err)
	defer idle.Close()
	_, err = idle.Call(t.Context(), "new", change{Account: "bob", Amount: 1}, nil)
	must(t, err)

	at.Store(1)
	replicas[0].Stop()
	_, err = c.Call(t.Context(), "get", change{Account: "ann"}, new(account))
	must(t, err)
	if rules, _, err := c.Describe(t.Context(), 2); err != nil || rules.Label != "kinds" {
		t.Errorf("version 2 is described as %+v (%v)", rules, err)
	}
	_, err = c.Call(t.Context(), "new", change{Account: "ann", Amount: 1}, nil)
	if refusal := wantError(t, err, protocol.UnknownMethod, false); refusal.Index != 0 {
		t.Error("a call was encoded by the lost rules")
	}

	// This client has had no answer in the new history.
	_, err = idle.LatestIndex(t.Context())
	must(t, err)
	_, err = idle.Call(t.Context(), "new", change{Account: "bob", Amount: 1}, nil)
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != protocol.UnknownMethod || refusal.Index != 0 {
		t.Errorf("the first call in the new history was encoded by the lost rules: %#v", err)
	}
}
