package export

import (
	"sync"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/size"
)

// programs compiles each module once, when some writer first needs it.
type programs struct {
	level  int
	mu     sync.Mutex
	byHash map[protocol.Hash]*sandbox.Program
}

// NewLoader returns a loader for any number of goroutines, which keeps every program until it is closed. Most are to run at a format level.
func NewLoader(level int) (_ lifecycle.Loader, close func()) {
	ps := &programs{level: level, byHash: map[protocol.Hash]*sandbox.Program{}}
	return ps, ps.close
}

// Load implements machine.Loader.
func (ps *programs) Load(h protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if program := ps.byHash[h]; program != nil {
		return program, nil
	}
	program, err := sandbox.Load(wasm, sandbox.Options{Screened: true, Workers: size.Cores(), Level: ps.level})
	if err == nil {
		ps.byHash[h] = program
	}
	return program, err
}

func (ps *programs) close() {
	for _, program := range ps.byHash {
		program.Close()
	}
}
