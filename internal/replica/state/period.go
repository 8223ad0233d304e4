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
	// snapshotRate is what snapshots cost while their age decides, in bytes of state a second.
	snapshotRate = 6 << 20
	// longestPeriod bounds the time for which damage stays unnoticed.
	longestPeriod = 30 * time.Minute
	// A restart may take restartLoads times as long as its load, or shortRestart if that is more.
	restartLoads, shortRestart = 6, 16 * time.Second
)

// loading returns how long it takes to load a state of some size.
func (s Sizes) loading(size uint64) time.Duration {
	return time.Duration(float64(size) / s.LoadRate * float64(time.Second))
}

// period returns the age at which a snapshot is worn out.
func (s Sizes) period(size uint64) time.Duration {
	return max(s.SnapshotEvery, min(time.Duration(float64(size)/snapshotRate*float64(time.Second)), longestPeriod))
}

// replayAllowed returns what a restart may spend on the log.
func (s Sizes) replayAllowed(size uint64) time.Duration {
	loading := s.loading(size)
	return min(max(restartLoads*loading, shortRestart), s.Restart) - loading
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
	period := s.period(l.size)
	// However long a restart would take, no replica writes for more than half of the time.
	shortest := min(max(s.SnapshotEvery, 2*l.writing), period)
	// A sweep competes for the cores, and takes fresh memory while a snapshot is written. So age alone can wait for its end.
	if l.sweeping && l.size > s.Doubled {
		period *= 2
	}
	age := l.age.Seconds()
	// The log goes on growing until the next one is on the disk.
	allowed := s.replayAllowed(l.size).Seconds() - l.replay.Seconds()*l.writing.Seconds()/max(age, shortest.Seconds())
	allowed *= float64(l.voters) / float64(l.voters/2+1)
	byLog := max(l.replay.Seconds()/max(allowed, 1e-9), float64(l.log)/float64(s.LogMost))
	return max(age/period.Seconds(), min(byLog, age/shortest.Seconds()))
}
