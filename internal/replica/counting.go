package replica

import (
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/members"
)

// This file says who can count towards a majority now. The margin, and so the status, the metrics and the
// operator's tools, go by it, and so does the leader when it changes the voters. No quorum is counted here.

// A disk hangs once its sync is hungSync beyond twice what the majority needs anyway, or takes longestSync.
const hungSync, longestSync = time.Second, 10 * time.Second

// counting returns the voters and learners that would attest a new batch: they are in reach, they serve, and their disks do not hang.
// Serving alone does not show that, since a replica also releases batches that only others have saved.
// One whose disk is exhausted is left out too, since calls are refused as soon as the majority needs it. If they already are, it counts,
// so that the voters can move to larger disks.
// It also returns those that fail only because their disks hang.
func (r *voting) counting() (counted, hung consensus.Set) {
	limit := min(hungSync+2*r.quorumSync(), longestSync)
	sort := func(member int, serves bool, report *members.Report) {
		switch {
		case !serves:
		case report.SlowDisk && report.Sync > limit:
			hung = hung.With(member)
		case report.Disk.Exhausted() && !r.advice.DisksFull():
		default:
			counted = counted.With(member)
		}
	}
	sort(r.Self, r.serving(), r.roster.Own())
	for member, p := range r.roster.Following() {
		sort(member, p.Report.Serving, p.Report)
	}
	return counted, hung
}

// circleOf returns those among some members in reach that one of them could lead, since packets pass both ways. It includes that one.
func (r *voting) circleOf(member int, among consensus.Set) (circle consensus.Set) {
	hears := func(listener, speaker int) bool {
		return listener == r.Self || speaker == r.Self || r.roster.Peer(listener).Report.RoundTrips[speaker] != 0
	}
	for other := range among.All() {
		if other == member || hears(member, other) && hears(other, member) {
			circle = circle.With(other)
		}
	}
	return circle
}

// havingSaved returns those among some members that have attested a batch.
func (r *voting) havingSaved(batch uint64, among consensus.Set) (saved consensus.Set) {
	for member := range among.All() {
		if r.attestedBy[member] >= batch {
			saved = saved.With(member)
		}
	}
	return saved
}

func (r *voting) describeCounted(counted consensus.Set) map[string]status.Counted {
	described := map[string]status.Counted{}
	for member := range counted.All() {
		described[r.roster.Name(member)] = status.Counted{Saved: r.attestedBy[member], Misses: r.namesOf(counted.Except(r.circleOf(member, counted)))}
	}
	return described
}
