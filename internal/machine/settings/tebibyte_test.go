package settings

import (
	"testing"

	"example.com/rulebook/internal/release"
)

func TestTheQuotaOfRecordsReachesATebibyteFromLevel6(t *testing.T) {
	for level, most := range map[int]int64{int(release.TebibyteOfRecords) - 1: 256 << 30, int(release.TebibyteOfRecords): 1 << 40} {
		s := Settings{Level: level}
		if next, err := s.WithQuotas(Quotas{Records: most}); err != nil || next.Limits.StateBytes != most {
			t.Errorf("at level %d, %d bytes gave %v", level, most, err)
		}
		for _, q := range []Quotas{{Records: most + 1}, {Receipts: 128<<30 + 1}} {
			if _, err := s.WithQuotas(q); err == nil {
				t.Errorf("level %d took %+v", level, q)
			}
		}
	}
}
