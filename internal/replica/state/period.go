package state

import (
	"time"

	"example.com/rulebook/internal/replica/consensus"
)

// A restart loads the snapshot, and then does again all that the machine has done since that was taken. So the
// time between snapshots is as long as their cost asks for, unless the machine is so busy that a restart would take too long.

// backlog measures what a restart would replay, in the time that it took the first time. A replay has larger turns, and so is quicker.
type backlog struct {
	age, work time.Duration // since the last snapshot was taken, or the state was loaded
	writing   time.Duration // what the last one took
}

func (b *backlog) tick(working bool) {
	b.age += consensus.TickInterval
	if working {
		b.work += consensus.TickInterval
	}
}

// after returns the work that there will be at some age, if the machine stays as busy.
func (b *backlog) after(age time.Duration) time.Duration {
	return time.Duration(float64(age) * float64(b.work) / float64(max(b.age, 1)))
}

// loading returns how long it takes to load a state of some size.
func (s Sizes) loading(size uint64) time.Duration {
	return time.Duration(float64(size) / s.LoadRate * float64(time.Second))
}

// Turn returns the moment for snapshots of the voter in one of so many places, within a period that is least times a power of two.
// Among an odd number, a doubled period keeps every other one of a voter's turns. So voters stay apart even while their periods differ.
func Turn(place, places int, least, period time.Duration) time.Duration {
	for p := least; p < period && places%2 == 1; p *= 2 {
		if place%2 == 1 {
			place += places // its turn in the second half
		}
		place /= 2
	}
	return period * time.Duration(place) / time.Duration(places)
}

// quietPeriod is the longest, and follows from the size alone.
func (s Sizes) quietPeriod(size uint64) time.Duration {
	period := s.SnapshotEvery
	for (2*period).Seconds()*s.SnapshotRate <= float64(size) {
		period *= 2
	}
	return period
}

// period returns the time between snapshots, which is SnapshotEvery times a power of two.
// untilTurn says when this replica's next turn would come, if a period were chosen.
func (s Sizes) period(size uint64, voters int, b backlog, untilTurn func(period time.Duration) time.Duration) time.Duration {
	period := s.quietPeriod(size)
	writing := max(b.writing, s.loading(size))
	// No replica writes for more than half of the time, and no more than two voters write at once.
	shortest := max(s.SnapshotEvery, 2*writing, writing*time.Duration(voters)/2)
	restart := func() time.Duration {
		return s.loading(size) + b.after(max(period, b.age+untilTurn(period))+writing)
	}
	for period/2 >= shortest && restart() > s.Restart {
		period /= 2
	}
	return period
}

// yieldsToSweep reports whether a turn that falls in a sweep should be let pass. The two compete for the cores, and
// the snapshot makes the sweep take fresh memory. But a restart must stay short, even if the machine never rests until the next turn.
func (s Sizes) yieldsToSweep(size uint64, b backlog) bool {
	if size <= s.Doubled { // too small to be felt
		return false
	}
	writing := max(b.writing, s.loading(size))
	return s.loading(size)+b.work+s.quietPeriod(size)+writing <= s.Restart
}
