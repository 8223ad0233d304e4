package sandbox

import (
	"sync"
	"sync/atomic"

	"example.com/rulebook/internal/sandbox/meter"
)

// A module from Go has two forms: see [meter.Module.Lean]. A call begins in the lean one. If that quits, as it does for a
// panic or a goroutine, the call begins again in the whole one. No result depends on which of them finished it.
//
// Given Options.Later, Load compiles only the lean form, and starts the module in the interpreter. That also runs the calls
// that quit, until the whole form has been compiled beside them. If many calls may quit, Load compiles both after all.
// journal/lean-modules.md has the reasons.

// A fallback holds a program's whole form.
type fallback struct {
	form   atomic.Pointer[form]
	needed atomic.Bool         // see NeedsWhole
	quits  atomic.Int64        // up to manyQuits
	hurry  func(urgently bool) // as Options.Later returned it, or nil

	mu      sync.Mutex
	settled bool // the form has been replaced, or closed
}

// manyQuits is more than a few calls that panic. So many take the interpreter from 0.1 to 3 s.
const manyQuits = 1000

// noteQuit asks for the form to be compiled, if that was left for later.
func (f *fallback) noteQuit() {
	if f.hurry != nil && f.quits.Load() < manyQuits {
		if n := f.quits.Add(1); n == 1 || n == manyQuits {
			f.hurry(n == manyQuits)
		}
	}
}

// NeedsWhole reports whether the rules have finished a call that their lean form could not. Their next version had better be loaded without Options.Later.
func (p *Program) NeedsWhole() bool { return p.whole.needed.Load() }

// addLean gives a program that has started its lean form. If the interpreter started it, that is to be replaced.
func (p *Program) addLean(interpreted bool, o Options) {
	compile := func() { p.whole.replace(p.module, o) }
	suffices, err := p.compileLean(o)
	o.report(err) // A version must run even if its lean form is too much to compile, or fails to.
	switch {
	case !interpreted:
	case suffices:
		p.whole.hurry = o.Later(compile)
	default:
		compile()
	}
}

func (o *Options) report(err error) {
	if err != nil && o.Setback != nil {
		o.Setback(err)
	}
}

// compileLean reports whether ordinary calls are likely to need no more than the lean form.
func (p *Program) compileLean(o Options) (suffices bool, err error) {
	defer survive("meter", &err)
	lean, err := p.module.Lean(p.image.memory, p.image.globals, p.entries()...)
	if err != nil {
		return false, err
	}
	p.lean, err = newForm(lean.Wasm, p.module.Imports, fuelAsOperand, o)
	return err == nil && !lean.AssertsInterfaces, err
}

func compileWhole(module *meter.Module, o Options) (_ *form, err error) {
	defer survive("meter", &err)
	wasm := module.Plain // The interpreter needs no detours, and so is a check on them.
	if !o.plain && !o.Interpreter {
		wasm = module.Detoured()
	}
	return newForm(wasm, module.Imports, fuelAsGlobal, o)
}

// replace compiles the form. It leaves the interpreter's to the collector, since calls may be running in that.
func (f *fallback) replace(module *meter.Module, o Options) {
	f.mu.Lock()
	settled := f.settled
	f.mu.Unlock()
	if settled {
		return
	}
	compiled, err := compileWhole(module, o)
	if err != nil {
		o.report(err)
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.settled {
		compiled.close()
	} else {
		f.form.Store(compiled)
	}
	f.settled = true
}

func (f *fallback) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.settled = true
	f.form.Load().close()
}

// stackTop returns where the stack of a program with a lean form begins.
func (p *Program) stackTop() uint64 { return min(low(p.image.globals[0]), uint64(len(p.image.memory))) }

// leaveLean takes over from a gate of the lean form, which returned err. It does not return if the call has to be repeated.
func (in *Instance) leaveLean(err error) {
	in.memory.zones |= in.lean.zones.Get()
	in.memory.mark(low(in.lean.deepest.Get()), in.program.stackTop())
	switch fuel := int64(in.stack[1]); {
	case in.ended():
	case err != nil && !isTrap(err) && !isOverflow(err):
		in.classify(err)
	case err != nil, fuel < meter.Quit:
		in.repeating = true
		panic(errStopped)
	default:
		in.guest.Fuel = fuel
	}
}
