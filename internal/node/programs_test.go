package node

import (
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/loop"
	"example.com/rulebook/internal/sandbox"
)

func TestAStopWaitsForNoCompilation(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	port, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	dir := filepath.Join(t.TempDir(), "cluster")
	file, err := cluster.New([]cluster.Replica{{Name: "a1", Site: "a", Client: "127.0.0.1:1", Peer: port.Addr().String()}})
	check(err)
	check(cluster.Init(dir, file))
	module, err := build.Module(t.Context(), "../server/servertest/testdata/v1")
	check(err)
	check(CreateDisks(dir, file, module, machine.Limits{}, release.Highest))
	n, err := Start(Config{File: file, Self: 1, Data: cluster.DataDir(dir, "a1"), Peers: port, Log: slog.New(slog.DiscardHandler), FeedBytes: 1 << 20})
	check(err)
	defer n.Close()
	for n.Status().State != status.Serving {
		time.Sleep(10 * time.Millisecond)
	}

	const modules = 3
	begun, end := make(chan struct{}, modules), make(chan struct{})
	defer close(end)
	n.programs.load = func([]byte, sandbox.Options) (*sandbox.Program, error) {
		begun <- struct{}{}
		<-end
		return nil, errors.New("the test is over")
	}
	for i := range byte(modules) {
		n.world.Do(loop.CompileLane, func() func() { n.programs.Load(protocol.Hash{i}, nil); return nil })
	}
	<-begun
	closed := make(chan struct{})
	go func() { n.Close(); close(closed) }()
	select {
	case <-closed:
	case <-time.After(time.Minute):
		t.Fatal("the stop waits for the compiler")
	}
	if len(begun) > 0 {
		t.Error("a compilation began during the stop")
	}
}
