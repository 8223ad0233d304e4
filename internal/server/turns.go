package server

import (
	"fmt"
	"net/http"
	"sync"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/cluster"
)

const surveysAtOnce, surveysOfAName = 4, 8

// turns bounds the requests that gather much, here or from all the other replicas. An operator's commands take no turn.
type turns struct {
	running chan struct{}

	mu    sync.Mutex
	taken map[string]int // by name: running, or waiting
}

func newTurns() *turns {
	return &turns{running: make(chan struct{}, surveysAtOnce), taken: map[string]int{}}
}

func (t *turns) add(name string, n int) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.taken[name] += n
	return t.taken[name]
}

// takeForCallers is take, but lets replicas and operators straight in, so that no caller can hold up their surveys.
func (t *turns) takeForCallers(next endpoint) endpoint {
	inTurn := t.take(next)
	return func(r *http.Request) (any, *api.Refusal) {
		if connOfRequest(r).member.Role == cluster.Caller {
			return inTurn(r)
		}
		return next(r)
	}
}

// take has an endpoint wait for its turn, before it has gathered anything.
func (t *turns) take(next endpoint) endpoint {
	return func(r *http.Request) (any, *api.Refusal) {
		name := connOfRequest(r).member.Name
		defer t.add(name, -1)
		if t.add(name, 1) > surveysOfAName {
			return nil, &api.Refusal{Code: api.CodeOverloaded, Retryable: true, Message: fmt.Sprintf("%s has %d such requests under way at this replica already: wait for one to end", name, surveysOfAName)}
		}
		select {
		case t.running <- struct{}{}:
			defer func() { <-t.running }()
			return next(r)
		case <-r.Context().Done():
			return nil, &api.Refusal{Code: api.CodeTimeout, Retryable: true, Message: "the request ended before its turn came"}
		}
	}
}
