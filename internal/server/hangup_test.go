package server_test

import (
	"crypto/tls"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/server/fair"
	"example.com/rulebook/internal/server/servertest"
)

// A place that was never given back would be lost to its caller until the replica restarted.
func TestACallHoldsItsPlaceUntilItEndsThoughItsConnectionHasGone(t *testing.T) {
	t.Parallel()
	l, config := startLaggard(t, servertest.Start(t, true, "a"), true)
	overHTTP2 := func() (hangUp func()) {
		conn, err := tls.Dial("tcp", l.address, config)
		must(t, err)
		go callHTTP2(conn, 1, func() bool { return true })
		return func() { conn.Close() }
	}
	onAStream := func() (hangUp func()) {
		conn, err := grpc.NewClient(l.address, grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithNoProxy())
		must(t, err)
		stream, err := api.NewRulebookClient(conn).Stream(t.Context())
		must(t, err)
		must(t, stream.Send(&api.Commands{Commands: []*api.Command{{Method: "add"}}}))
		return func() { conn.Close() }
	}
	for _, call := range []func() func(){overHTTP2, onAStream} {
		hangUp := call()
		held := <-l.held
		hangUp()
		servertest.Eventually(t, "the connection has gone", func() bool { return l.server.BudgetHeld() == 0 })
		if l.server.QueueRoom() == fair.Room {
			t.Error("a call that still waits in the replica takes no room")
		}
		held.done(machine.Receipt{Index: 1, Version: 1}, nil)
		servertest.Eventually(t, "the room is given back", func() bool { return l.server.QueueRoom() == fair.Room })
	}
}
