package node

import (
	"log/slog"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
)

// Each of two voters is given the names while it is alone, and is restarted before either can lead.
func TestOwedRevocationsOutlastARestartAndSpareVoters(t *testing.T) {
	var replicas []cluster.Replica
	var ports []*net.TCPListener
	for _, name := range []string{"a1", "a2"} {
		port, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		must(t, err)
		defer port.Close()
		ports, replicas = append(ports, port), append(replicas, cluster.Replica{Name: name, Site: "a", Client: "127.0.0.1:" + name[1:], Peer: port.Addr().String()})
	}
	dir := filepath.Join(t.TempDir(), "cluster")
	file, err := cluster.New(replicas)
	must(t, err)
	must(t, cluster.Init(dir, file))
	module, err := build.Module(t.Context(), "../server/servertest/testdata/v1")
	must(t, err)
	must(t, CreateDisks(dir, file, module, settings.Limits{}, release.Highest))
	start := func(i int) *Node {
		socket, err := ports[i].File() // a copy, so that the port stays ours between two boots
		must(t, err)
		defer socket.Close()
		peers, err := net.FileListener(socket)
		must(t, err)
		n, err := Start(Config{File: file, Self: i + 1, Data: cluster.DataDir(dir, replicas[i].Name), Peers: peers, Log: slog.New(slog.DiscardHandler), FeedBytes: 1 << 20})
		must(t, err)
		t.Cleanup(n.Close)
		return n
	}
	saved := func(n *Node) string {
		text, _ := durable.ReadChecked(n.owed.path)
		return string(text)
	}
	for i := range replicas {
		n := start(i)
		must(t, n.RevokeFirst("operator", []string{"a2", "operator", "shop"}))
		eventually(t, "the names are saved", func() bool { return strings.Contains(saved(n), "shop") })
		n.Close()
	}
	for _, n := range []*Node{start(0), start(1)} {
		eventually(t, "nothing is owed", func() bool { return saved(n) == "{}" })
		revoked := n.Catalog().Revoked
		if !slices.Equal(slices.Collect(maps.Keys(revoked)), []string{"shop"}) || revoked["shop"].Index != 1 || revoked["shop"].By != "operator" {
			t.Errorf("%s has revoked %v", n.name, revoked)
		}
	}
}
