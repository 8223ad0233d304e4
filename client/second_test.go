package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

func TestADeadSecondConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	var latest atomic.Pointer[servertest.Valve]
	c := connect(t, servertest.Start(t, true, "a"), "a", func(config *client.Config) {
		dial := config.Dial
		config.Timeout = 25 * time.Second // less than the replica takes to give the connection up
		config.Dial = func(ctx context.Context, to client.Replica) (net.Conn, error) {
			conn, err := dial(ctx, to)
			if err != nil {
				return nil, err
			}
			valve := new(servertest.Valve)
			latest.Store(valve)
			return valve.Fit(conn), nil
		}
	})
	_, err := c.Versions(t.Context())
	must(t, err)
	latest.Load().Shut()
	_, err = c.Versions(t.Context())
	must(t, err)
}
