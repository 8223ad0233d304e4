package server_test

import (
	"log/slog"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// swamped is a replica at which other clients' large commands always arrive first, and take all the room.
type swamped struct{ *node.Node }

func (s swamped) Submit(command []byte, done func(machine.Receipt, error)) {
	s.afterOthers(func() { s.Node.Submit(command, done) })
}

func (s swamped) SubmitFirst(command []byte, done func(machine.Receipt, error)) {
	s.afterOthers(func() { s.Node.SubmitFirst(command, done) })
}

// afterOthers works on the replica's loop, so that none of the others is answered meanwhile.
func (s swamped) afterOthers(submit func()) {
	large := (&machine.Command{Kind: machine.Call, Method: "add", Args: make([]byte, 64<<10)}).Append(nil)
	s.Node.Submit((&machine.Command{Kind: machine.Ping}).Append(nil), func(machine.Receipt, error) {
		for range 300 {
			s.Node.Submit(large, func(machine.Receipt, error) {})
		}
		submit()
	})
}

func TestEveryConnectionIsServedByAReplicaThatOthersKeepFull(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, true, "a")
	s := server.New(server.Config{Backend: swamped{cluster.Replicas[0].Node}, Credentials: cluster.Credentials(t, "a1"), Log: slog.New(slog.DiscardHandler)})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go s.Serve(listener)
	defer s.Stop()
	address := listener.Addr().String()
	for _, version := range []int{1, 2} {
		c := speaking(t, version, address, cluster.Credentials(t, "caller").ClientTLS(""))
		for _, line := range []string{"GET /v1/describe", "POST /v1/call/add", "POST /v1/call/add"} {
			c.want(t, `200 {`, line, `{"account": "ann"}`)
		}
	}
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(cluster.Credentials(t, "operator").ClientTLS(""))), grpc.WithNoProxy())
	must(t, err)
	defer conn.Close()
	rpc := api.NewRulebookClient(conn)
	stream, err := rpc.Stream(t.Context())
	must(t, err)
	for tag := range uint64(2) {
		must(t, stream.Send(&api.Commands{Commands: []*api.Command{{Tag: tag, Method: "add", Json: `{"account": "ann"}`}}}))
		got := new(api.Answers)
		for len(got.Answers) == 0 {
			got, err = stream.Recv()
			must(t, err)
		}
		if refusal := got.Answers[0].Refusal; refusal != nil {
			t.Errorf("a stream's only command got %v", refusal)
		}
	}
	if _, err := rpc.Revoke(t.Context(), &api.RevokeRequest{Name: "mallory"}); err != nil {
		t.Errorf("an operator's command got %v", err)
	}
}
