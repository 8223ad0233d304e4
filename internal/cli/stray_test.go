package cli

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// straying holds back the first copy of an activation, has the second refused as not staged, and then interrupts the operator.
type straying struct {
	server.Backend
	module    protocol.Hash
	interrupt func()

	mu      sync.Mutex
	stray   []byte
	refused bool
}

func (s *straying) Submit(command []byte, done func(machine.Receipt, error)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.refused:
		s.interrupt()
	case !bytes.Contains(command, []byte("the activation")):
	case s.stray == nil:
		s.stray = bytes.Clone(command)
		done(machine.Receipt{}, errors.New("its leader has gone"))
		return
	default:
		command, s.refused = bytes.Replace(command, s.module[:], bytes.Repeat([]byte{1}, len(s.module)), 1), true
	}
	s.Backend.Submit(command, done)
}

func TestAnUpgradeRemembersThatACopyIsAstray(t *testing.T) {
	node, module := servertest.Start(t, false, "a").Replicas[0].Node, servertest.Module(t, "v2")
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	replica := &straying{Backend: node, module: protocol.HashOf(module), interrupt: interrupt}
	cluster, err := client.New(client.Addresses(doctored{Backend: replica, status: func(*status.Status) {}}.serve(t)))
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	progress, err := cluster.Upgrade(ctx, module, client.UpgradeOptions{Rehearsal: "the activation"}, nil)
	failure, ok := errors.AsType[*client.Error](err)
	if !ok {
		t.Fatalf("got %v", err)
	}

	replica.mu.Lock()
	node.Submit(replica.stray, func(machine.Receipt, error) {})
	replica.mu.Unlock()
	servertest.Eventually(t, "the stray copy has taken effect", func() bool { return len(node.Catalog().Versions) == 2 })
	if said := aftermath(progress, failure); !strings.Contains(said, "may yet happen") {
		t.Errorf("the operator was told: %v. %s", failure, said)
	}
}

func TestNoRefusalHidesAnActivationInDoubt(t *testing.T) {
	for _, code := range []string{protocol.AlreadyScheduled, protocol.RepairNeeded, client.CodeRecordsStuck} {
		if said := aftermath(client.Progress{}, &client.Error{Code: code, Unknown: true}); !strings.Contains(said, "may yet happen") {
			t.Errorf("%s: %s", code, said)
		}
	}
}
