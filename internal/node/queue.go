package node

import "sync"

// queue hands items to one goroutine in runs, and never blocks the sender.
type queue[T any] struct {
	wake   chan<- struct{}
	mu     sync.Mutex
	items  []T
	closed bool
	hushed bool // new items wake nobody
}

func newQueue[T any](wake chan<- struct{}) *queue[T] { return &queue[T]{wake: wake} }

// put adds an item, unless the queue is closed. Its sender bounds how many it has under way.
func (q *queue[T]) put(item T) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed {
		return false
	}
	if q.items = append(q.items, item); len(q.items) == 1 {
		q.ring()
	}
	return true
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
