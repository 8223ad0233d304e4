package members

import (
	"testing"
	"time"

	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/govern"
	"example.com/rulebook/internal/replica/loop"
)

func TestASnapshotComesFromTheLeaderRatherThanFromASlowDisk(t *testing.T) {
	if known.Bug(t, `the voter with the slow disk comes first`) {
		return
	}
	const leader, slow = 2, 3
	r := &Roster{self: 1, voters: consensus.SetOf(1, leader, slow), loop: new(loop.Loop)}
	voter := func(vitals govern.Vitals) Peer {
		report := &Report{Vitals: vitals, Snapshot: 1, RoundTrips: []time.Duration{1: time.Millisecond}}
		return Peer{heardAt: 1, roundTrips: [2]time.Duration{time.Millisecond}, Report: report}
	}
	r.peers = []Peer{leader: voter(govern.Vitals{}), slow: voter(govern.Vitals{SlowDisk: true})}
	if sources := r.SnapshotSources(1, leader, time.Millisecond); sources[0] != leader {
		t.Errorf("the voter with the slow disk comes first: %v", sources)
	}
}
