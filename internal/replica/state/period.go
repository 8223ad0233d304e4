package state

import "time"

// A snapshot costs as much as the state is large, however little has changed. So it is kept until one of three things has worn it out:
//
//  1. Its age, since only writing the next one finds damage in memory, and replaces a file that has rotted.
//  2. The time that a restart would need to replay the log after it.
//  3. The bytes of that log.
//
// After all have restarted, the cluster answers once a majority has replayed. The voters' snapshots
// are evenly spread in age (see turn.go), so the oldest may be nearly twice as old as that time allows.

const (
	// leastRate is what snapshots cost while their age decides, and thriftyRate the most
	// that is spent on a restart that is quicker than Sizes.Restart. Both are in bytes of state a second.
	leastRate, thriftyRate = 6 << 20, 40 << 20
	// longestPeriod bounds the time for which damage stays unnoticed.
	longestPeriod = 30 * time.Minute

	// A state of up to smallState bytes aims to restart within quickRestart. That leaves room for replicas that
	// share a disk, and so load several times as slowly. The aim grows with the state, to Sizes.Restart at largeState.
	quickRestart           = 10 * time.Second
	smallState, largeState = 3e9, 9e9
	// A slow machine aims at no less than so many times its load.
	restartLoads = 4
)

// loading returns how long it takes to load a state of some size.
func (s Sizes) loading(size uint64) time.Duration {
	return time.Duration(float64(size) / s.LoadRate * float64(time.Second))
}

// period returns the time between snapshots that cost so many bytes a second.
func (s Sizes) period(size uint64, rate float64) time.Duration {
	return max(s.SnapshotEvery, min(time.Duration(float64(size)/rate*float64(time.Second)), longestPeriod))
}

// aim returns how long a restart should take.
func (s Sizes) aim(size uint64) time.Duration {
	growth := max(float64(size)-smallState, 0) / (largeState - smallState)
	return min(max(quickRestart+time.Duration(min(growth, 1)*float64(s.Restart-quickRestart)), restartLoads*s.loading(size)), s.Restart)
}

// life is all that a snapshot's wear follows from.
type life struct {
	backlog
	size, log uint64        // bytes of the state, and of the log after the snapshot
	writing   time.Duration // that the next one will take
	voters    int
	sweeping  bool
}

// wear is 0 for a new snapshot, and 1 when the next should begin.
func (s Sizes) wear(l life) float64 {
	aged := func(period time.Duration) float64 { return l.age.Seconds() / period.Seconds() }
	longest := s.period(l.size, leastRate)
	// However long a restart would take, no replica writes for more than half of the time.
	shortest := min(max(s.SnapshotEvery, 2*l.writing), longest)
	thrifty := max(s.period(l.size, thriftyRate), shortest)
	// A sweep competes for the cores, and takes fresh memory while a snapshot is written. So age alone can wait for its end.
	if l.sweeping && l.size > s.Doubled {
		longest *= 2
	}
	// The log goes on growing until the next one is on the disk.
	meanwhile := l.replay.Seconds() * l.writing.Seconds() / max(l.age, shortest).Seconds()
	replayed := func(restart time.Duration) float64 {
		allowed := ((restart - s.loading(l.size)).Seconds() - meanwhile) * float64(l.voters) / float64(l.voters/2+1)
		return l.replay.Seconds() / max(allowed, 1e-9)
	}
	return max(
		aged(longest),
		min(replayed(s.aim(l.size)), aged(thrifty)),
		min(max(replayed(s.Restart), float64(l.log)/float64(s.LogMost)), aged(shortest)),
	)
}
