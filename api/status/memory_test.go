package status

import "testing"

func TestOnlyAStateThatNearsItsMachineIsRefused(t *testing.T) {
	const gib, account = 1 << 30, 400 // with its key and its overhead
	for name, c := range map[string]struct {
		memory, records, receipts int64
		alarm, full               bool
	}{
		"30 million accounts on 32 GiB":           {31 * gib, 30e6 * account, 4 * gib, false, false},
		"the same, where the system keeps 2 more": {29 * gib, 30e6 * account, 4 * gib, false, false},
		"full quotas that fit":                    {31 * gib, 16 * gib, 4 * gib, false, false},
		"5 million accounts on 8 GiB":             {8 * gib, 5e6 * account, 2 * gib, false, false},
		"an unknown machine":                      {0, 16 * gib, 0, false, false},
		"84% of a small machine":                  {8 * gib, 9 * gib / 2, 0, true, false},
		"93% of it":                               {8 * gib, 5 * gib, 0, true, true},
	} {
		quotas := []Quota{{Records, c.records, 16 * gib}, {Receipts, c.receipts, 4 * gib}, {LongReceipts, 0, gib / 2}}
		if alarm, full := (Machine{"a1", c.memory}).Shortage(quotas); (alarm != "") != c.alarm || full != c.full {
			t.Errorf("%s: got %q, %v", name, alarm, full)
		}
	}
}
