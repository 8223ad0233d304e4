package server_test

import (
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/rulebook/api/status"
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

// sleeper is an observer that still says that it serves, however long it has stood still.
type sleeper struct {
	server.Backend
	asleep sync.RWMutex
}

func (s *sleeper) Status() status.Status {
	s.asleep.RLock()
	defer s.asleep.RUnlock()
	own := s.Backend.Status()
	own.Role = status.Observer
	return own
}

func TestAnObserverIsNotReadyJustAfterAStall(t *testing.T) {
	t.Parallel()
	observer := &sleeper{Backend: servertest.Start(t, false, "a").Replicas[0].Node}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	s := server.New(server.Config{Backend: observer, Log: slog.New(slog.DiscardHandler)})
	go s.Serve(listener)
	t.Cleanup(s.Stop)
	c := newCurl(t, listener.Addr().String(), nil)
	ready := func() bool { got, _ := c.do("GET /readyz", ""); return strings.HasPrefix(got, "200 ") }
	servertest.Eventually(t, "it is ready", ready)
	observer.asleep.Lock()
	time.AfterFunc(3*time.Second, observer.asleep.Unlock) // the stall
	c.want(t, `503 {"code":"joining"`, "GET /readyz", "")
	servertest.Eventually(t, "it is ready again", ready)
}
