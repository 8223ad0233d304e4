package cluster

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"example.com/rulebook/internal/durable"
)

// Revocations is one replica's copy of the revoked names, and the connections that it
// must close when a name is added. The replicated state is the authority on them. The
// copy is also kept in a file, so that it holds from the moment a replica starts, before
// that has loaded its state or found a majority. Only an override can undo a revocation, so
// otherwise the copy can be behind but not wrong. What others say may be wrong, so it is held apart, and never saved.
// The zero value is empty, and all methods are safe for concurrent use.
type Revocations struct {
	mu      sync.RWMutex
	revoked map[string]bool
	heard   map[string][]string         // by speaker: the latest
	seen    map[string]bool             // every name that has had a connection since the start
	open    map[string]map[*func()]bool // how to close each connection, by the name at its other end

	saving sync.Mutex
	saved  []string // guarded by mu
}

// Has reports whether a name is revoked, or is said to be.
func (r *Revocations) Has(name string) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.has(name)
}

func (r *Revocations) has(name string) bool {
	for _, names := range r.heard {
		if slices.Contains(names, name) {
			return true
		}
	}
	return r.revoked[name]
}

// Track arranges to call end, which must not block, if the name is revoked before
// forget is called. It arranges nothing, and reports false, if the name is revoked already.
func (r *Revocations) Track(name string, end func()) (forget func(), ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.has(name) {
		return func() {}, false
	}
	if r.open == nil {
		r.open, r.seen = map[string]map[*func()]bool{}, map[string]bool{}
	}
	r.seen[name] = true
	if r.open[name] == nil {
		r.open[name] = map[*func()]bool{}
	}
	r.open[name][&end] = true
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if delete(r.open[name], &end); len(r.open[name]) == 0 {
			delete(r.open, name)
		}
	}, true
}

// Connections counts those that are tracked, by name. A name whose connections have all ended has a count of 0.
func (r *Revocations) Connections() map[string]int {
	r.mu.RLock()
	defer r.mu.RUnlock()
	counts := map[string]int{}
	for name := range r.seen {
		counts[name] = len(r.open[name])
	}
	return counts
}

// Add revokes a name, and reports whether that was news.
func (r *Revocations) Add(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.revoked[name] {
		return false
	}
	if r.revoked == nil {
		r.revoked = map[string]bool{}
	}
	r.revoked[name] = true
	r.hangUp(name)
	return true
}

// KeepOnly forgets every name that does not stand, and returns those.
func (r *Revocations) KeepOnly(stands func(name string) bool) (forgotten []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	forgotten = slices.DeleteFunc(slices.Sorted(maps.Keys(r.revoked)), stands)
	for _, name := range forgotten {
		delete(r.revoked, name)
	}
	return forgotten
}

// hangUp closes a name's connections on another goroutine, since there may be thousands.
func (r *Revocations) hangUp(name string) {
	open := r.open[name]
	if open == nil {
		return
	}
	delete(r.open, name)
	go func() {
		for end := range open {
			(*end)()
		}
	}()
}

// Hear turns away the names that a voter says are revoked, until it says otherwise or ForgetHearsay is called.
func (r *Revocations) Hear(voter string, names []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.heard == nil {
		r.heard = map[string][]string{}
	}
	r.heard[voter] = names
	for _, name := range names {
		r.hangUp(name)
	}
}

// ForgetHearsay is for a replica that serves, and so knows the names from its own state.
func (r *Revocations) ForgetHearsay() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard = nil
}

// Saved returns the names that would outlast a restart, in order. The caller must not change them.
func (r *Revocations) Saved() []string {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.saved
}

// Save writes the names to a file, after a checksum: a flipped bit could otherwise revoke someone else.
func (r *Revocations) Save(path string) error {
	r.saving.Lock()
	defer r.saving.Unlock()
	r.mu.RLock()
	names := slices.Sorted(maps.Keys(r.revoked))
	r.mu.RUnlock()
	if err := durable.WriteChecked(path, []byte(strings.Join(names, "\n")+"\n")); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.saved = names
	return nil
}

// Load adds the names that Save wrote, if it has written any.
func (r *Revocations) Load(path string) error {
	text, err := durable.ReadChecked(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	names := strings.Fields(string(text))
	for _, name := range names {
		r.Add(name)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.saved = names
	return nil
}
