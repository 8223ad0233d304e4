package cli

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/server/servertest"
)

// No voter knows of the observer: only the operator's file lists it.
func TestAnObserverThatNobodyFeedsIsHeeded(t *testing.T) {
	c := servertest.StartAt(t, release.LowestServed, false, "a")
	address := doctored{Backend: c.Replicas[0].Node, status: func(s *status.Status) {
		s.Name, s.Levels.Highest, s.Memory = "o1", release.LowestServed, 1<<20
	}}.serve(t)
	file, path := c.File, filepath.Join(t.TempDir(), cluster.FileName)
	file.Observers = []cluster.Replica{{Name: "o1", Site: "a", Client: address, Peer: "127.0.0.1:1"}}
	if err := file.Save(path); err != nil {
		t.Fatal(err)
	}
	flags := target{Credentials: path, Timeout: time.Minute}

	raise := levelCommand{Raise: release.Highest, consent: consent{Yes: true}, target: flags}
	if err := raise.Run(t.Context(), new(output)); err == nil || !strings.Contains(err.Error(), "replica o1 runs") {
		t.Errorf("the raise: %v", err)
	}
	lower := quotasCommand{Records: 1 << 20, Receipts: 1 << 20, LongReceipts: 1 << 20, target: flags}
	if err := lower.Run(t.Context(), new(output)); err != nil {
		t.Errorf("lower quotas: %v", err)
	}
	higher := quotasCommand{Records: 2 << 20, target: flags}
	if err := higher.Run(t.Context(), new(output)); err == nil || !strings.Contains(err.Error(), "replica o1 has") {
		t.Errorf("a higher quota: %v", err)
	}

	raise.Addr, higher.Addr = []string{c.Replicas[0].Client}, []string{c.Replicas[0].Client}
	if err := raise.Run(t.Context(), new(output)); err == nil || !strings.Contains(err.Error(), "replica o1 runs") {
		t.Errorf("the raise, with --addr: %v", err)
	}
	if err := higher.Run(t.Context(), new(output)); err == nil || !strings.Contains(err.Error(), "replica o1 has") {
		t.Errorf("a higher quota, with --addr: %v", err)
	}
}

func TestTheGoClientsQuotasHeedAnObserverThatNobodyFeeds(t *testing.T) {
	c := servertest.StartAt(t, release.LowestServed, false, "a")
	address := doctored{Backend: c.Replicas[0].Node, status: func(s *status.Status) { s.Name, s.Memory = "o1", 1<<20 }}.serve(t)
	config := client.Addresses(c.Replicas[0].Client)
	config.Replicas, config.Timeout = append(config.Replicas, client.Replica{Name: "o1", Address: address, Observer: true}), time.Minute
	config.Replicas = append(config.Replicas, client.Replica{Name: "dead", Address: "127.0.0.1:1", Observer: true})
	operator, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer operator.Close()
	if _, err := operator.SetQuotas(t.Context(), client.Quotas{Records: 1 << 20, Receipts: 1 << 20, LongReceipts: 1 << 20}); err != nil {
		t.Fatalf("lower quotas: %v", err)
	}
	if _, err := operator.SetQuotas(t.Context(), client.Quotas{Records: 2 << 20}); err == nil || !strings.Contains(err.Error(), "replica o1 has") {
		t.Errorf("a quota too large for o1: %v", err)
	}
	if _, err := operator.SetQuotas(t.Context(), client.Quotas{Records: 1 << 10, Receipts: 1 << 10, LongReceipts: 1 << 10}); err != nil {
		t.Fatalf("still lower quotas: %v", err)
	}
	if changed, err := operator.SetQuotas(t.Context(), client.Quotas{Records: 2 << 10}); err != nil || !slices.Equal(changed.Unchecked, []string{"dead"}) {
		t.Errorf("a quota that fits o1: %+v, %v", changed, err)
	}
}
