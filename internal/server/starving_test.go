package server_test

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/fair"
	"example.com/rulebook/internal/server/servertest"
)

// swamped is a replica that never gets round to large commands, so they keep it full.
type swamped struct {
	server.Backend
	bytes atomic.Int64
}

func (s *swamped) SubmitAll(calls order.Bundle) {
	if len(calls.Commands) < largeBytes {
		s.Backend.SubmitAll(calls)
	} else {
		s.bytes.Add(int64(len(calls.Commands)))
	}
}

const largeBytes = 16 << 10

// swamp fills a replica with large commands, on as many streams as that takes, and returns the refusal of one more.
func swamp(t *testing.T, rpc api.RulebookClient, backend *swamped) *api.Refusal {
	large := &api.Command{Method: "add", Arguments: make([]byte, largeBytes-len("add"))}
	for range 4 {
		stream, err := rpc.Stream(t.Context())
		must(t, err)
		for range fair.Room / 4 / largeBytes {
			must(t, stream.Send(&api.Commands{Commands: []*api.Command{large}}))
		}
	}
	servertest.Eventually(t, "the replica is full", func() bool { return backend.bytes.Load() >= fair.Room })
	stream, err := rpc.Stream(t.Context())
	must(t, err)
	for range fair.Room / 4 / largeBytes {
		must(t, stream.Send(&api.Commands{Commands: []*api.Command{large}}))
	}
	return nextAnswer(t, stream).Refusal
}

func nextAnswer(t *testing.T, stream api.Rulebook_StreamClient) *api.Answer {
	for {
		got, err := stream.Recv()
		if must(t, err); len(got.Answers) > 0 {
			return got.Answers[0]
		}
	}
}

func TestEveryConnectionIsServedByAReplicaThatOthersKeepFull(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, true, "a")
	backend := &swamped{Backend: cluster.Replicas[0].Node}
	s := server.New(server.Config{Backend: backend, Credentials: cluster.Credentials(t, "a1"), Log: slog.New(slog.DiscardHandler)})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go s.Serve(listener)
	defer s.Stop()
	address := listener.Addr().String()
	connect := func(name string) api.RulebookClient {
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(cluster.Credentials(t, name).ClientTLS(""))), grpc.WithNoProxy())
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		return api.NewRulebookClient(conn)
	}
	if refusal := swamp(t, connect("caller"), backend); refusal.GetCode() != api.CodeOverloaded || !refusal.Retryable || refusal.Unknown {
		t.Fatalf("a full replica said %v", refusal)
	}
	if took := backend.bytes.Load(); took > fair.Room*5/4 {
		t.Errorf("the replica took %d bytes", took)
	}
	for _, version := range []int{1, 2} {
		c := speaking(t, version, address, cluster.Credentials(t, "caller").ClientTLS(""))
		for _, line := range []string{"GET /v1/describe", "POST /v1/call/add", "POST /v1/call/add"} {
			c.want(t, `200 {`, line, `{"account": "ann"}`)
		}
	}
	rpc := connect("operator")
	stream, err := rpc.Stream(t.Context())
	must(t, err)
	for tag := range uint64(2) {
		must(t, stream.Send(&api.Commands{Commands: []*api.Command{{Tag: tag, Method: "add", Json: `{"account": "ann"}`}}}))
		if refusal := nextAnswer(t, stream).Refusal; refusal != nil {
			t.Errorf("a stream's only command got %v", refusal)
		}
	}
	if _, err := rpc.Revoke(t.Context(), &api.RevokeRequest{Name: "mallory"}); err != nil {
		t.Errorf("an operator's command got %v", err)
	}
}
