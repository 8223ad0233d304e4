package status

import (
	"cmp"
	"testing"
)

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
		if alarm, full := (Machine{Voter: "a1", Memory: c.memory}).Shortage(quotas); (alarm != "") != c.alarm || full != c.full {
			t.Errorf("%s: got %q, %v", name, alarm, full)
		}
	}
}

func TestDerivedQuotasFillTheirMachineAndNoMore(t *testing.T) {
	for memory := int64(4 * gib); memory < 2000*gib; memory += memory / 17 {
		records, receipts, long := QuotasFor(memory)
		if share := MemoryFor(records, receipts, long) / float64(memory); share > 1 || share < 0.98 {
			t.Errorf("the quotas for %d MiB need %.3f of it", memory>>20, share)
		}
		if left := memory - int64(stateFor(float64(records), float64(receipts+long))); left < HeapOf(memory) {
			t.Errorf("of %d MiB, the state leaves %d, and the heap may take %d", memory>>20, left>>20, HeapOf(memory)>>20)
		}
	}
}

func TestAMachineOf64GiBTakesANationalCarrier(t *testing.T) {
	const account, receipt = 325 + 32, 61       // Lanterna's, after its first rewrite
	records, receipts, _ := QuotasFor(62 * gib) // the system keeps the rest
	if q := (Quota{Records, 100e6 * account, records}); q.Alarm() != "" {
		t.Errorf("100 million accounts: %s", q.Alarm())
	}
	if q := (Quota{Receipts, 300_000 * (300 + 60) * receipt, receipts}); q.Full() {
		t.Errorf("five minutes of keys, with their grace, need %d%% of the quota", q.Percent())
	}
}

// Whatever raise of receipts fits a machine beside the usual quotas also passes beside the derived ones.
func TestDerivedQuotasHinderNoRaiseOfReceipts(t *testing.T) {
	for memory := int64(31 * gib); memory < 200*gib; memory += memory / 50 {
		records, receipts, long := QuotasFor(memory)
		present := []Quota{{Records, 0, records}, {Receipts, 0, receipts}, {LongReceipts, 0, long}}
		for asked := int64(UsualReceipts); MemoryFor(UsualRecords, asked, asked) <= float64(memory); asked += gib / 3 {
			left := cmp.Or(RecordsBeside(present, asked, asked), records)
			if left < UsualRecords || MemoryFor(left, asked, asked) > float64(memory) {
				t.Fatalf("on %d MiB, %d MiB of receipts leave %d MiB of records", memory>>20, asked>>20, left>>20)
			}
		}
	}
}

func TestAQuotaBelowWhatIsHeldDoesNotLiftTheGuard(t *testing.T) {
	quotas := []Quota{{Records, 2500 * mib, 512 * mib}, {Receipts, 0, 2 * gib}, {LongReceipts, 0, mib}}
	if _, full := (Machine{Memory: 4 * gib}).Shortage(quotas); !full {
		t.Error("the receipts may take memory that the records have")
	}
	quotas[1].Limit = 64 * mib
	if alarm, _ := (Machine{Memory: 4 * gib}).Shortage(quotas); alarm != "" {
		t.Errorf("with room for all that may be added, the alarm is %q", alarm)
	}
}
