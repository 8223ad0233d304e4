package client_test

import (
	"context"
	"net"
	"sync"
	"testing"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// dialled counts a client's open connections, and notes where they have led.
type dialled struct {
	mu   sync.Mutex
	open map[net.Conn]bool
	to   map[string]bool
}

type countedConn struct {
	net.Conn
	by *dialled
}

func (c countedConn) Close() error {
	c.by.mu.Lock()
	defer c.by.mu.Unlock()
	delete(c.by.open, c.Conn)
	return c.Conn.Close()
}

func (d *dialled) observe(config *client.Config) {
	dial := config.Dial
	d.open, d.to = map[net.Conn]bool{}, map[string]bool{}
	config.Dial = func(ctx context.Context, to client.Replica) (net.Conn, error) {
		conn, err := dial(ctx, to)
		if err != nil {
			return nil, err
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		d.open[conn], d.to[to.Name] = true, true
		return countedConn{conn, d}, nil
	}
}

func (d *dialled) count() (open, replicas int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.open), len(d.to)
}

func TestASearchKeepsToItsConnectionsAndClosesThemAfterwards(t *testing.T) {
	cluster := servertest.Start(t, true, "a", "a", "a", "b", "c")
	var free, bounded dialled
	clients := []*client.Client{
		connect(t, cluster, "a", free.observe),
		connect(t, cluster, "a", bounded.observe, func(c *client.Config) { c.MaxConnections = 3 }),
	}
	loads := []*load{startLoad(t, clients[0], "ann"), startLoad(t, clients[1], "bob")}
	for _, r := range cluster.Replicas {
		r.Peers.Shut()
	}
	servertest.Eventually(t, "both have tried every replica, one of them with three connections", func() bool {
		all, _ := free.count()
		open, tried := bounded.count()
		return all == len(cluster.Replicas) && tried == len(cluster.Replicas) && open <= 3
	})
	for _, r := range cluster.Replicas {
		r.Peers.Open()
	}
	for _, l := range loads {
		l.advance(t)
		l.stop()
	}
	servertest.Eventually(t, "only the current replica and the standbys are left", func() bool {
		usual, _ := free.count()
		few, _ := bounded.count()
		return usual <= 4 && few <= 2
	})
}
