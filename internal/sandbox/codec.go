package sandbox

import (
	"context"
	"os"
	"strings"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"

	"example.com/rulebook/internal/schema"
)

func (p *Program) compileCodec(o Options) (err error) {
	if !strings.Contains(os.Getenv("XX"), "W") || p.lean == nil {
		return nil
	}
	types := []*schema.Type{p.description.Record}
	if p.description.Previous != nil {
		types = append(types, p.description.Previous)
	}
	wasm, functions := schema.Compile(types, p.module.Base, uint32(mostMemory(p.module)-schema.ScratchBytes))
	p.codecFunctions = functions
	p.codec, err = newForm(wasm, nil, nil, o)
	return err
}

type wholeMapping []byte

func (w wholeMapping) Allocate(_, _ uint64) experimental.LinearMemory { return w }
func (w wholeMapping) Reallocate(uint64) []byte                       { return w }
func (wholeMapping) Free()                                            {}

func (in *Instance) bindCodec() error {
	f := in.program.codec
	if f == nil {
		return nil
	}
	ctx := experimental.WithMemoryAllocator(context.Background(), wholeMapping(in.memory.all))
	module, err := f.runtime.InstantiateModule(ctx, f.compiled, wazero.NewModuleConfig().WithName(""))
	if err != nil {
		return err
	}
	functions := make([]api.Function, in.program.codecFunctions)
	for i := range functions {
		functions[i] = module.ExportedFunction(string(rune('0' + i)))
	}
	run := func(i int, stack []uint64) bool { return functions[i].CallWithStack(in.ctx, stack) == nil }
	in.guest.Compiled = &schema.Compiled{Run: run, Scratch: in.memory.all[len(in.memory.all)-schema.ScratchBytes:]}
	return nil
}
