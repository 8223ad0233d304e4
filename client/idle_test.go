package client_test

import (
	"testing"
	"time"

	"example.com/rulebook/internal/server/servertest"
)

func TestAnIdleClientAwayFromHomeLeavesTheLogAlone(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, true, "a", "b", "c")
	c := connect(t, cluster, "a")
	cluster.Named("a1").Stop()
	_, err := c.Versions(t.Context())
	must(t, err)
	index, since := uint64(0), time.Now()
	servertest.Eventually(t, "the index stands still", func() bool {
		if now := cluster.Named("b2").Node.Status().Index; now != index {
			index, since = now, time.Now()
		}
		return time.Since(since) > 3*time.Second
	})
}
