package cli

import (
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// fading is a replica that serves in only so many more statuses.
type fading struct {
	server.Backend
	left atomic.Int64
}

func (f *fading) Status() status.Status {
	own := f.Backend.Status()
	if f.left.Add(-1) < 0 {
		own.State = status.Joining
	}
	return own
}

// It replaces the standard output, so it must not run in parallel.
func TestAWaitThatSucceedsShowsEveryVoterServing(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	replica := &fading{Backend: servertest.Start(t, false, "a", "b").Replicas[0].Node}
	s := server.New(server.Config{Backend: replica, Log: slog.New(slog.DiscardHandler)})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	go s.Serve(listener)
	defer s.Stop()
	printed, err := os.Create(filepath.Join(t.TempDir(), "printed"))
	must(err)
	defer printed.Close()

	var statuses int64
	wait := statusCommand{target: target{Addr: []string{listener.Addr().String()}, Timeout: time.Minute}, Wait: time.Nanosecond}
	servertest.Eventually(t, "it serves for just long enough", func() bool {
		defer func(usual *os.File) { os.Stdout = usual }(os.Stdout)
		os.Stdout, statuses = printed, statuses+1
		replica.left.Store(statuses)
		return wait.Run(t.Context(), new(output)) == nil
	})
	text, err := os.ReadFile(printed.Name())
	if must(err); !strings.HasPrefix(string(text), "2 of 2 replicas are serving") {
		t.Errorf("the wait succeeded, and printed:\n%s", text)
	}
}
