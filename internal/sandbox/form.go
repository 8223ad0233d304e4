package sandbox

import (
	"context"
	"crypto/sha256"
	"fmt"
	"runtime"
	"sync"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"

	"example.com/rulebook/internal/sandbox/meter"
)

// A form is a module, whole or lean, that an engine is ready to run.
type form struct {
	runtime  wazero.Runtime
	compiled wazero.CompiledModule
}

// keptCode is nil except in some tests.
var keptCode wazero.CompilationCache

// KeepCode has the process look for a module's machine code in a cache before it compiles any.
// It is for the start of tests: see internal/proof/cache.
func KeepCode(cache wazero.CompilationCache) { keptCode = cache }

// compiling has a lock for the hash of each module that has gone through keptCode.
var compiling sync.Map

// compile takes turns if runtimes share a cache. wazero shows the others a module from its files before that is complete.
func (f *form) compile(ctx context.Context, wasm []byte) (err error) {
	if keptCode != nil {
		turn, _ := compiling.LoadOrStore(sha256.Sum256(wasm), new(sync.Mutex))
		turn.(*sync.Mutex).Lock()
		defer turn.(*sync.Mutex).Unlock()
	}
	f.compiled, err = f.runtime.CompileModule(ctx, wasm)
	return err
}

func newForm(wasm []byte, imports []meter.Import, serve convention, o Options) (_ *form, err error) {
	defer survive("compiler", &err)
	config := wazero.NewRuntimeConfig()
	if o.Interpreter {
		config = wazero.NewRuntimeConfigInterpreter()
	}
	if o.Workers <= 0 {
		o.Workers = runtime.GOMAXPROCS(0)
	}
	ctx := experimental.WithCompilationWorkers(context.Background(), o.Workers)
	if o.Profile {
		ctx = experimental.WithFunctionListenerFactory(ctx, follower{})
	}
	f := &form{runtime: wazero.NewRuntimeWithConfig(ctx, config.WithDebugInfoEnabled(false).WithCompilationCache(keptCode))}
	if err = f.compile(ctx, wasm); err == nil {
		err = f.link(ctx, imports, serve)
	}
	if err != nil {
		f.close()
		return nil, fmt.Errorf("compiling the module: %w", err)
	}
	return f, nil
}

// close frees the code, and closes the form's bindings. The form may be nil.
func (f *form) close() {
	if f != nil {
		f.runtime.Close(context.Background())
	}
}

// A binding is a form at work on an instance's memory.
type binding struct {
	form   *form
	module api.Module
	gates  [len(entries)]api.Function // each is nil until it is needed

	fuel, depth, denied api.MutableGlobal // of a whole form
	zones, deepest      api.Global        // of a lean one
}

func (f *form) bind(ctx context.Context, memory experimental.MemoryAllocator) (*binding, error) {
	ctx = experimental.WithMemoryAllocator(ctx, memory)
	module, err := f.runtime.InstantiateModule(ctx, f.compiled, wazero.NewModuleConfig().WithName("").WithStartFunctions())
	if err != nil {
		return nil, fmt.Errorf("instantiating the module: %w", err)
	}
	b := &binding{form: f, module: module}
	b.fuel, b.depth, b.denied = b.global(meter.ExportFuel), b.global(meter.ExportStack), b.global(meter.ExportDenied)
	b.zones, b.deepest = module.ExportedGlobal(meter.ExportZones), module.ExportedGlobal(meter.ExportDeepest)
	return b, nil
}

func (b *binding) global(name string) api.MutableGlobal {
	global, _ := b.module.ExportedGlobal(name).(api.MutableGlobal)
	return global
}

func (b *binding) gate(e entry) api.Function {
	if b.gates[e] == nil {
		b.gates[e] = b.module.ExportedFunction(meter.GatePrefix + entries[e])
	}
	return b.gates[e]
}

// close may be called on nil.
func (b *binding) close() {
	if b != nil {
		b.module.Close(context.Background())
	}
}
