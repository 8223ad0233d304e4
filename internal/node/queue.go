package node

import (
	"errors"
	"sync"
)

// queue hands items to one goroutine in runs, and never blocks the sender.
type queue[T any] struct {
	wake   chan<- struct{}
	mu     sync.Mutex
	items  []T
	closed bool
	hushed bool // new items wake nobody
}

var errFull = errors.New("the queue is full")

func newQueue[T any](wake chan<- struct{}) *queue[T] { return &queue[T]{wake: wake} }

// put adds an item whose sender bounds how many it has under way.
func (q *queue[T]) put(item T) { _ = q.offer(item, -1) }

// offer adds an item, unless limit are waiting or the queue is closed.
func (q *queue[T]) offer(item T, limit int) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case q.closed:
		return errClosed
	case len(q.items) == limit:
		return errFull
	}
	if q.items = append(q.items, item); len(q.items) == 1 {
		q.ring()
	}
	return nil
}

// hush says whether the taker will soon look again unasked.
func (q *queue[T]) hush(on bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.hushed = on; len(q.items) > 0 {
		q.ring()
	}
}

func (q *queue[T]) ring() {
	if q.hushed {
		return
	}
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// take returns what is waiting, in exchange for the run that was taken before.
func (q *queue[T]) take(spent []T) []T {
	clear(spent)
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items = spent[:0]
	return items
}

// close returns what is waiting, and refuses more.
func (q *queue[T]) close() []T {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
	return q.items
}
