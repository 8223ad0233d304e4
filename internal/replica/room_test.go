package replica

import (
	"math/rand/v2"
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/replica/govern"
)

// Otherwise the front door would stay shut.
func TestTheCeilingForMemoryFitsTheMachineWhateverTheStateHolds(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		m := status.Machine{Voter: "a", Memory: 16 * mib << rng.IntN(13)}
		m.Other = rng.Int64N(m.Memory*9/10) >> rng.IntN(8)
		var quotas []status.Quota
		for _, name := range []string{status.Records, status.Receipts, status.LongReceipts} {
			quotas = append(quotas, status.Quota{Name: name, Used: rng.Int64N(m.Memory*3/4) >> rng.IntN(5), Limit: m.Memory})
		}
		l := limitOfMemory(m, quotas)
		if _, full := m.Shortage(quotas); full && (!m.Fits(l.Cap(quotas)) || l.NewRecords > max(quotas[0].Used, 1)) {
			t.Fatalf("%+v is full with %+v, and the ceiling is %+v", m, quotas, l)
		} else if !full && l.voter != "" && (l.NewRecords <= quotas[0].Used || l.Receipts <= quotas[1].Used || l.LongReceipts <= quotas[2].Used) {
			t.Fatalf("%+v has room beside %+v, and the ceiling is %+v", m, quotas, l)
		}
	}
}

func TestTheCeilingIsTheLowerOfTwoInEachPart(t *testing.T) {
	none := limit{forCatalog: govern.Plenty}
	disk := limit{settings.Ceiling{NewRecords: 5}, "a", 9, govern.Plenty}
	memory := limit{settings.Ceiling{NewRecords: 7, Quotas: settings.Quotas{Records: 8, Receipts: 3, LongReceipts: 2}}, "b", 1, 4}
	both := limit{settings.Ceiling{NewRecords: 5, Quotas: memory.Quotas}, "a", 1, 4}
	for _, c := range [][3]limit{{none, none, none}, {none, disk, disk}, {none, memory, memory}, {disk, memory, both}} {
		if lower(c[0], c[1]) != c[2] || lower(c[1], c[0]) != c[2] {
			t.Errorf("%+v and %+v make %+v", c[0], c[1], lower(c[0], c[1]))
		}
	}
}

func TestModulesAndJobsCountThoughTheQuotasFit(t *testing.T) {
	m := status.Machine{Voter: "a", Memory: 32 << 30}
	records, receipts, long := status.QuotasFor(m.Memory)
	quotas := []status.Quota{{Name: status.Records, Used: records, Limit: records}, {Name: status.Receipts, Limit: receipts}, {Name: status.LongReceipts, Limit: long}}
	if m.Other = 500 * mib; limitOfMemory(m, quotas).voter != "" {
		t.Error("ten years of weekly upgrades bring a ceiling")
	}
	for m.Other < m.Memory && limitOfMemory(m, quotas).forCatalog >= 16*mib {
		m.Other += 16 * mib
	}
	if needs := int64(status.MemoryFor(records, 0, 0)) + m.Other; needs > m.Memory*102/100 {
		t.Errorf("modules are let in until the state needs %d MiB", needs/mib)
	}
}
