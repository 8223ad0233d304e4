package machine

import (
	"bytes"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
)

func TestTheLargestQuotasDependOnTheLevel(t *testing.T) {
	quotas := func(records, receipts int64) settings.Quotas {
		return settings.Quotas{Records: records, Receipts: receipts, LongReceipts: receipts}
	}
	for level, most := range map[int]settings.Quotas{3: quotas(24<<30, 12<<30), 4: quotas(256<<30, 128<<30)} {
		genesis := Genesis{Voters: 1, Level: level, Module: variant(t, "whole")}
		m := start(t, genesis, Options{})
		set := func(q settings.Quotas) (reason string) {
			c := command.Command{Body: command.SetQuotas{Quotas: q}}
			if err := m.Apply(0, [][]byte{c.Append(nil)}, func(_ int, r *Receipt) { reason = r.Reason }); err != nil {
				t.Fatal(err)
			}
			return reason
		}
		set(most)
		for _, q := range []settings.Quotas{{Records: most.Records + 1}, {Receipts: most.Receipts + 1}, {LongReceipts: most.LongReceipts + 1}} {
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
