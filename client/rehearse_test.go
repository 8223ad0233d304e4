package client_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// onceRehearsing returns a report that runs f as the rehearsal begins.
func onceRehearsing(f func()) func(client.Progress) {
	var once sync.Once
	return func(p client.Progress) {
		if p.Phase == client.Rehearsing {
			once.Do(f)
		}
	}
}

func TestRehearsalThroughTrouble(t *testing.T) {
	cluster := servertest.Start(t, true, "a", "b", "c")
	c, module := connect(t, cluster, "a"), servertest.Module(t, "v2")
	_, err := c.Call(t.Context(), "old", change{Account: "ann", Amount: 1}, nil)
	must(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	if _, err := c.Rehearse(ctx, module, client.UpgradeOptions{}, onceRehearsing(cancel)); err == nil {
		t.Error("a cancelled rehearsal made a plan")
	}

	plan, err := c.Rehearse(t.Context(), module, client.UpgradeOptions{}, onceRehearsing(cluster.Named("c3").Stop))
	must(t, err)
	if len(plan.Replicas) != 2 || len(plan.Blocks) != 1 || plan.Blocks[0].Code != "method_broken" || !strings.Contains(plan.Warnings[len(plan.Warnings)-1], "without c3") {
		t.Errorf("got %+v", plan)
	}
	if m := plan.Commands.Methods; len(m) != 1 || m[0].NewFailures != 1 || m[0].Examples[0].New.Reason != "unknown_method" {
		t.Errorf("a method that is gone was reported as %+v", m)
	}

	// A plan is only ever about the version that is active.
	_, err = c.Rehearse(t.Context(), module, client.UpgradeOptions{}, onceRehearsing(func() {
		_, err := c.Upgrade(t.Context(), module, client.UpgradeOptions{}, nil)
		must(t, err)
	}))
	wantError(t, err, "wrong_predecessor", false)
}
