package node

import "testing"

func TestTheFeedsWindowFollowsTheMachine(t *testing.T) {
	for _, c := range []struct{ cores, gib, mib int }{{1, 4, 64}, {2, 1, 128}, {2, 8, 256}, {8, 32, 256}, {16, 64, 512}, {32, 32, 512}, {32, 256, 1024}} {
		if got := feedBytes(c.cores, int64(c.gib)<<30); got != c.mib<<20 {
			t.Errorf("%d cores and %d GiB get %d MiB, want %d", c.cores, c.gib, got>>20, c.mib)
		}
	}
}
