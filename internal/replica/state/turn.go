package state

import (
	"cmp"
	"iter"
	"time"
)

// The voters write their snapshots in turn. Each one's reports say which batch its snapshot holds, so they need no clock and no message for that.
//
//  1. The voter with the oldest snapshot begins once the newest has had its share of a snapshot's life. That spreads their ages evenly.
//  2. Any voter begins once its own is worn out, so one that never writes holds up nobody.
//  3. But it waits while two others have older ones. A voter's snapshot is old until the next is on its
//     disk, so at most two write at once. That leaves a majority and one more to set the pace, out of seven.
//  4. It waits only for as long as all voters would need to write theirs, since those two may be unable to.

const mostWriters = 2

// place is where a replica's snapshot stands among those of the voters that serve.
type place struct {
	older, of int    // voters
	newest    uint64 // a batch
}

// placeAmong takes the batches of the other voters' snapshots, by voter. Of two that are equal, the lower number's is the older.
func placeAmong(others iter.Seq2[int, uint64], self int, own uint64) place {
	p := place{of: 1, newest: own}
	for voter, batch := range others {
		p.of, p.newest = p.of+1, max(p.newest, batch)
		if cmp.Or(cmp.Compare(batch, own), cmp.Compare(voter, self)) < 0 {
			p.older++
		}
	}
	return p
}

// A waiter is a replica that waits for its turn.
type waiter struct {
	since time.Duration // when its snapshot was first found worn out, or 0
}

// hasTurn takes the wear of its own snapshot, and of the newest.
func (w *waiter) hasTurn(p place, own, newest float64, writing, now time.Duration) bool {
	if own < 1 {
		w.since = 0
		return p.older == 0 && newest*float64(p.of) >= 1
	}
	w.since = cmp.Or(w.since, now)
	return p.older < mostWriters || now-w.since >= time.Duration(p.of)*writing
}

// turnHasCome reports whether the next snapshot should begin.
func (s *Snapshots) turnHasCome(noSpare bool) bool {
	roster, head, sizes, now := s.cfg.Roster, s.cfg.Applier.Head(), s.cfg.Sizes, s.cfg.Loop.Elapsed()
	l := life{size: head.Usage.Size(), voters: max(roster.Voters(), 1), sweeping: head.Catalog.Sweeping()}
	l.writing = max(s.took, sizes.loading(l.size))
	wearOf := func(batch uint64, b backlog) float64 {
		l.backlog, l.log = b, s.keeper.Trimmer.after(batch)
		return sizes.wear(l)
	}
	p := placeAmong(s.serving, roster.Self(), s.onDisk.Index)
	own, newest := wearOf(s.onDisk.Index, s.gauge.own()), 0.0
	switch {
	case s.afterSweep && !l.sweeping:
		own = 1
	case now < s.retryAt:
		return false
	case noSpare: // Every client feels this one's snapshot, and most outages are short.
		own /= 2
	case !roster.VotesHere(): // It takes no turns, and drifts apart from its like by a life of its own length.
		return own*(1+float64(roster.Boot()%256)/1024) >= 1
	case roster.Own().Serving:
		newest = wearOf(p.newest, s.gauge.since(p.newest))
	}
	return s.waiter.hasTurn(p, own, newest, l.writing, now)
}

// serving yields the other voters that serve, and the batches of their snapshots.
func (s *Snapshots) serving(yield func(int, uint64) bool) {
	for voter, p := range s.cfg.Roster.InReach() {
		if p.Report.Serving && !yield(voter, p.Report.Snapshot) {
			return
		}
	}
}
