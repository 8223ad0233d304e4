package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/test/bufconn"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
)

// poorRenewer is a voter that answers pings and revokes, but fails every renewal of orders.
type poorRenewer struct {
	api.UnimplementedRulebookServer
	fail     func(context.Context) error
	renewals atomic.Int32
}

func (*poorRenewer) Stream(stream api.Rulebook_StreamServer) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		if message.Ping != 0 {
			stream.Send(&api.Answers{Pong: &api.Answer{Tag: message.Ping, History: "h", Version: 1, Time: time.Now().UnixNano()}})
		}
		if message.WantPulse {
			stream.Send(&api.Answers{History: "h", Pulse: &api.Pulse{}})
		}
	}
}

func (*poorRenewer) Describe(context.Context, *api.DescribeRequest) (*api.Description, error) {
	const rules = `{"name": "bank", "layout": 1, "record": {"kind": "struct"}, "methods": [{"name": "pay", "args": {"kind": "struct"}, "reply": {"kind": "struct"}}]}`
	return &api.Description{Version: 1, Encoded: []byte(rules)}, nil
}

func (p *poorRenewer) ChangeVoters(ctx context.Context, _ *api.ChangeVotersRequest) (*api.ChangeVotersReply, error) {
	p.renewals.Add(1)
	return nil, p.fail(ctx)
}

func (*poorRenewer) Revoke(context.Context, *api.RevokeRequest) (*api.RevokeReply, error) {
	return &api.RevokeReply{Index: 7}, nil
}

// connectOperator returns an operator's client of a cluster that has only this voter.
func connectOperator(t *testing.T, voter api.RulebookServer) *client.Client {
	file, err := cluster.New([]cluster.Replica{{Name: "a1", Site: "a", Client: "127.0.0.1:1", Peer: "127.0.0.1:2"}})
	must(t, err)
	authority, err := cluster.NewAuthority(file.ID)
	must(t, err)
	a1, err := authority.Issue(file, "a1", cluster.Voter)
	must(t, err)
	listener, server := bufconn.Listen(1<<16), grpc.NewServer(grpc.Creds(credentials.NewTLS(a1.ServerTLS())))
	api.RegisterRulebookServer(server, voter)
	go server.Serve(listener)
	t.Cleanup(server.Stop)

	config := client.Addresses("replica:1")
	config.Dial = func(ctx context.Context, _ client.Replica) (net.Conn, error) { return listener.DialContext(ctx) }
	config.Credentials, err = authority.Issue(file, "operator", cluster.Operator)
	must(t, err)
	c, err := client.New(config)
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestARenewalThatFailsDoesNotHoldUpARevocation(t *testing.T) {
	const allowed = 10 * time.Second
	refuse := func(code string) func(context.Context) error {
		return func(context.Context) error {
			return (&api.Refusal{Code: code, Message: code, Retryable: code == protocol.NoMajority}).Status(codes.Unavailable)
		}
	}
	for name, test := range map[string]struct {
		fail func(context.Context) error
		most time.Duration
	}{
		"it hangs":             {func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, allowed / 2},
		"it is put off always": {refuse(protocol.NoMajority), allowed / 2},
		"it is refused":        {refuse(api.CodeBadRequest), 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(time.Minute) }) // for the last timers
				voter := &poorRenewer{fail: test.fail}
				c := connectOperator(t, voter)
				ctx, cancel := context.WithTimeout(t.Context(), allowed)
				defer cancel()
				began := time.Now()
				index, err := c.Revoke(ctx, "olga")
				must(t, err)
				if took := time.Since(began); index != 7 || took > test.most || voter.renewals.Load() == 0 {
					t.Errorf("it revoked at index %d, after %v and %d attempts to renew", index, took, voter.renewals.Load())
				}
			})
		})
	}
}
