package server_test

import (
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// atATime is a replica whose front door reads a clock that the test sets.
type atATime struct {
	*node.Node
	now atomic.Int64
}

func (b *atATime) Now() time.Time { return time.Unix(0, b.now.Load()) }

func TestAResendOfARemovedMethodIsKnownUntilItsKeyGoes(t *testing.T) {
	r := servertest.Start(t, false, "a").Replicas[0]
	backend := &atATime{Node: r.Node}
	backend.now.Store(r.Node.Now().UnixNano())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	s := server.New(server.Config{Backend: backend, Log: slog.New(slog.DiscardHandler)})
	go s.Serve(listener)
	defer s.Stop()
	rpc := api.NewRulebookClient(dialPlain(t, listener.Addr().String()))
	send := func(key string, sequence uint64) (*api.Answer, error) {
		id := api.KeyID(key)
		c := &api.Command{Method: "old", Json: `{"account": "ann", "amount": 1}`, Id: id[:], Sequence: sequence, Deadline: r.Node.Now().Add(time.Minute).UnixNano()}
		if sequence == 0 {
			c.LifetimeSeconds = 25 * 60 * 60
		}
		return rpc.Call(t.Context(), c)
	}
	first, err := send("k", 0)
	must(t, err)
	_, err = send("file", 1)
	must(t, err)

	operator, err := client.New(client.Addresses(r.Client))
	must(t, err)
	defer operator.Close()
	_, err = operator.Upgrade(t.Context(), servertest.Module(t, "v2"), client.UpgradeOptions{}, nil)
	must(t, err)
	removed := time.Unix(0, r.Node.Catalog().Active().ActivatedAt)

	// Had the call come just before the upgrade, its key would be kept to the end of this minute, and a minute's grace.
	backend.now.Store(removed.Add(25 * time.Hour).Truncate(time.Minute).Add(2*time.Minute - 1).UnixNano())
	if again, err := send("k", 0); err != nil || again.Index != first.Index {
		t.Errorf("first %v, then %v (%v)", first, again, err)
	}
	backend.now.Store(removed.Add(29 * 24 * time.Hour).UnixNano())
	if _, err := send("file", 1); err != nil && strings.Contains(err.Error(), "has no method") {
		t.Errorf("a sequence's call that has run was refused: %v", err)
	}
	if _, err := send("k", 0); err == nil || !strings.Contains(err.Error(), "has no method") {
		t.Errorf("once no key can be kept, the method must be unknown, but: %v", err)
	}
}
