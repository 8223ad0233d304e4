package replica

import (
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/replica/tree"
)

const (
	// batchGap spreads the cost of a sync and of a round of packets over many commands.
	batchGap = 2 * time.Millisecond
	// parcelGap keeps the leader's packets in the thousands a second, whatever the load.
	parcelGap = time.Millisecond
)

// pace holds the settings that follow from the machine's size. None changes a
// result, so replicas of one cluster need not agree on them.
type pace struct {
	batchGap, parcelGap       time.Duration
	busyTarget                float64
	slowestSweep, steadySweep float64
	snapshotRate, loadRate    float64
	observerFanout            int
	leastSlack                int // ticks
}

func paceOf(small bool) pace {
	if !small {
		return pace{batchGap, parcelGap, busyTarget, slowestSweep, steadySweep, 40 << 20, 500 << 20, tree.ObserverFanout, 0}
	}
	// One core pays for every packet, sync and snapshot out of the time that it has for commands.
	return pace{
		batchGap: 10 * time.Millisecond, parcelGap: 5 * time.Millisecond, snapshotRate: 8 << 20, loadRate: (500 << 20) / 3.0, leastSlack: 10,
		// Eight children would fill it, and every further level costs their clients a few milliseconds.
		observerFanout: 6,
		// Its sweep is often at the floor, which must rewrite what fits in its memory within five minutes.
		busyTarget: 0.4, slowestSweep: 20_000,
	}
}

// pressure returns the highest share of time spent executing, and the longest
// backlog of batches, among the serving voters.
func (r *Replica) pressure() (busiest float64, backlog uint64) {
	busiest, backlog = r.roster.Own().Busy, r.roster.Own().Backlog
	for voter, p := range r.roster.Others() {
		if r.roster.Reachable(voter) && p.Report.State == status.Serving {
			busiest, backlog = max(busiest, p.Report.Busy), max(backlog, p.Report.Backlog)
		}
	}
	return busiest, backlog
}

// stretched lengthens a gap by up to batchGap as execution goes from half of the time
// to three quarters. Larger batches need fewer packets and share out better
// among workers, which by then saves more time than the wait for them costs.
func stretched(gap time.Duration, busy float64) time.Duration {
	return gap + time.Duration(min(max(4*(busy-0.5), 0), 1)*float64(min(gap, batchGap)))
}
