package server

import (
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/server/console"
)

func TestQuotasMustFitTheSmallestMachine(t *testing.T) {
	const gib = 1 << 30
	usual := settings.Quotas{Records: 16 * gib, Receipts: 4 * gib, LongReceipts: gib / 2}
	replicas := func(smallest int64) []console.Member {
		return []console.Member{{Name: "a1", Status: &status.Status{Memory: 64 * gib}}, {Name: "away"}, {Name: "c1", Status: &status.Status{Memory: smallest}}}
	}
	if unchecked, refusal := checkMemory(usual, settings.Quotas{Receipts: 4.5 * gib}, replicas(31*gib)); refusal != nil || !slices.Equal(unchecked, []string{"away"}) {
		t.Errorf("a change that fits: %v, %v", unchecked, refusal)
	}
	if _, refusal := checkMemory(usual, settings.Quotas{Receipts: 8 * gib}, replicas(31*gib)); !strings.Contains(refusal.GetMessage(), "need 36 GiB of memory, and replica c1 has 31 GiB") {
		t.Errorf("a change that does not fit: %v", refusal)
	}
	if _, refusal := checkMemory(usual, settings.Quotas{Records: 8 * gib, Receipts: 5 * gib}, replicas(4*gib)); refusal != nil {
		t.Errorf("a step towards fitting: %v", refusal)
	}
}
