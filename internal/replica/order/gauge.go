package order

import "time"

const (
	// farthest bounds what a gauge allows for distance, in case its only samples were slow for another reason.
	farthest = 250 * time.Millisecond
	// slowestSaving bounds what it allows for slow disks. A disk that is short of bandwidth syncs the slower, the more it is given.
	slowestSaving = 100 * time.Millisecond
)

// A gauge says how much bulk may be under way: see govern.Bulk. That is a floor, and what has come through in the last moment.
// So it doubles with each round trip while the links and disks keep up, and otherwise the queue in them takes about that moment.
type gauge struct {
	floor  int
	moment time.Duration // beyond the distance

	passed   float64       // bytes, which fade
	quickest time.Duration // that anything has come through, or 0
	distance time.Duration // that it must now travel, which may be more
}

// pass notes that some bulk, which may be none, has come through in some time.
func (g *gauge) pass(bulk int, took time.Duration) {
	if g.passed += float64(bulk); g.quickest == 0 || took < g.quickest {
		g.quickest = min(max(took, 1), farthest)
	}
}

// age notes that some time has gone by. It takes how long a quorum may need to save something.
func (g *gauge) age(by, saving time.Duration) {
	memory := g.moment + max(g.quickest, min(g.distance, farthest))*3/2 + min(saving, slowestSaving)
	if g.passed *= float64(memory) / float64(memory+by); g.passed < 1 {
		g.passed = 0
	}
}

func (g *gauge) window() int { return g.floor + int(g.passed) }
