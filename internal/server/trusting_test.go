package server_test

import (
	"fmt"
	"log/slog"
	"net"
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// cramped is a replica on a machine with so many bytes of memory.
type cramped struct {
	server.Backend
	memory int64
}

func (c cramped) Status() status.Status {
	own := c.Backend.Status()
	own.Memory = c.memory
	return own
}

// Whatever quotas a cluster was made with, calls must be refused before its state outgrows its machines.
func TestTheStateNeverOutgrowsItsMachines(t *testing.T) {
	if known.Bug(t, `the state takes \d+ bytes, on a machine of`) {
		return
	}
	const memory = 16 << 20
	c := servertest.Start(t, true, "a")
	s := server.New(server.Config{Backend: cramped{c.Replicas[0].Node, memory}, Credentials: c.Credentials(t, "a1"), Log: slog.New(slog.DiscardHandler)})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go s.Serve(listener)
	defer s.Stop()
	caller := speaking(t, 2, listener.Addr().String(), c.Credentials(t, "caller").ClientTLS(""))
	for key := range 2 * memory / 100_000 {
		_, err := caller.do("POST /v1/call/pad", `{"amount": 100000}`, "Idempotency-Key", fmt.Sprint(key), "Idempotency-Lifetime", "3600")
		must(t, err)
	}
	var used int64
	for _, q := range c.Replicas[0].Node.Status().Quotas {
		used += q.Used
	}
	if used > memory {
		t.Errorf("the state takes %d bytes, on a machine of %d", used, memory)
	}
}
