package machine

import (
	"bytes"
	"testing"

	"example.com/rulebook/api/protocol"
)

func TestTheLargestQuotasDependOnTheLevel(t *testing.T) {
	for level, most := range map[int]Quotas{3: {24 << 30, 12 << 30, 12 << 30}, 4: {256 << 30, 128 << 30, 128 << 30}} {
		genesis := Genesis{Voters: 1, Level: level, Module: variant(t, "whole")}
		m := start(t, genesis, Options{})
		set := func(q Quotas) (reason string) {
			c := Command{Kind: SetQuotas, Quotas: q}
			if err := m.Apply(0, [][]byte{c.Append(nil)}, func(_ int, r *Receipt) { reason = r.Reason }); err != nil {
				t.Fatal(err)
			}
			return reason
		}
		set(most)
		for _, q := range []Quotas{{Records: most.Records + 1}, {Receipts: most.Receipts + 1}, {LongReceipts: most.LongReceipts + 1}} {
			if reason := set(q); reason != protocol.BadQuota {
				t.Errorf("at level %d, %+v got %q", level, q, reason)
			}
		}
		restored, err := Restore(bytes.NewReader(save(t, m.Snapshot())), Options{Loader: new(loader)})
		if err != nil {
			t.Fatal(err)
		}
		if got := restored.Catalog().Limits.Quotas(); got != most {
			t.Errorf("at level %d, the quotas are %+v, want %+v", level, got, most)
		}
		restored.Close()
	}
}
