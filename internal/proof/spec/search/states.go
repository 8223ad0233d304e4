package main

import (
	"slices"
	"sync"
	"sync/atomic"
)

// A state holds indexes into its bucket's voters, in order.
type state struct {
	ids     [maxVoters]uint32
	booting bool // a boot has just started, so an entry or a campaign comes next
}

// A bucket holds all the states of one world.
type bucket struct {
	*facts
	sync.Mutex
	voters  []voter
	ids     map[voter]uint32
	states  map[state]struct{}
	origins map[state]origin // with -trace
}

type origin struct {
	bucket *bucket
	state  state
	what   string
}

var (
	mutex   sync.Mutex
	pending [64]map[world]*bucket // by the number of things that have happened in the world
	visited atomic.Int64
	broken  = map[world]bool{} // with -census
)

func newBucket(w world) *bucket {
	return &bucket{facts: study(w), ids: map[voter]uint32{}, states: map[state]struct{}{}, origins: map[state]origin{}}
}

func bucketOf(w world) *bucket {
	rank := int(w.begun)
	for _, r := range w.reigns {
		if r.led {
			rank += 1 + int(r.appended+r.committed)
		}
	}
	mutex.Lock()
	defer mutex.Unlock()
	if pending[rank] == nil {
		pending[rank] = map[world]*bucket{}
	}
	if pending[rank][w] == nil {
		pending[rank][w] = newBucket(w)
	}
	return pending[rank][w]
}

func (b *bucket) id(v voter) uint32 {
	v = b.tidy(v)
	id, ok := b.ids[v]
	if !ok {
		id = uint32(len(b.voters))
		b.ids[v], b.voters = id, append(b.voters, v)
	}
	return id
}

func (b *bucket) add(s state, from origin) (state, bool) {
	slices.Sort(s.ids[:*voters])
	if _, ok := b.states[s]; ok {
		return s, false
	}
	b.states[s] = struct{}{}
	if *trace {
		b.origins[s] = from
	}
	return s, true
}

func (b *bucket) count(s state, is func(*voter) bool) (n int) {
	for _, id := range s.ids[:*voters] {
		if is(&b.voters[id]) {
			n++
		}
	}
	return n
}
