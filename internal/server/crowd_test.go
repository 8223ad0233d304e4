package server_test

import (
	"log/slog"
	"net"
	"strings"
	"testing"

	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// A closed connection would come back with a handshake and all its calls, so open calls alone must close none.
func TestOpenCallsAreRefusedBeforeTheyFillTheBudget(t *testing.T) {
	t.Parallel()
	const budget, calls = 4 << 20, 1000 // which would take twice that
	cluster := servertest.Start(t, true, "a")
	backend := detained{cluster.Replicas[0].Node, make(chan func(), calls)}
	s := server.New(server.Config{Backend: backend, Credentials: cluster.Credentials(t, "a1"), Log: slog.New(slog.DiscardHandler), Budget: budget})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go s.Serve(listener)
	defer s.Stop()

	// start returns once a call has been taken, or has ended, and then says how.
	start := func(c curl) string {
		ended := make(chan string, 1)
		go func() {
			got, _ := c.do("POST /v1/call/add", `{"account": "ann"}`)
			ended <- got
		}()
		select {
		case <-backend.waiting:
			return "taken"
		case got := <-ended:
			return got
		}
	}
	busy := speaking(t, 2, listener.Addr().String(), cluster.Credentials(t, "caller").ClientTLS(""))
	for range calls {
		if got := start(busy); got != "taken" && !strings.HasPrefix(got, `503 {"code":"overloaded"`) {
			t.Fatalf("got %q", got)
		} else if got != "taken" {
			break
		}
	}
	other := speaking(t, 2, listener.Addr().String(), cluster.Credentials(t, "operator").ClientTLS(""))
	if got := start(other); got != "taken" {
		t.Errorf("another caller got %q", got)
	}
	if n := metric(t, other, "rulebook_evictions_total"); n != 0 {
		t.Errorf("%d connections were closed", n)
	}
}
