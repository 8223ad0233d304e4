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
	load    func([]byte, sandbox.Options) (*sandbox.Program, error)
	stopped <-chan struct{} // the loop, which must not take this for a failure of the host; nil outside a replica

	mu        sync.Mutex
	closed    bool
	byHash    map[protocol.Hash]*program
	rehearsed []protocol.Hash // Keep spares these
}

type program struct {
	*sandbox.Program
	err  error
	done chan struct{}
}

func newPrograms() *programs {
	return &programs{byHash: map[protocol.Hash]*program{}, load: sandbox.Load}
}

// Load gives up once the loop has stopped. A compilation cannot be interrupted, so each has a goroutine that nothing need wait for.
func (ps *programs) Load(h protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	select {
	case <-ps.stopped:
		return nil, errClosed
	default:
	}
	ps.mu.Lock()
	p, started := ps.byHash[h]
	if !started {
		p = &program{done: make(chan struct{})}
		ps.byHash[h] = p
		go ps.compile(h, p, wasm)
	}
	ps.mu.Unlock()
	select {
	case <-p.done:
		return p.Program, p.err
	case <-ps.stopped:
		return nil, errClosed
	}
}

func (ps *programs) compile(h protocol.Hash, p *program, wasm []byte) {
	// One worker is this goroutine, on which a panic of the compiler is an error. On any other it would end the process.
	options := sandbox.Options{Screened: true, Spares: workers(), Workers: 1, Beside: ps.beside}
	beside(options.Workers, func() { p.Program, p.err = ps.load(wasm, options) })
	ps.mu.Lock()
	if _, refused := errors.AsType[*sandbox.Refusal](p.err); p.err != nil && !refused {
		delete(ps.byHash, h) // the host's trouble may pass
	}
	close(p.done)
	closed := ps.closed
	ps.mu.Unlock()
	if closed {
		ps.Keep(nil)
	}
}

// beside runs a further compilation of a program as Load runs the first.
func (ps *programs) beside(compile func()) error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		beside(1, compile)
	}()
	select {
	case <-done:
		return nil
	case <-ps.stopped:
		return errClosed
	}
}

// close frees the programs, and those still being compiled once they are done. The lanes must have stopped.
func (ps *programs) close() {
	ps.mu.Lock()
	ps.closed = true
	ps.mu.Unlock()
	ps.Keep(nil)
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
