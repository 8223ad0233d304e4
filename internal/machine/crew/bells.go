package crew

import "sync/atomic"

// Bells put a crew's workers to sleep, and wake them. The crew counts each ring before it calls Ring.
type Bells interface {
	// Wait returns once a worker has been rung since the count was what it heard. It may return sooner.
	Wait(rings *atomic.Uint32, heard uint32, worker int)
	// Ring wakes the workers from one number up to another. It waits for none of them.
	Ring(rings *atomic.Uint32, from, to int)
}

// channels are bells for one crew, on any system.
type channels []chan struct{}

func newChannels(workers int) channels {
	c := make(channels, max(workers, 0))
	for i := range c {
		c[i] = make(chan struct{}, 1)
	}
	return c
}

func (c channels) Wait(_ *atomic.Uint32, _ uint32, worker int) { <-c[worker] }

func (c channels) Ring(_ *atomic.Uint32, from, to int) {
	for _, bell := range c[from:to] {
		select {
		case bell <- struct{}{}:
		default: // it has yet to answer the last one, and will find this work instead
		}
	}
}
