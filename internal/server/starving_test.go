package server_test

import (
	"errors"
	"log/slog"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// swamped is a replica that other clients keep full, so that only its reserve has room.
type swamped struct{ *node.Node }

func (swamped) Submit(_ []byte, done func(machine.Receipt, error)) {
	done(machine.Receipt{}, &replica.Unserved{Code: protocol.Overloaded, Message: "others have taken all the room"})
}

// A real replica behaves like swamped. The simulator shows that it answers in time, in TestAFullReplicaAnswersAFirstCommand.
func TestAFullReplicaTakesOnlyFirstCommands(t *testing.T) {
	t.Parallel()
	n := servertest.Start(t, false, "a").Replicas[0].Node
	ping := (&machine.Command{Kind: machine.Ping}).Append(nil)
	large := (&machine.Command{Kind: machine.Call, Method: "add", Args: make([]byte, 64<<10)}).Append(nil)
	ordinary, first := make(chan error, 1), make(chan error, 1)
	n.Submit(ping, func(machine.Receipt, error) { // on the replica's loop, so that nothing is answered meanwhile
		for range 300 {
			n.Submit(large, func(machine.Receipt, error) {})
		}
		n.Submit(ping, func(_ machine.Receipt, err error) { ordinary <- err })
		n.SubmitFirst(ping, func(_ machine.Receipt, err error) { first <- err })
	})
	refused := func(err error) bool {
		var why *replica.Unserved
		return errors.As(err, &why) && !why.Unknown // which it is once the command has gone to the leader
	}
	if err := <-ordinary; !refused(err) {
		t.Errorf("an ordinary command got %v", err)
	}
	if err := <-first; refused(err) {
		t.Errorf("a first command got %v", err)
	}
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
