package node

import (
	"errors"
	"slices"
	"sync"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/sandbox"
)

// programs compiles each module once, whichever lane asks first.
type programs struct {
	mu        sync.Mutex
	byHash    map[protocol.Hash]*program
	rehearsed []protocol.Hash // Keep spares these
}

type program struct {
	*sandbox.Program
	err  error
	done chan struct{}
}

func newPrograms() *programs { return &programs{byHash: map[protocol.Hash]*program{}} }

func (ps *programs) Load(h protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	ps.mu.Lock()
	p, started := ps.byHash[h]
	if !started {
		p = &program{done: make(chan struct{})}
		ps.byHash[h] = p
	}
	ps.mu.Unlock()
	if !started {
		// One worker is this goroutine, on which a panic of the compiler is an error. On any other it would end the process.
		options := sandbox.Options{Screened: true, Spares: workers(), Workers: 1}
		beside(options.Workers, func() { p.Program, p.err = sandbox.Load(wasm, options) })
		if _, refused := errors.AsType[*sandbox.Refusal](p.err); p.err != nil && !refused {
			ps.mu.Lock()
			delete(ps.byHash, h) // the host's trouble may pass
			ps.mu.Unlock()
		}
		close(p.done)
	}
	<-p.done
	return p.Program, p.err
}

func (ps *programs) Keep(modules []protocol.Hash) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for h, p := range ps.byHash {
		select {
		case <-p.done:
		default:
			continue
		}
		if !slices.Contains(modules, h) && !slices.Contains(ps.rehearsed, h) {
			if delete(ps.byHash, h); p.Program != nil {
				p.Close()
			}
		}
	}
}
