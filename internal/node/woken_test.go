package node

import (
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/node/transport"
	"example.com/rulebook/internal/release"
)

// It may have been cut off meanwhile, and the observer revoked.
func TestAVoterThatHasJustWokenGivesAnObserverNoSnapshot(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listen := func() net.Listener {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		check(err)
		return l
	}
	dir, voterPort, observerPort := filepath.Join(t.TempDir(), "cluster"), listen(), listen()
	file, err := cluster.New([]cluster.Replica{{Name: "a1", Site: "a", Client: "127.0.0.1:1", Peer: voterPort.Addr().String()}})
	check(err)
	check(cluster.Init(dir, file))
	module, err := build.Module(t.Context(), "../server/servertest/testdata/v1")
	check(err)
	check(CreateDisks(dir, file, module, settings.Limits{}, release.Highest))
	authority, err := cluster.LoadAuthority(filepath.Join(dir, cluster.AuthorityFolder))
	check(err)
	key, err := authority.Issue(file, "a1", cluster.Voter)
	check(err)
	var wokeAgo atomic.Int64
	wokeAgo.Store(int64(time.Hour))
	n, err := Start(Config{
		File: file, Self: 1, Credentials: key, Data: cluster.DataDir(dir, "a1"), Peers: voterPort, Log: slog.New(slog.DiscardHandler), FeedBytes: 1 << 20,
		stalledSince: func(then time.Time) bool { return time.Since(then) > time.Duration(wokeAgo.Load()) },
	})
	check(err)
	defer n.Close()

	file.Observers = []cluster.Replica{{Name: "o1", Site: "a", Client: "127.0.0.1:2", Peer: observerPort.Addr().String()}}
	key, err = authority.Issue(file, "o1", cluster.Observer)
	check(err)
	mesh := transport.Start(transport.Config{Book: cluster.NewBook(file), Credentials: key, Listener: observerPort})
	defer mesh.Close()
	offers := func() bool {
		conn, err := mesh.Dial(t.Context(), file.Voter(1), "snapshot")
		if err != nil {
			return false
		}
		defer conn.Close()
		read, _ := conn.Read(make([]byte, 1))
		return read > 0
	}
	for deadline := time.Now().Add(2 * time.Minute); !offers(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never offers its snapshot")
		}
	}
	if wokeAgo.Store(int64(2 * time.Second)); offers() {
		t.Error("it offers its snapshot two seconds after a stall")
	}
}
