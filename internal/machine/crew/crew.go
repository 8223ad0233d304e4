// Package crew shares one goroutine's work with other workers, many times a millisecond.
//
// Waking a worker takes from 50 µs to milliseconds, so nobody waits for one to
// come: the goroutine that asks is worker 0, and must be able to do all the work
// itself. Who does what is chance, and callers keep that out of their results.
// This is the state machine's only source of such chance.
package crew

import "sync"

// Crew is a set of workers. One goroutine uses it.
type Crew struct {
	bells []chan struct{} // one for each worker but the first

	mu   sync.RWMutex // held for reading during a piece of work
	work func(worker int) bool
}

// New returns a crew of at least one worker. A crew of one starts no goroutine.
func New(workers int) *Crew {
	c := new(Crew)
	for worker := 1; worker < workers; worker++ {
		bell := make(chan struct{}, 1)
		c.bells = append(c.bells, bell)
		go c.attend(worker, bell)
	}
	return c
}

// Close ends the workers' goroutines.
func (c *Crew) Close() {
	for _, bell := range c.bells {
		close(bell)
	}
}

// Size returns the number of workers.
func (c *Crew) Size() int { return 1 + len(c.bells) }

// Start wakes enough others to make up a number of workers. Each calls work
// again and again, until that finds nothing to do or until Stop.
func (c *Crew) Start(workers int, work func(worker int) (found bool)) {
	c.assign(work)
	c.Wake(workers)
}

// Wake has those others look again for the work that was started. It never waits.
func (c *Crew) Wake(workers int) {
	for _, bell := range c.bells[:workers-1] {
		select {
		case bell <- struct{}{}:
		default: // it has yet to answer the last one, and will find this work instead
		}
	}
}

// Stop returns once no other worker is at work.
func (c *Crew) Stop() { c.assign(nil) }

func (c *Crew) assign(work func(int) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.work = work
}

func (c *Crew) attend(worker int, bell chan struct{}) {
	for range bell {
		for c.piece(worker) {
		}
	}
}

func (c *Crew) piece(worker int) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.work != nil && c.work(worker)
}
