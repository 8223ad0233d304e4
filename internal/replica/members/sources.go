package members

import (
	"cmp"
	"slices"
	"time"
)

// distanceWeight keeps a copy off the links between sites, which commands need, unless
// it pays: a voter that is 10 ms further away must have a snapshot that is 2 s newer.
const distanceWeight = 200

// SnapshotSources returns the voters and learners whose snapshots reach the needed batch, best first.
// It prefers one that every log follows on from, spares the leader, and then weighs
// the log that is left to replay, at one batch in every batchGap, against distance.
func (r *Roster) SnapshotSources(needed uint64, leader int, batchGap time.Duration) (sources []int) {
	var base, newest uint64
	for voter, p := range r.Following() {
		if base, newest = max(base, p.Base), max(newest, p.Report.Snapshot); p.Report.Snapshot >= needed && !p.Report.Withheld {
			sources = append(sources, voter)
		}
	}
	cost := func(voter int) time.Duration {
		p := &r.peers[voter]
		cost := time.Duration(newest-p.Report.Snapshot)*batchGap + distanceWeight*p.RoundTrip().Round(2*time.Millisecond)
		if voter == leader {
			cost += time.Minute
		}
		if p.Report.Snapshot < base {
			cost += time.Hour
		}
		return cost
	}
	slices.SortStableFunc(sources, func(a, b int) int { return cmp.Compare(cost(a), cost(b)) })
	return sources
}
