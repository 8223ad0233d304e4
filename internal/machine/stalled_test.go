package machine

import (
	"sync/atomic"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/sandbox"
)

// A stallingLoader stops whoever asks it, which a worker does in the middle of its first call.
type stallingLoader struct {
	loader
	stalled atomic.Bool
	resume  chan struct{}
}

func (l *stallingLoader) Load(h protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	l.stalled.Store(true)
	<-l.resume
	return l.loader.Load(h, wasm)
}

func TestAStalledWorkerHoldsUpNoBlock(t *testing.T) {
	g := Genesis{Voters: 1, Module: variant(t, "whole")}
	alone, shared := start(t, g, Options{}), start(t, g, Options{Workers: 2, Grain: 1})
	defer alone.Close()
	defer shared.Close()
	add := func(keys int) {
		for _, m := range []*Machine{alone, shared} {
			commands := adds(t, m, "k", keys)
			if err := m.Apply(0, commands, nil); err != nil {
				t.Fatal(err)
			}
			for _, c := range commands {
				clear(c) // which the race detector reports, if the worker still reads them
			}
		}
	}
	add(1) // which gives the first worker its instance
	stalling := &stallingLoader{resume: make(chan struct{})}
	shared.options.Loader = stalling
	for !stalling.stalled.Load() {
		add(50)
	}
	add(50)
	close(stalling.resume)
	add(50)
	if want, got := observe(alone), observe(shared); got != want || shared.takeovers == 0 {
		t.Errorf("after %d takeovers the machine came to %+v, and not %+v", shared.takeovers, got, want)
	}
}
