package client_test

import (
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

func TestAScheduleIsKeptByDefault(t *testing.T) {
	c, ctx := connect(t, servertest.Start(t, true, "a"), "a"), t.Context()
	_, err := c.Upgrade(ctx, servertest.Module(t, "v2"), client.UpgradeOptions{}, nil)
	must(t, err)
	_, err = c.Upgrade(ctx, servertest.Module(t, "v3"), client.UpgradeOptions{At: c.Now().Add(time.Hour)}, nil)
	must(t, err)
	_, err = c.Upgrade(ctx, servertest.Module(t, "v1"), client.UpgradeOptions{}, nil)
	wantError(t, err, "schedule_voided", false)
	_, err = c.Rollback(ctx, 2)
	wantError(t, err, "schedule_voided", false)
	_, err = c.ForceRollback(ctx, 2)
	must(t, err)
}
