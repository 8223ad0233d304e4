package meter

import (
	"bytes"
	"testing"

	"github.com/tetratelabs/wazero"
)

type sizer struct{ size int }

func (*sizer) Import(int, []uint64) {}
func (s *sizer) Resize(n int)       { s.size = n }

func TestNativeCodeAgreesWithTheInterpreter(t *testing.T) {
	returned := 0
	for seed := range uint64(5000) {
		wasm, fuel, entry := generate(randomBytes(seed)), seed*37%65536, seed%2*(seed%16)
		m, err := Rewrite(wasm, 2)
		if err != nil || m.Compile(wasm, 2) != nil {
			t.Fatal(err)
		}
		runtime := wazero.NewRuntimeWithConfig(ctx, wazero.NewRuntimeConfigInterpreter())
		g := newGuest(t, runtime, m)
		want, trap := g.call(t, "run", int64(fuel), entry)
		all, host, stack := make([]byte, m.Base+2*PageSize), &sizer{len(m.Memory)}, make([]uint64, MaxGateParams)
		copy(all[m.Base:], m.Memory)
		r, _ := m.Instantiate(all, host.size, host)
		stack[0], stack[1] = entry, fuel
		ok := r.Call(r.Export("run"), 1, 1, stack)
		left, depth, _ := r.Counters()
		if ok != (trap == nil) || ok && stack[0] != want[0] || int64(*left) != g.fuel() ||
			(int64(*depth) < 0) != (int64(g.counter(ExportStack).Get()) < 0) ||
			!bytes.Equal(all[m.Base:][:host.size], g.memory()) || !bytes.Equal(all[:128], memoryOf(g.instance)[:128]) {
			t.Errorf("seed %d: %v %x with fuel %d, and the interpreter %v %x with %d", seed, ok, stack[0], int64(*left), trap == nil, want, g.fuel())
		}
		if ok {
			returned++
		}
		r.Close()
		m.Native.Close()
		runtime.Close(ctx)
	}
	t.Log(returned, "returned, and the rest trapped")
}
