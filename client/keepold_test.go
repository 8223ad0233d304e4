package client_test

import (
	"errors"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// The replica might be of release 1.2.0, and rewrite the records with nothing kept. So the client must not even begin.
func TestKeepOldIsNotSentBelowItsLevel(t *testing.T) {
	c := connect(t, servertest.StartAt(t, 3, true, "a"), "a")
	progress, err := c.Upgrade(t.Context(), servertest.Module(t, "v2"), client.UpgradeOptions{KeepOld: true}, nil)
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != protocol.WrongLevel || progress.Phase != "" {
		t.Errorf("got %v, in the phase %q", err, progress.Phase)
	}
}
