package replica

import (
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/replica/consensus"
)

func TestASnapshotComesFromTheNearestVoterThatServes(t *testing.T) {
	r := &Replica{Config: Config{Self: 1}, raft: new(consensus.Node)}
	voter := func(away time.Duration) peer {
		report := &Report{State: status.Serving, Snapshot: 1, RoundTrips: []time.Duration{1: away}}
		return peer{heardAt: 1, roundTrips: [2]time.Duration{away}, report: report}
	}
	r.peers = []peer{2: voter(time.Millisecond), 3: voter(20 * time.Millisecond)}
	for _, step := range []struct{ joining, want int }{{0, 2}, {2, 3}, {3, 2}} {
		if step.joining != 0 {
			r.peers[step.joining].report.State = status.Joining
		}
		if got := r.snapshotSource(1); got != step.want {
			t.Errorf("once voter %d is behind too, the source is %d, want %d", step.joining, got, step.want)
		}
	}
}
