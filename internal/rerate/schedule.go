package rerate

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/table"
)

// The keys are divided among shards by their hash. Each shard has a queue of the events that use its keys, in the order of the log,
// and one worker at a time runs that. An event with keys in several shards is run when all of them have reached it.
// The earliest event that is left can therefore always be run, and no worker ever waits for another.
//
// That relies on knowing an event's keys, which are taken to be those that it really used. If the other rules use one more,
// a stray, it is noted and the whole chunk is run again. So a chunk's results are kept apart until it has met none.

const shards = 512

// These stand in for the shard of an event.
const several, none = shards, shards + 1

// Tries are numbered from 1, but for that in the background. After some, one worker runs the chunk, and so holds every shard.
const blind, sharedTries = 0, 3

type shard struct {
	kept  map[string]state // before this chunk
	fresh map[string]state // since then
	queue []*event
	next  int
	_     [64]byte // keeps two shards out of one cache line
}

// A state is what the other course knows of a key. Most keys have the zero state, which is not stored.
type state struct {
	value  []byte
	layout uint32
	own    bool // its entry is not the real one
	exists bool // if it is its own
	watch  watch
	past   *history // or nil
	*notes          // or nil; never changed once it is stored
}

func (s *state) zero() bool { return !s.own && s.past == nil && s.notes == nil }

// record returns the other course's entry, given the real one.
func (s *state) record(key []byte, real table.Record) table.Record {
	switch {
	case !s.own:
		return real
	case !s.exists:
		return table.Record{}
	}
	return table.Record{Key: key, Value: s.value, Layout: s.layout}
}

func (s *state) set(would, real table.Record) {
	if s.own = !same(would, real); !s.own {
		would = table.Record{}
	}
	s.value, s.layout, s.exists = would.Value, would.Layout, would.Key != nil
}

func shardOf(key []byte) uint16 { return uint16(xxh3.Hash(key) % shards) }

func (s *shard) get(key []byte) (_ state, found bool) {
	if fresh, found := s.fresh[string(key)]; found {
		return fresh, true
	}
	kept, found := s.kept[string(key)]
	return kept, found
}

func (s *shard) put(key []byte, st state) {
	if s.fresh == nil {
		s.kept, s.fresh = map[string]state{}, map[string]state{}
	}
	s.fresh[string(key)] = st
}

// commit keeps what is fresh, in memory of its own.
func (s *shard) commit() {
	for key, st := range s.fresh {
		if st.zero() {
			delete(s.kept, key)
			continue
		}
		if st.exists {
			st.value = append(s.kept[key].value[:0], st.value...)
		}
		s.kept[key] = st
	}
	clear(s.fresh)
}

// run runs some events, unless the background has, and keeps their results.
func (w *World) run(events []event, homes []uint16) error {
	stands := w.ahead != nil && <-w.ahead
	w.ahead, w.later, w.strayed = nil, later{}, false
	for try := 1; !stands; try++ {
		stands = w.try(events, homes, try)
		w.strayed = w.strayed || slices.ContainsFunc(w.workers, func(k *worker) bool { return k.looked })
	}
	for _, k := range w.workers {
		if k.err != nil {
			return k.err
		}
		w.report.add(&k.counts)
	}
	return w.checkGroups(w.report.flows)
}

// try runs some events once, and reports whether that stands. If so, the workers have its counts or its error.
func (w *World) try(events []event, homes []uint16, try int) (stands bool) {
	for _, k := range w.workers {
		k.begin(try)
	}
	if try <= sharedTries {
		w.share(w.enqueue(events, homes, try > 1))
	} else {
		for i := range events {
			if homes[i] != none {
				w.workers[0].run(&events[i])
			}
		}
	}
	stands = !slices.ContainsFunc(w.workers, func(k *worker) bool { return k.spoilt })
	w.eachShard(func(_ *worker, s *shard) error {
		if stands {
			s.commit()
		}
		clear(s.fresh)
		return nil
	})
	return stands
}

// share runs some shards' queues on all workers.
func (w *World) share(busy []uint16) {
	ready := make(chan uint16, shards)
	for _, i := range busy {
		ready <- i
	}
	var left atomic.Int32
	left.Store(int32(len(busy)))
	var all sync.WaitGroup
	for _, k := range w.workers[:min(len(w.workers), len(busy))] {
		all.Go(func() {
			for i := range ready {
				if k.drain(i, ready) && left.Add(-1) == 0 {
					close(ready)
				}
			}
		})
	}
	all.Wait()
}

// enqueue fills the shards' queues, and returns those that have any events, the longest first.
func (w *World) enqueue(events []event, homes []uint16, strayed bool) (busy []uint16) {
	for i := range w.shards {
		w.shards[i].queue, w.shards[i].next = w.shards[i].queue[:0], 0
	}
	for i := range events {
		e, its := &events[i], homes[i:i+1] // Most events are not read here, since they lie in other cores' caches.
		if homes[i] == none {
			continue
		} else if homes[i] == several || strayed {
			its = e.findShards()
		}
		for _, s := range its {
			if w.shards[s].queue = append(w.shards[s].queue, e); len(w.shards[s].queue) == 1 {
				busy = append(busy, s)
			}
		}
	}
	slices.SortFunc(busy, func(a, b uint16) int { return len(w.shards[b].queue) - len(w.shards[a].queue) })
	return busy
}

func (e *event) findShards() []uint16 {
	e.shards = make([]uint16, 0, 4)
	for _, images := range [...][]machine.Image{e.images, e.strays} {
		for i := range images {
			if s := shardOf(images[i].Key); !slices.Contains(e.shards, s) {
				e.shards = append(e.shards, s)
			}
		}
	}
	if e.arrived.Store(0); len(e.shards) == 0 {
		e.shards = append(e.shards, uint16(e.index%shards))
	}
	return e.shards
}

// drain runs a shard's queue, and reports whether it reached the end. If not, whoever runs the event at which it stopped makes it ready again.
func (k *worker) drain(i uint16, ready chan<- uint16) bool {
	for s := &k.shards[i]; s.next < len(s.queue); {
		e := s.queue[s.next]
		if s.next++; len(e.shards) > 1 && int(e.arrived.Add(1)) < len(e.shards) {
			return false
		}
		k.run(e)
		for _, other := range e.shards {
			if other != i {
				ready <- other
			}
		}
	}
	return true
}

// eachShard visits the shards on all workers.
func (w *World) eachShard(visit func(*worker, *shard) error) error {
	var next atomic.Int32
	var all sync.WaitGroup
	errs := make([]error, len(w.workers))
	for n, k := range w.workers {
		all.Go(func() {
			for i := next.Add(1) - 1; i < shards && errs[n] == nil; i = next.Add(1) - 1 {
				errs[n] = visit(k, &w.shards[i])
			}
		})
	}
	all.Wait()
	return cmp.Or(errs...)
}
