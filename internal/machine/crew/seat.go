package crew

import "sync"

// A Seat is one worker's right to use what its job shares. Stop waits only for workers that are seated.
//
// A worker begins each part seated, and must end it so. In between it may rise, for work that touches only its own memory.
// If it loses its processor then, the job can end without it, and it learns so when it next sits.
//
// Worker 0 ends the jobs, so it needs no seat. It has nil, whose methods do nothing.
type Seat struct {
	seated  sync.Mutex
	engaged sync.Mutex // held for as long as the worker is in a job, even one that has ended
	job     *job
	crew    *Crew
	_       [96]byte // keeps two seats out of one cache line
}

// Seat returns a worker's seat.
func (c *Crew) Seat(worker int) *Seat {
	if worker == 0 {
		return nil
	}
	return &c.seats[worker-1]
}

// Rise gives up the right.
func (s *Seat) Rise() {
	if s != nil {
		s.seated.Unlock()
	}
}

// Sit takes the seat again, and reports whether the job goes on. If not, the worker must still touch nothing that is shared.
func (s *Seat) Sit() bool {
	if s == nil {
		return true
	}
	s.seated.Lock()
	return s.crew.job.Load() == s.job
}

// Gather returns once the workers have finished the parts that they have taken, of this job or of any that ended without them.
// Between jobs, their own memory may then be changed.
func (c *Crew) Gather() {
	for i := range c.seats {
		await(&c.seats[i].engaged)
	}
}

// await returns once a lock has been free.
func await(lock *sync.Mutex) {
	const looks = 200 // take about as long as sleeping and waking
	if !Spin(looks, lock.TryLock) {
		lock.Lock()
	}
	lock.Unlock()
}
