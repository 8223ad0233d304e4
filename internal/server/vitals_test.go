package server_test

import (
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// reticent is a replica that gives its status only while the test lets it.
type reticent struct {
	*node.Node
	mayTell chan struct{}
}

func (b reticent) Status() status.Status {
	b.mayTell <- struct{}{}
	return b.Node.Status()
}

// No budget counts a report while it is being made, so a caller may have only a few under way.
func TestACallerGathersFewVitalsAtOnce(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a")
	c.Admit(t, "grafana", cluster.Grant{Reads: []cluster.Topic{cluster.Status}})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	backend := reticent{c.Replicas[0].Node, make(chan struct{}, 1)} // with room for the server's own first look
	s := server.New(server.Config{Backend: backend, Credentials: c.Credentials(t, "a1"), Log: slog.New(slog.DiscardHandler)})
	go s.Serve(listener)
	defer s.Stop()
	defer func() {
		go func() {
			for range backend.mayTell {
			}
		}()
	}()

	web, answers := speaking(t, 2, listener.Addr().String(), c.Credentials(t, "grafana").ClientTLS("")), make(chan string, 9)
	for range cap(answers) {
		go func() {
			got, _ := web.do("GET /v1/vitals?seconds=600", "")
			answers <- got
		}()
	}
	select {
	case got := <-answers:
		if !strings.HasPrefix(got, `503 {"code":"overloaded"`) {
			t.Errorf("the ninth request got %q", got)
		}
	case <-time.After(time.Minute):
		t.Error("nine requests were let in at once")
	}
}
