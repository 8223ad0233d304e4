package replica

import (
	"testing"
	"time"

	"example.com/rulebook/internal/replica/consensus"
)

func TestASnapshotComesFromFurtherAwayOnlyIfItIsMuchNewer(t *testing.T) {
	r := &Replica{Config: Config{Self: 1}, pace: paceOf(false), raft: new(consensus.Node)}
	voter := func(away, newerBy time.Duration) peer {
		report := &Report{Snapshot: 1 + uint64(newerBy/batchGap), RoundTrips: []time.Duration{1: away}}
		return peer{heardAt: 1, roundTrips: [2]time.Duration{away}, report: report}
	}
	for newerBy, want := range map[time.Duration]int{0: 2, time.Second: 2, 10 * time.Second: 3} {
		r.peers = []peer{2: voter(time.Millisecond, 0), 3: voter(20*time.Millisecond, newerBy)}
		if got := r.snapshotSource(1); got != want {
			t.Errorf("when the far one's is newer by %v, the source is %d, want %d", newerBy, got, want)
		}
	}
}
