package meter

import (
	"bytes"
	"context"
	"testing"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
)

var ctx = context.Background()

var engines = []struct {
	name   string
	config wazero.RuntimeConfig
}{
	{"compiler", wazero.NewRuntimeConfig()},
	{"interpreter", wazero.NewRuntimeConfigInterpreter()},
}

// A guest is a rewritten module with the least host that can run it.
type guest struct {
	*Module
	instance api.Module
}

func instantiate(runtime wazero.Runtime, wasm []byte) (api.Module, error) {
	return runtime.InstantiateWithConfig(ctx, wasm, wazero.NewModuleConfig().WithName("").WithStartFunctions())
}

func newGuest(t testing.TB, runtime wazero.Runtime, m *Module) *guest {
	t.Helper()
	return guestOf(t, runtime, m, m.Detoured())
}

func guestOf(t testing.TB, runtime wazero.Runtime, m *Module, wasm []byte) *guest {
	t.Helper()
	instance, err := instantiate(runtime, wasm)
	if err != nil {
		t.Fatalf("the engine refuses a rewritten module: %v", err)
	}
	instance.Memory().Write(m.Base, m.Memory)
	return &guest{m, instance}
}

func memoryOf(instance api.Module) []byte {
	all, _ := instance.Memory().Read(0, instance.Memory().Size())
	return all
}

func (g *guest) memory() []byte { return memoryOf(g.instance)[g.Base:] }

func (g *guest) counter(name string) api.MutableGlobal {
	return g.instance.ExportedGlobal(name).(api.MutableGlobal)
}

func (g *guest) fuel() int64 { return int64(g.counter(ExportFuel).Get()) }

// call runs an export, and checks that it marked all that it wrote.
func (g *guest) call(t testing.TB, name string, fuel int64, args ...uint64) ([]uint64, error) {
	t.Helper()
	g.counter(ExportFuel).Set(uint64(fuel))
	g.counter(ExportStack).Set(StackLimit)
	clear(memoryOf(g.instance)[:len(g.memory())/ChunkSize])
	before := bytes.Clone(g.memory()[:min(len(g.memory()), 4*PageSize)])
	results, err := g.instance.ExportedFunction(name).Call(ctx, args...)
	if at := unmarked(memoryOf(g.instance), before, g.memory()); at >= 0 {
		t.Fatalf("%s wrote at %d, and left no mark", name, at)
	}
	return results, err
}

// unmarked returns the first address that has changed out of reach of a mark, or -1.
func unmarked(marks, before, after []byte) int {
	for at := 0; at < len(before); at++ {
		if at%ChunkSize == 0 && bytes.Equal(before[at:][:ChunkSize], after[at:][:ChunkSize]) {
			at += ChunkSize - 1
		} else if before[at] != after[at] && marks[at/ChunkSize]|marks[max(at-ReachAbove, 0)/ChunkSize]|marks[(at+ReachBelow)/ChunkSize] == 0 {
			return at
		}
	}
	return -1
}

// assemble builds a module with one page of memory that can grow to two, and functions from i32 to
// i64. The first is exported as "run". A body starts with its locals.
func assemble(bodies ...*buf) []byte {
	var functions, code vector
	for _, body := range bodies {
		functions.add().u32(0)
		code.add().sized(append(bytes.Clone(*body), opEnd))
	}
	b := new(buf).op([]byte(header)...)
	b.op(secType).sized([]byte{1, funcType, 1, i32, 1, i64})
	b.op(secFunction).sized(functions.bytes())
	b.op(secMemory).sized([]byte{1, 1, 1, 2})
	b.op(secExport).sized([]byte{1, 3, 'r', 'u', 'n', kindFunction, 0})
	return *b.op(secCode).sized(code.bytes())
}
