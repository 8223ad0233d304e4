package node

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/release"
)

// complaints is a log that keeps the messages of errors.
type complaints struct {
	slog.Handler
	mu   sync.Mutex
	text string
}

func (c *complaints) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelError
}

func (c *complaints) Handle(_ context.Context, r slog.Record) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.text += r.Message
	return nil
}

func (c *complaints) has(words string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return strings.Contains(c.text, words)
}

// No further change comes to prompt it.
func TestASaveThatFailedIsTriedAgain(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	eventually := func(what string, holds func() bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Errorf("never: %s", what)
				return
			}
		}
	}
	peers, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	dir := filepath.Join(t.TempDir(), "cluster")
	file, err := cluster.New([]cluster.Replica{{Name: "a1", Site: "a", Client: "127.0.0.1:1", Peer: peers.Addr().String()}})
	check(err)
	check(cluster.Init(dir, file))
	module, err := build.Module(t.Context(), "../server/servertest/testdata/v1")
	check(err)
	check(CreateDisks(dir, file, module, machine.Limits{}, release.Highest))
	data, log := cluster.DataDir(dir, "a1"), &complaints{Handler: slog.DiscardHandler}
	n, err := Start(Config{File: file, Self: 1, Data: data, Peers: peers, Log: slog.New(log), FeedBytes: 1 << 20})
	check(err)
	defer n.Close()
	eventually("it has settled", func() (settled bool) {
		check(n.ask(func() { settled = n.replica.Settled() }))
		return settled && n.Status().State == status.Serving
	})

	obstacles := []string{filepath.Join(data, votersName), n.revoked.path} // no file can replace a folder
	for _, path := range obstacles {
		check(os.Mkdir(path, 0o700))
	}
	list, err := file.FirstVoters().Apply(voters.Change{Step: voters.Admit, Member: voters.Member{Name: "a2", Site: "a", Client: "127.0.0.1:2", Peer: "127.0.0.1:3"}})
	check(err)
	for _, c := range []machine.Command{{Kind: machine.SetVoters, Voters: list}, {Kind: machine.Revoke, Name: "shop", By: "operator"}} {
		n.Submit(c.Append(nil), func(machine.Receipt, error) {})
	}
	eventually("both saves have failed", func() bool {
		return log.has("cannot save the latest voters") && log.has("cannot save which credentials")
	})
	for _, path := range obstacles {
		check(os.Remove(path))
	}
	eventually("the revocation is saved", func() bool { return slices.Equal(n.Status().Revoked, []string{"shop"}) })
	eventually("the voters are saved", func() bool {
		saved, err := LatestFile(file, data)
		return err == nil && len(saved.Replicas) == 2
	})
}
