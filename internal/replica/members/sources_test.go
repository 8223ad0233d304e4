package members

import (
	"testing"
	"time"

	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/loop"
)

func TestASnapshotComesFromFurtherAwayOnlyIfItIsMuchNewer(t *testing.T) {
	const batchGap = 2 * time.Millisecond
	r := &Roster{self: 1, voters: consensus.SetOf(1, 2, 3), loop: new(loop.Loop)}
	voter := func(away, newerBy time.Duration) Peer {
		report := &Report{Snapshot: 1 + uint64(newerBy/batchGap), RoundTrips: []time.Duration{1: away}}
		return Peer{heardAt: 1, roundTrips: [2]time.Duration{away}, Report: report}
	}
	for newerBy, want := range map[time.Duration]int{0: 2, time.Second: 2, 10 * time.Second: 3} {
		r.peers = []Peer{2: voter(time.Millisecond, 0), 3: voter(20*time.Millisecond, newerBy)}
		if got := r.SnapshotSources(1, 0, batchGap)[0]; got != want {
			t.Errorf("when the far one's is newer by %v, the source is %d, want %d", newerBy, got, want)
		}
	}
}
