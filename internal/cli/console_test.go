package cli

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// answering returns a replica that gives every request one code, and its own name.
func answering(t *testing.T, name string, code int) client.Replica {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(code)
		io.WriteString(w, name)
	}))
	t.Cleanup(server.Close)
	return client.Replica{Name: name, Address: server.Listener.Addr().String()}
}

func (r *relay) get(path string) (code int, from string) {
	response := httptest.NewRecorder()
	r.handler(true).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "http://localhost:7099"+path, nil))
	return response.Code, response.Body.String()
}

func TestTheConsoleLeavesAReplicaThatDoesNotServe(t *testing.T) {
	cutOff := answering(t, "a1", http.StatusServiceUnavailable)
	r := newRelay(client.Config{Replicas: []client.Replica{cutOff, answering(t, "b1", http.StatusOK)}})
	for _, step := range [][2]string{{"/readyz", "a1"}, {"/v1/versions", "b1"}, {"/readyz", "b1"}} {
		if _, from := r.get(step[0]); from != step[1] {
			t.Errorf("%s came from %s, want %s", step[0], from, step[1])
		}
	}
	r = newRelay(client.Config{Replicas: []client.Replica{cutOff, {Address: "127.0.0.1:0"}}})
	if code, from := r.get("/v1/versions"); code != http.StatusServiceUnavailable || from != "a1" {
		t.Errorf("with none that serves, got %d %s", code, from)
	}
}

func TestTheConsoleFollowsTheVoters(t *testing.T) {
	newcomer := answering(t, "a2", http.StatusOK)
	address := doctored{Backend: servertest.Start(t, false, "a").Replicas[0].Node, status: func(s *status.Status) {
		s.Alarms, s.Voters.Changes = nil, 5
		s.Voters.Members = []voters.Member{{Name: "a1", Stage: voters.Removed}, {Name: "a2", Client: newcomer.Address}}
	}}.serve(t)
	config := client.Config{Replicas: []client.Replica{{Name: "a1", Address: address}}, Pinned: true}
	r := newRelay(config)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go r.follow(ctx, config, 10*time.Millisecond)
	servertest.Eventually(t, "the console asks the newcomer", func() bool {
		_, from := r.get("/livez")
		return from == "a2"
	})
}
