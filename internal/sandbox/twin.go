package sandbox

import (
	"sync"

	"example.com/rulebook/internal/release"
)

// A twin is the same module, compiled without the meter's detours. The engine may get that wrong, but it is what
// ran below format level 4. So it alone replays such a log, and agrees with an earlier release.
type twin struct {
	wasm    []byte
	options Options

	compiling sync.Mutex // held throughout, so that it is compiled once

	mu      sync.Mutex // guards the rest, so that closing waits for no compiler
	program *Program
	closed  bool
}

// At returns the program that runs the commands of a format level. Below level 4 that is another one, which the first call
// compiles, with the errors of [Load]. It is closed together with p. At is safe for concurrent use.
func (p *Program) At(level int) (*Program, error) {
	t := p.twin
	if t == nil || release.EngineDetours.At(level) {
		return p, nil
	}
	t.compiling.Lock()
	defer t.compiling.Unlock()
	if program := t.compiled(); program != nil {
		return program, nil
	}
	var err error
	compile := func() { err = t.compile() }
	if t.options.Beside == nil {
		compile()
	} else if abandoned := t.options.Beside(compile); abandoned != nil {
		return nil, abandoned
	}
	return t.compiled(), err
}

// Flaw returns a *Refusal for a module that was loaded as Screened, but should not become a version at a format level.
// Either it is interpreted, since it or its detours are too much to compile, or it runs without detours, since it starts only so.
// It also refuses any module of host level 2 below format level 4.
func (p *Program) Flaw(level int) error {
	if p.hostLevel > 1 && !release.HostLevel2.At(level) {
		return refusef("it uses tables, timers, jobs, events or sheets, which need format level %[1]d, and the cluster is at level %[2]d: "+
			"install rulebook %[3]s on every replica, and run `rulebook level --raise %[1]d`", release.HostLevel2, level, release.Version)
	}
	if release.EngineDetours.At(level) || p.module.PlainHazard != nil {
		return p.flaw
	}
	return nil
}

// InstanceAt returns an instance that runs the commands of a format level.
func (p *Program) InstanceAt(level int) (*Instance, error) {
	program, err := p.At(level)
	if err != nil {
		return nil, err
	}
	in, err := program.NewInstance()
	if err == nil {
		in.SetLevel(level)
	}
	return in, err
}

func (t *twin) compiled() *Program {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.program
}

func (t *twin) compile() error {
	program, err := Load(t.wasm, t.options)
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.program = program; t.closed {
		program.Close()
	}
	return nil
}

func (t *twin) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed = true; t.program != nil {
		t.program.Close()
	}
}
