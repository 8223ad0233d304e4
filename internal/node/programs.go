package node

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/size"
)

// programs compiles each module once, whichever lane asks first.
type programs struct {
	load    func([]byte, sandbox.Options) (*sandbox.Program, error)
	log     *slog.Logger
	stopped <-chan struct{} // the loop, which must not take this for a failure of the host; nil outside a replica
	serving func() bool     // whether there are calls that a compilation could hold up
	turns   chan struct{}   // holds one for each compilation that Begin has under way

	mu        sync.Mutex
	closed    bool
	byHash    map[protocol.Hash]*program
	rehearsed []protocol.Hash // Keep spares these
}

type program struct {
	*sandbox.Program
	err  error
	done chan struct{}
	rest *time.Timer // compiles what was left for later; nil if nothing was
}

func newPrograms() *programs {
	return &programs{
		byHash: map[protocol.Hash]*program{}, load: sandbox.Load, log: slog.Default(), serving: func() bool { return false },
		turns: make(chan struct{}, sideBySide()),
	}
}

// sideBySide gives each compilation a core and a GiB.
func sideBySide() int {
	if memory := size.Memory(); memory != 0 {
		return max(min(size.Cores(), int(memory>>30)), 1)
	}
	return size.Cores()
}

// Begin leaves any error to the Load that follows.
func (ps *programs) Begin(modules []lifecycle.Module, level int) {
	go func() {
		for _, module := range modules {
			ps.turns <- struct{}{}
			go func() {
				defer func() { <-ps.turns }()
				_, _ = module.Load(ps, level)
			}()
		}
	}()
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
	options := sandbox.Options{Screened: true, Spares: workers(), Workers: 1, Beside: ps.beside, Share: shareImage}
	options.Setback = func(err error) {
		ps.log.Warn("could not compile a part of the rules, so calls may be slower here", "module", h, "error", err)
		if p.rest != nil {
			p.rest.Reset(settling)
		}
	}
	if !ps.needWhole() && roomToInterpret() {
		options.Later = p.later
	}
	ps.spareCalls(func() { p.Program, p.err = ps.load(wasm, options) })
	if p.err != nil && protocol.HashOf(wasm) != h {
		p.err = sandbox.ErrDamagedModule
	}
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

// Compiled returns a module's encoded description, or nil if it is not compiled here.
func (n *Node) Compiled(module protocol.Hash) []byte {
	n.programs.mu.Lock()
	defer n.programs.mu.Unlock()
	if p := n.programs.byHash[module]; p != nil && p.finished() && p.err == nil {
		return p.Description().Bytes()
	}
	return nil
}

// spareCalls runs a compilation that somebody waits for. On one core it yields only while the replica serves, since it yields to other programs too.
func (ps *programs) spareCalls(compile func()) {
	if size.Small() && !ps.serving() {
		lendThreads(1)
		defer lendThreads(-1)
		compile()
	} else {
		beside(1, compile)
	}
}

// needWhole reports whether any rules here do what a module's lean form cannot. Then the next probably will, and interpreting that would be too slow.
func (ps *programs) needWhole() bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.byHash {
		if p.finished() && p.Program != nil && p.NeedsWhole() {
			return true
		}
	}
	return false
}

// settling is about how long the rest of a module waits to be compiled, unless a call needs it. Until then the interpreter's
// code takes some 60 MB. By then the version is active, and no two voters are likely to compile at once.
const settling = time.Minute

func roomToInterpret() bool {
	memory := size.Memory()
	return memory == 0 || memory >= 2<<30
}

func (p *program) later(compile func()) (hurry func(urgently bool)) {
	p.rest = time.AfterFunc(settling/2+rand.N(settling), func() { beside(1, compile) })
	return func(urgently bool) {
		if p.rest.Stop() {
			p.rest.Reset(0)
		}
		if urgently && size.Small() {
			go compile() // The interpreted calls could starve the first, which has a low priority.
		}
	}
}

func (p *program) finished() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

func (p *program) close() {
	if p.rest != nil {
		p.rest.Stop()
	}
	if p.Program != nil {
		p.Close()
	}
}

// beside runs a further compilation of a program as Load runs the first.
func (ps *programs) beside(compile func()) error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		ps.spareCalls(compile)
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
		if p.finished() && !slices.Contains(modules, h) && !slices.Contains(ps.rehearsed, h) {
			delete(ps.byHash, h)
			p.close()
		}
	}
}
