package server_test

import (
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/server/servertest"
)

func dial(t *testing.T, cluster *servertest.Cluster, member string) *grpc.ClientConn {
	security := credentials.NewTLS(cluster.Credentials(t, member).ClientTLS(""))
	conn, err := grpc.NewClient(cluster.Replicas[0].Client, grpc.WithTransportCredentials(security),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithNoProxy())
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func open(t *testing.T, rpc api.RulebookClient, commands ...*api.Command) api.Rulebook_StreamClient {
	stream, err := rpc.Stream(t.Context())
	must(t, err)
	must(t, stream.Send(&api.Commands{Commands: commands}))
	return stream
}

// drain returns a stream's answers by tag, and why it ended.
func drain(stream api.Rulebook_StreamClient) (map[uint64]*api.Answer, error) {
	answers := map[uint64]*api.Answer{}
	for {
		message, err := stream.Recv()
		if err != nil {
			return answers, err
		}
		for _, a := range message.Answers {
			answers[a.Tag] = a
		}
	}
}

func wantRefusal(t *testing.T, err error, grpcCode codes.Code, code string) {
	t.Helper()
	if status.Code(err) != grpcCode || api.RefusalOf(err).GetCode() != code {
		t.Errorf("got %v, want %v and %s", err, grpcCode, code)
	}
}

func TestGRPC(t *testing.T) {
	cluster := servertest.Start(t, true, "a")
	conn, ctx := dial(t, cluster, "caller"), t.Context()
	rpc := api.NewRulebookClient(conn)
	add := &api.Command{Method: "add", Json: `{"account": "ann", "amount": 5}`}

	t.Run("unary", func(t *testing.T) {
		answer, err := rpc.Call(ctx, add)
		if must(t, err); answer.Json != `{"balance":5}` || answer.Outcome != api.Outcome_OUTCOME_OK {
			t.Errorf("got %v", answer)
		}
		_, err = rpc.Call(ctx, &api.Command{Method: "nope"})
		wantRefusal(t, err, codes.NotFound, "unknown_method")
	})
	t.Run("health and reflection", func(t *testing.T) {
		servertest.Eventually(t, "it is healthy", func() bool {
			reply, _ := healthpb.NewHealthClient(conn).Check(ctx, &healthpb.HealthCheckRequest{})
			return reply.GetStatus() == healthpb.HealthCheckResponse_SERVING
		})
		stream, err := reflectionpb.NewServerReflectionClient(conn).ServerReflectionInfo(ctx)
		must(t, err)
		must(t, stream.Send(&reflectionpb.ServerReflectionRequest{MessageRequest: &reflectionpb.ServerReflectionRequest_ListServices{}}))
		list, err := stream.Recv()
		if must(t, errors.Join(err, stream.CloseSend())); !strings.Contains(list.String(), "rulebook.v1.Rulebook") {
			t.Errorf("got %v", list)
		}
	})
	t.Run("roles", func(t *testing.T) {
		chunk := &api.Chunk{Module: protocol.Hash{}.String(), Size: 1, Data: []byte{1}}
		_, err := rpc.Stage(ctx, chunk)
		wantRefusal(t, err, codes.PermissionDenied, "forbidden")
		_, err = rpc.Activate(ctx, &api.Activation{Module: chunk.Module, Replaces: 1})
		wantRefusal(t, err, codes.PermissionDenied, "forbidden")
		_, err = rpc.Rollback(ctx, &api.RollbackRequest{Replaces: 1})
		wantRefusal(t, err, codes.PermissionDenied, "forbidden")
		_, err = rpc.Steer(ctx, &api.SteerRequest{Action: api.Action_ACTION_PAUSE})
		wantRefusal(t, err, codes.PermissionDenied, "forbidden")
		_, err = rpc.Download(ctx, &api.DownloadRequest{Version: 1})
		wantRefusal(t, err, codes.PermissionDenied, "forbidden")
		_, err = rpc.Cue(ctx, &api.CueRequest{})
		wantRefusal(t, err, codes.PermissionDenied, "forbidden")
		_, err = rpc.PostPlan(ctx, &api.Plan{Json: "{}"})
		wantRefusal(t, err, codes.PermissionDenied, "forbidden")
		rehearsal, err := rpc.Rehearse(ctx)
		must(t, err)
		_, err = rehearsal.Recv()
		wantRefusal(t, err, codes.PermissionDenied, "forbidden")
		_, err = api.NewRulebookClient(dial(t, cluster, "operator")).Stage(ctx, chunk)
		wantRefusal(t, err, codes.InvalidArgument, "bad_chunk")

		replica := api.NewRulebookClient(dial(t, cluster, "a1"))
		_, err = replica.Call(ctx, add)
		wantRefusal(t, err, codes.PermissionDenied, "forbidden")
		stream := open(t, replica, add)
		must(t, stream.CloseSend())
		if answers, _ := drain(stream); answers[0].GetRefusal().GetCode() != "forbidden" {
			t.Errorf("got %v", answers)
		}
	})
	t.Run("a bad command spoils no other", func(t *testing.T) {
		commands := []*api.Command{
			{Method: "get", Json: `{"account": "ann"}`},
			{},
			{Method: "nope", Json: `{}`},
			{Method: "add", Arguments: []byte{0xff}},
			{Method: "add", Id: []byte{1}},
			{Method: "add", Id: make([]byte, 16)},
			{Method: "add", Arguments: []byte{0}, Json: `{}`},
			{Method: "add", Id: []byte("0123456789abcdef"), Deadline: 1<<63 - 1},
			{Method: "garble"},
		}
		want := []string{"", "bad_request", "unknown_method", "bad_arguments", "bad_request", "bad_request", "bad_request", "deadline_too_far", ""}
		for i, c := range commands {
			c.Tag = uint64(i)
		}
		stream := open(t, rpc, commands...)
		must(t, stream.CloseSend())
		answers, err := drain(stream)
		if err != io.EOF || len(answers) != len(want) || answers[0].Json != `{"balance":5}` {
			t.Fatalf("got %v, then %v", answers, err)
		}
		for i, code := range want {
			if got := answers[uint64(i)]; got.Refusal.GetCode() != code {
				t.Errorf("%v got %v, want %q", commands[i], got, code)
			}
		}
	})
	t.Run("oversized messages", func(t *testing.T) {
		_, err := drain(open(t, rpc, make([]*api.Command, api.MaxMessageCommands+1)...))
		wantRefusal(t, err, codes.InvalidArgument, "too_large")
		_, err = rpc.Call(ctx, &api.Command{Method: "add", Arguments: make([]byte, api.MaxMessageBytes)})
		wantRefusal(t, err, codes.ResourceExhausted, "")
	})
	t.Run("a client that does not read holds a bounded amount", func(t *testing.T) {
		const n, size = 1500, 16_000
		var commands []*api.Command
		for tag := range uint64(n) {
			commands = append(commands, &api.Command{Tag: tag, Method: "pad", Json: `{"amount": 16000}`})
		}
		stream := open(t, api.NewRulebookClient(dial(t, cluster, "caller")),
			append(commands, &api.Command{Tag: n, Method: "add", Json: `{"account": "last", "amount": 1}`})...)
		must(t, stream.CloseSend())
		servertest.Eventually(t, "others see its last command", func() bool {
			answer, _ := rpc.Call(ctx, &api.Command{Method: "get", Json: `{"account": "last"}`})
			return answer.GetJson() == `{"balance":1}`
		})
		answers, _ := drain(stream)
		held := 0
		for _, a := range answers {
			if a.Refusal == nil {
				held += size
			} else if a.Refusal.Code != "overloaded" || !a.Refusal.Unknown {
				t.Fatalf("got %v", a)
			}
		}
		if len(answers) != n+1 || held < 8<<20 || held > 10<<20 {
			t.Errorf("%d answers, with %d bytes of replies", len(answers), held)
		}
	})
	t.Run("stopping answers what it took", func(t *testing.T) {
		mute, err := net.Dial("tcp", cluster.Replicas[0].Client)
		must(t, err)
		defer mute.Close()
		stream := open(t, rpc, add)
		_, err = stream.Recv()
		must(t, err)
		cluster.Replicas[0].Server.Stop()
		_, err = drain(stream)
		wantRefusal(t, err, codes.Unavailable, "stopping")
		if _, err := mute.Read(make([]byte, 1)); err == nil {
			t.Error("a connection that never spoke is still open")
		}
	})
}

func TestAMalformedPathEndsOnlyItsCall(t *testing.T) {
	conn := dial(t, servertest.Start(t, true, "a"), "caller")
	for _, path := range []string{"", "/", "/Ping", "rulebook.v1.Rulebook/Ping", "/nobody/Ping"} {
		if err := conn.Invoke(t.Context(), path, new(api.PingRequest), new(api.PingReply)); status.Code(err) != codes.Unimplemented {
			t.Errorf("%q got %v", path, err)
		}
	}
	_, err := api.NewRulebookClient(conn).Ping(t.Context(), new(api.PingRequest))
	must(t, err)
}

// The port's first settings allow more calls at once than gRPC's, which follow the first request.
func TestABurstOfGRPCCallsOnANewConnectionIsAnswered(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, true, "a")
	for range 10 {
		rpc := api.NewRulebookClient(dial(t, cluster, "caller"))
		var all sync.WaitGroup
		for range 1000 {
			all.Go(func() {
				if _, err := rpc.Ping(t.Context(), &api.PingRequest{}); err != nil {
					t.Error(err)
				}
			})
		}
		all.Wait()
	}
}
