package server

import (
	"context"
	"maps"
	"slices"
	"sync"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/machine/lifecycle"
)

// requirements follows the arguments that the active rules require. A Go client checks JSON for those itself,
// and otherwise hears of new rules only with an answer. So an idle one must be told.
type requirements struct {
	mu      sync.Mutex
	paths   map[string][]string // by method
	current context.Context     // ends when they change
	change  context.CancelFunc
}

func (r *requirements) watch() context.Context {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current == nil || r.current.Err() != nil {
		r.current, r.change = context.WithCancel(context.Background())
	}
	return r.current
}

func (r *requirements) review(catalog *lifecycle.Catalog) {
	if catalog == nil {
		return
	}
	paths := map[string][]string{}
	for _, method := range catalog.Active().Description.Methods {
		if required := method.Args.RequiredPaths(); required != nil {
			paths[method.Name] = required
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.change != nil && !maps.EqualFunc(paths, r.paths, slices.Equal) {
		r.change()
	}
	r.paths = paths
}

// tellRequirements describes the active version to a client that has only earlier ones, if what the rules require has changed.
// It goes with a pulse, which every client may get at any time. The writer is woken for the next change.
func (w *writer) tellRequirements() {
	if w.required != nil && w.required.Err() == nil {
		return
	}
	wake := w.wake
	w.required = w.requirements.watch()
	w.unwatchRequired = context.AfterFunc(w.required, func() { signal(wake) })
	catalog := w.backend.Catalog()
	if catalog == nil || len(w.described) == 0 || slices.Contains(w.described, catalog.Active().Number) || !w.serving.Load() {
		return
	}
	w.message = api.Answers{}
	w.introduce(catalog.Active().Number) // If that fails, the client learns from its next answer.
	w.sendAnswers(new(draft), true)
}
