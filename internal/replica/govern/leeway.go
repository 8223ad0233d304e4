package govern

import (
	"cmp"
	"slices"
)

const (
	// allowance is the gaps that a sweep may add to most voters' longest waits. Callers' p99 grows by some six times as much.
	// Beyond that it slows down, as far as patientRecords in each gap, with those that calls convert.
	// Waits of up to unfelt gaps cost no allowance.
	allowance, patientRecords, unfelt = 0.25, 220, 0.75
	// One voter answers more than a hundredth of the calls, so its waits alone can set their p99. But its host may be
	// the cause. So it has a larger allowance, and slows a sweep only to loneShare of the usual pace, and a small one not at all.
	loneAllowance, loneShare = 1, 1.0 / 3
)

// leeways follow the longest waits, since callers feel a shortage of cores long before the mean wait shows it.
type leeways struct {
	most leeway
	each []leeway // by voter
}

// A leeway compares some longest waits with what they were before a sweep.
type leeway struct {
	calm float64 // the seconds that they seldom exceeded
	rate float64 // the records a second that they leave for the sweep, or 0 while none runs
}

// follow takes a tick's reports, and returns the records a second that callers leave for a sweep.
func (l *leeways) follow(c *Cluster) float64 {
	l.most.follow(c, c.usual((*Voter).peak), allowance, c.keepingUp(patientRecords/c.Gap.Seconds()))
	rate := l.most.rate
	l.each = slices.Clone(l.each) // which the last plan shares
	for i := range c.Voters {
		if v := &c.Voters[i]; v.Serving && !c.starved(v) {
			l.each = append(l.each, make([]leeway, max(v.Number+1-len(l.each), 0))...)
			own := &l.each[v.Number]
			own.follow(c, v.peak(), loneAllowance, max(loneShare*c.usualSweep(), c.smallSweep()))
			rate = min(rate, own.rate)
		}
	}
	return rate
}

// follow takes the seconds of the longest wait. Before a sweep, calm moves to where the room is a half on average.
// So however noisy the hosts are, a sweep that adds nothing to that noise speeds up.
func (l *leeway) follow(c *Cluster, peak, allowance, slowest float64) {
	gap := c.Gap.Seconds()
	l.calm = max(l.calm, (unfelt-allowance)*gap, gap/4)
	room := clamp(1-(peak-l.calm)/(2*allowance*gap), -2, 1)
	if c.Records > 0 {
		l.rate = clamp(cmp.Or(l.rate, c.firstSweep())*(1+room*gain), slowest, c.usualSweep())
	} else if l.rate = 0; !c.Compiling { // which comes just before every sweep, and is no calm
		l.calm *= 1 + (0.5-room)*gain/2
	}
}
