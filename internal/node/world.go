package node

import (
	"errors"
	"runtime"
	"sync"
	"time"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/size"
	"example.com/rulebook/internal/transport"
	"example.com/rulebook/internal/tree"
)

// world is the real replica.World, with a goroutine for each lane.
type world struct {
	began   time.Time
	mesh    *transport.Mesh
	metrics *metrics
	lanes   [replica.Lanes]*queue[func() func()]
	quit    chan struct{}
	running sync.WaitGroup
}

func newWorld(events *queue[func()], m *metrics) *world {
	w := &world{began: time.Now(), metrics: m, quit: make(chan struct{})}
	for i := range w.lanes {
		wake := make(chan struct{}, 1)
		w.lanes[i] = newQueue[func() func()](wake)
		w.running.Go(func() { w.work(replica.Lane(i), wake, events) })
	}
	return w
}

func (w *world) work(lane replica.Lane, wake <-chan struct{}, events *queue[func()]) {
	var jobs []func() func()
	for {
		select {
		case <-w.quit:
			return
		case <-wake:
		}
		if lane == replica.MachineLane && size.Small() {
			runtime.Gosched() // the loop's packets and the log's sync would otherwise wait for the job
		}
		jobs = w.lanes[lane].take(jobs)
		for _, job := range jobs {
			began := w.Elapsed()
			if then := job(); then != nil {
				events.put(then)
			}
			w.metrics.noteJob(lane, w.Elapsed()-began)
		}
	}
}

func (w *world) stop() {
	close(w.quit)
	w.running.Wait()
}

func (w *world) Elapsed() time.Duration                   { return time.Since(w.began) }
func (w *world) Wall() time.Time                          { return time.Now() }
func (w *world) Send(p replica.Packet)                    { w.mesh.Send(p.To, p.Marshal()) }
func (w *world) Do(lane replica.Lane, work func() func()) { w.lanes[lane].put(work) }

func (w *world) SendUp(to cluster.Replica, u tree.Up) { w.mesh.SendUp(to, u.Marshal()) }
func (w *world) SendDown(to string, d tree.Down)      { w.mesh.SendDown(to, d.Marshal()) }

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
