package server_test

import (
	"net"
	"path/filepath"
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/node/transport"
	"example.com/rulebook/internal/server/servertest"
)

// It could not tell whether the observer has been revoked.
func TestAReplicaThatDoesNotServeGivesAnObserverNoSnapshot(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a", "b", "c")
	file, key, listener := enrolObserver(t, c)
	mesh := transport.Start(transport.Config{Book: cluster.NewBook(file), Credentials: key, Listener: listener})
	defer mesh.Close()

	alone := c.Named("c3")
	offers := func() bool {
		conn, err := mesh.Dial(t.Context(), alone.Replica, "snapshot")
		must(t, err)
		defer conn.Close()
		n, _ := conn.Read(make([]byte, 1))
		return n > 0
	}
	servertest.Eventually(t, "it offers its snapshot", offers)
	alone.Peers.Shut()
	servertest.Eventually(t, "it knows that it is cut off", func() bool { return alone.Node.Status().State != status.Serving })
	if offers() {
		t.Error("it still offers its snapshot")
	}
}

// enrolObserver returns what an observer o1 needs in order to start.
func enrolObserver(t *testing.T, c *servertest.Cluster) (cluster.File, *cluster.Credentials, net.Listener) {
	authority, err := cluster.LoadAuthority(filepath.Join(c.Dir, cluster.AuthorityFolder))
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	file := c.File
	file.Observers = []cluster.Replica{{Name: "o1", Site: "a", Client: "127.0.0.1:1", Peer: listener.Addr().String()}}
	key, err := authority.Issue(file, "o1", cluster.Observer)
	must(t, err)
	return file, key, listener
}
