package server_test

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// justWoken is a voter at the end of a stall, before its next tick.
type justWoken struct{ server.Backend }

func (justWoken) MajorityHeardAt() time.Time { return time.Now().Add(-time.Minute) }

func TestAVoterIsNotReadyJustAfterAStall(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, false, "a", "a", "b")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	s := server.New(server.Config{Backend: justWoken{cluster.Replicas[0].Node}, Log: slog.New(slog.DiscardHandler)})
	go s.Serve(listener)
	t.Cleanup(s.Stop)
	newCurl(t, listener.Addr().String(), nil).want(t, `503 {"code":"joining"`, "GET /readyz", "")
}
