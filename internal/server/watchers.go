package server

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"
)

// watchers are the streams whose clients want to hear when a voter at their own site stands still.
type watchers struct {
	mu    sync.Mutex
	sites map[*stream]uint64 // by hash, so that a long name holds no memory
}

var siteSeed = maphash.MakeSeed()

func (w *watchers) add(st *stream, site string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	st.mu.Lock()
	defer st.mu.Unlock()
	if w.sites == nil {
		w.sites = map[*stream]uint64{}
	}
	if !st.ending {
		w.sites[st] = maphash.String(siteSeed, site)
	}
}

// remove is for a stream that is ending.
func (w *watchers) remove(st *stream) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.sites, st)
}

func (w *watchers) warn(site, voter string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	wanted := maphash.String(siteSeed, site)
	for st, watched := range w.sites {
		if watched == wanted {
			st.warn(voter)
		}
	}
}

// movesWithin is how long a client may take to heed a warning, and send its calls again.
const movesWithin = 25 * time.Millisecond

// moving reports whether calls that arrived at some time may be such copies. Each then goes alone, since its first copy may soon answer it.
func (st *stream) moving(arrived time.Duration) bool { return int64(arrived) < st.movesUntil.Load() }

func (st *stream) warn(voter string) {
	st.movesUntil.Store(int64(time.Since(st.began) + movesWithin))
	st.mu.Lock()
	defer st.mu.Unlock()
	if !slices.Contains(st.still, voter) {
		st.still = append(st.still, voter)
		signal(st.wake)
	}
}
