package check

import (
	"fmt"
	"maps"
	"slices"
	"sync"
)

// shownOfEachKind bounds the list, since one wrong answer can lead to millions. It is far above what an hour of separate faults gives.
const shownOfEachKind = 1000

// Violations lists broken promises. Any goroutine may use it.
type Violations struct {
	// OnFirst, if it is set, is told at once of the first violation of each kind.
	OnFirst func(violation string)

	mu     sync.Mutex
	shown  []string
	counts map[string]int
}

// Addf adds a violation of some kind.
func (v *Violations) Addf(kind, format string, args ...any) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.counts == nil {
		v.counts = map[string]int{}
	}
	if v.counts[kind]++; v.counts[kind] <= shownOfEachKind {
		v.shown = append(v.shown, kind+": "+fmt.Sprintf(format, args...))
	}
	if v.counts[kind] == 1 && v.OnFirst != nil {
		v.OnFirst(v.shown[len(v.shown)-1])
	}
}

// List returns them, and how many of each kind were beyond the bound. It is never nil.
func (v *Violations) List() []string {
	v.mu.Lock()
	defer v.mu.Unlock()
	list := append([]string{}, v.shown...)
	for _, kind := range slices.Sorted(maps.Keys(v.counts)) {
		if more := v.counts[kind] - shownOfEachKind; more > 0 {
			list = append(list, fmt.Sprintf("%s: and %d more", kind, more))
		}
	}
	return list
}
