package client_test

import (
	"context"
	"net"
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// The connections of the first seconds go to an address that accepts them, and says nothing.
func TestTheSearchForAStatusDialsAgainAfterASilence(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, true, "a")
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer mute.Close()
	config, err := client.Load(filepath.Join(cluster.Dir, "operator"))
	must(t, err)
	began := time.Now()
	config.Dial = func(ctx context.Context, to client.Replica) (net.Conn, error) {
		if time.Since(began) < 4*time.Second {
			to.Address = mute.Addr().String()
		}
		return new(net.Dialer).DialContext(ctx, "tcp", to.Address)
	}
	c, err := client.New(config)
	must(t, err)
	defer c.Close()
	_, err = c.Status(t.Context(), "")
	must(t, err)
}
