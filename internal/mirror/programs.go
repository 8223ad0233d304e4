package mirror

import (
	"slices"
	"sync"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/size"
)

// spareModules stay compiled although no reader uses them: the last few, and the next.
const spareModules = 4

// programs compiles modules for the readers. The replay's own would not do, since that closes them as soon as it has finished with them.
type programs struct {
	mu        sync.Mutex
	all       []*program // the one that was last asked for comes last
	compiling sync.WaitGroup
}

type program struct {
	module protocol.Hash
	load   func() (*sandbox.Program, error)
	users  int
}

// A lease is a lifecycle.Loader whose programs last until it ends.
type lease struct {
	programs *programs
	held     []*program
}

func (l *lease) Load(module protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	p := l.programs.take(module, wasm)
	l.held = append(l.held, p)
	return p.load()
}

func (ps *programs) take(module protocol.Hash, wasm []byte) *program {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := &program{module: module, load: sync.OnceValues(func() (*sandbox.Program, error) {
		return sandbox.Load(wasm, sandbox.Options{Screened: true, Workers: size.Cores()})
	})}
	if i := slices.IndexFunc(ps.all, func(p *program) bool { return p.module == module }); i >= 0 {
		p = ps.all[i]
		ps.all = slices.Delete(ps.all, i, i+1)
	}
	p.users++
	ps.all = append(ps.all, p)
	return p
}

func (l *lease) end() {
	ps := l.programs
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range l.held {
		p.users--
	}
	l.held = nil
	ps.trim(spareModules)
}

// trim closes the programs that nobody uses, but for the last few. It forgets a failure, which may pass.
func (ps *programs) trim(spare int) {
	for i, p := range slices.Backward(slices.Clone(ps.all)) {
		if p.users > 0 {
			continue
		}
		compiled, err := p.load()
		if spare--; err == nil && spare >= 0 {
			continue
		} else if err == nil {
			compiled.Close()
		}
		ps.all = slices.Delete(ps.all, i, i+1)
	}
}

// prepare compiles a module ahead of its use, and leaves any error to that.
func (ps *programs) prepare(module protocol.Hash, wasm []byte) {
	ps.compiling.Go(func() {
		l := lease{programs: ps}
		defer l.end()
		_, _ = l.Load(module, wasm)
	})
}

func (ps *programs) close() {
	ps.compiling.Wait()
	ps.trim(0)
}
