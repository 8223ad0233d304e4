// Package crew shares out tasks among a few goroutines, many times a millisecond.
//
// The goroutine that asks is worker 0, and starts on the tasks at once. Helpers
// join in as they wake, so one that is slow to wake costs nothing: the others
// take its share. Which worker runs which task is chance, and callers keep that
// out of their results. This is the state machine's only source of such chance.
package crew

import "sync/atomic"

// patience is how often a worker looks for news before it sleeps: about 20 µs,
// which is less than it costs to wake it again.
const patience = 30_000

// Crew is a set of workers. One goroutine uses it.
type Crew struct {
	bells []chan struct{} // one for each helper
	round atomic.Pointer[round]
}

// round is one call of Each.
type round struct {
	work        func(worker, task int)
	tasks       int32
	taken, done atomic.Int32
	finished    chan struct{}
}

// New returns a crew of at least one worker. A crew of one starts no goroutine.
func New(workers int) *Crew {
	c := new(Crew)
	for worker := 1; worker < workers; worker++ {
		bell := make(chan struct{}, 1)
		c.bells = append(c.bells, bell)
		go c.help(worker, bell)
	}
	return c
}

// Close sends the helpers home.
func (c *Crew) Close() {
	for _, bell := range c.bells {
		close(bell)
	}
}

// Size returns the number of workers.
func (c *Crew) Size() int { return 1 + len(c.bells) }

// Each calls work once for each task, starting them in order, and returns when all
// have ended. It wakes enough helpers to make up the given number of workers.
func (c *Crew) Each(tasks, workers int, work func(worker, task int)) {
	helpers := min(workers, tasks, c.Size()) - 1
	if helpers <= 0 {
		for task := range tasks {
			work(0, task)
		}
		return
	}
	r := &round{work: work, tasks: int32(tasks), finished: make(chan struct{})}
	c.round.Store(r)
	for _, bell := range c.bells[:helpers] {
		select {
		case bell <- struct{}{}:
		default: // it has yet to answer the last one, and will find this round instead
		}
	}
	r.join(0)
	linger(func() bool { return r.done.Load() == r.tasks })
	<-r.finished
}

func (c *Crew) help(worker int, bell chan struct{}) {
	for range bell {
		c.round.Load().join(worker)
		linger(func() bool { return len(bell) > 0 })
	}
}

// join works until no task is left to take.
func (r *round) join(worker int) {
	for task := r.taken.Add(1) - 1; task < r.tasks; task = r.taken.Add(1) - 1 {
		r.work(worker, int(task))
		if r.done.Add(1) == r.tasks {
			close(r.finished)
		}
	}
}

func linger(news func() bool) {
	for i := 0; i < patience && !news(); i++ {
	}
}
