package cli

import (
	"testing"

	"example.com/rulebook/internal/size"
)

func TestANewClustersQuotasFollowItsMachine(t *testing.T) {
	for name, c := range map[string]struct {
		memory   int64
		replicas int
		want     [2]int64 // whole GiB of records and receipts
	}{
		"a laptop":                     {8 << 30, 1, [2]int64{16, 4}},
		"an unknown machine":           {size.Unknown, 3, [2]int64{16, 4}},
		"64 GiB":                       {62 << 30, 1, [2]int64{39, 6}},
		"the same, shared":             {62 << 30, 3, [2]int64{16, 4}},
		"more than a host can address": {4 << 40, 1, [2]int64{1024, 128}},
	} {
		q := firstQuotas(c.memory, c.replicas)
		if got := [2]int64{q.Records >> 30, q.Receipts >> 30}; got != c.want {
			t.Errorf("%s: got %v GiB, want %v", name, got, c.want)
		}
	}
}
