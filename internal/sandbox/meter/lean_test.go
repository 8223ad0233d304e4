package meter

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
)

var leanModules = flag.Uint64("lean", 1000, "how many modules to compare with their lean forms")

// A trial is what one call of a mimic's module did.
type trial struct {
	hostCalls []string // each with the fuel and the memory at the time
	result    uint32
	fuel      int64
	trapped   bool
	memory    []byte // with the marks
}

// A bench runs one form of a module, each time from its start.
type bench struct {
	*Module
	lean     bool
	runtime  wazero.Runtime
	compiled wazero.CompiledModule
	trial
}

func leanOf(t *testing.T, m *Module, globals []uint64) []byte {
	lean, err := m.Lean(m.Memory, globals, "run")
	if err != nil {
		t.Fatal(err)
	}
	return lean.Wasm
}

func newBench(t *testing.T, m *Module, lean bool) *bench {
	b := &bench{Module: m, lean: lean}
	config, wasm, s := wazero.NewRuntimeConfigInterpreter(), m.Plain, m.Imports[0].Signature
	if lean {
		config, wasm, s = wazero.NewRuntimeConfig(), leanOf(t, m, mimicGlobals), s.WithFuel()
	}
	b.runtime = wazero.NewRuntimeWithConfig(ctx, config)
	host := b.runtime.NewHostModuleBuilder("h").NewFunctionBuilder().WithGoModuleFunction(b, []byte(s.Params), []byte(s.Results))
	_, err := host.Export("f").Instantiate(ctx)
	if err == nil {
		b.compiled, err = b.runtime.CompileModule(ctx, wasm)
	}
	if err != nil {
		t.Fatal(err)
	}
	return b
}

// Call is the module's import.
func (b *bench) Call(_ context.Context, instance api.Module, stack []uint64) {
	fuel := func() *uint64 { return &stack[1] }
	if !b.lean {
		counter := instance.ExportedGlobal(ExportFuel).(api.MutableGlobal)
		left := counter.Get()
		fuel = func() *uint64 { return &left }
		defer func() { counter.Set(left) }()
	}
	if *fuel() -= 10; int64(*fuel()) >= 0 {
		memory := memoryOf(instance)
		b.hostCalls = append(b.hostCalls, fmt.Sprint(stack[0], *fuel(), crc32.ChecksumIEEE(memory[b.Base:])))
		stack[0] += *fuel()
	}
}

func (b *bench) try(t *testing.T, argument uint64, fuel int64) trial {
	instance, err := b.runtime.InstantiateModule(ctx, b.compiled, wazero.NewModuleConfig())
	if err != nil {
		t.Fatal(err)
	}
	defer instance.Close(ctx)
	instance.Memory().Write(b.Base, b.Memory)
	b.trial = trial{}
	stack := append([]uint64{argument, uint64(fuel)}, mimicGlobals...)
	b.trapped = instance.ExportedFunction(GatePrefix+"run").CallWithStack(ctx, stack) != nil
	b.result, b.fuel, b.memory = uint32(stack[0]), int64(stack[1]), memoryOf(instance)
	if !b.lean {
		b.fuel = int64(instance.ExportedGlobal(ExportFuel).Get())
		return b.trial
	}
	// Keep only the marks that a host would find, and add those that it would set.
	for chunk := range len(b.Memory) / ChunkSize {
		b.memory[chunk] &= byte(instance.ExportedGlobal(ExportZones).Get() >> (chunk * ChunkSize / ZoneSize))
	}
	for at := uint32(instance.ExportedGlobal(ExportDeepest).Get()); at < mimicStack; at++ {
		b.memory[at/ChunkSize] = 1
	}
	return b.trial
}

// judge returns how a call of the lean form ended, if that is as it may.
func (b *bench) judge(got, want trial) (verdict string, err error) {
	if at := unmarked(got.memory, b.Memory, got.memory[b.Base:]); at >= 0 {
		return "", fmt.Errorf("it wrote at %d, and left no mark", at)
	}
	quit := got.trapped || got.fuel < Quit
	if quit {
		want.hostCalls = want.hostCalls[:min(len(want.hostCalls), len(got.hostCalls))]
	}
	switch {
	case !slices.Equal(got.hostCalls, want.hostCalls):
		return "", fmt.Errorf("it called the host with %q, want %q", got.hostCalls, want.hostCalls)
	case quit:
		return "quit", nil
	case got.fuel < 0 && want.fuel < 0:
		return "ran dry", nil
	case want.trapped, got.result != want.result, got.fuel != want.fuel, !bytes.Equal(got.memory[b.Base:], want.memory[b.Base:]):
		return "", fmt.Errorf("it gave %d with %d fuel, want %d with %d, or its memory differs (trapped: %v)", got.result, got.fuel, want.result, want.fuel, want.trapped)
	}
	return "returned", nil
}

// The lean form is compiled, and the whole one interpreted, so this also looks for faults of the compiler.
func TestALeanModuleQuitsOrEndsLikeTheWhole(t *testing.T) {
	const ample = 100_000
	verdicts, modules := map[string]uint64{}, *leanModules
	if testing.Short() {
		modules /= 8
	}
	for i := range modules {
		seed := *firstSeed + i
		m, err := Rewrite(golike(seed), 2)
		if err != nil || !m.MayBeLean() {
			t.Fatalf("seed %d: %v", seed, err)
		}
		whole, lean := newBench(t, m, false), newBench(t, m, true)
		for argument := range uint64(2) {
			needed := ample - whole.try(t, argument, ample).fuel
			for _, fuel := range []int64{needed, needed - 1, needed / 2} {
				verdict, err := lean.judge(lean.try(t, argument, fuel), whole.try(t, argument, fuel))
				if verdicts[verdict]++; err != nil {
					t.Fatalf("seed %d, argument %d, fuel %d: %v", seed, argument, fuel, err)
				}
			}
		}
		whole.runtime.Close(ctx)
		lean.runtime.Close(ctx)
	}
	if t.Log(verdicts); min(verdicts["returned"], verdicts["ran dry"], verdicts["quit"]) < modules/2 {
		t.Error("one way of ending was hardly reached")
	}
}

// The lean form has no stack of its own to go by, so it must count the whole one's.
func TestALeanModuleQuitsWhereTheStackWouldOverflow(t *testing.T) {
	m, err := Rewrite(mimicked(0, func(m *mimic) { // It calls itself as often as the word above its return address says.
		m.op(1, 1, i32).idx(opGlobalGet, stackPointer).idx(opLocalTee, mimicSP).access(opI32Load, word).op(opIf, void)
		m.moveSP(opI32Sub, 2*word)
		m.get(mimicSP).get(mimicSP).access(opI32Load, 3*word).i32(1).op(opI32Sub).access(opI32Store, word)
		m.i32(0).idx(opCall, mimicFirst).op(opDrop)
		m.moveSP(opI32Add, 2*word)
		m.op(opEnd)
		m.moveSP(opI32Add, word)
		m.i32(0)
	}), 2)
	if err != nil {
		t.Fatal(err)
	}
	whole, lean := newBench(t, m, false), newBench(t, m, true)
	const deepest = StackLimit/minFrame - 2
	for depth, want := range map[uint64]string{deepest: "returned", deepest + 1: "quit"} {
		if got, err := lean.judge(lean.try(t, depth, 1e6), whole.try(t, depth, 1e6)); got != want || whole.trapped != (want == "quit") {
			t.Errorf("at a depth of %d it %s (%v), and the whole form trapped: %v", depth, got, err, whole.trapped)
		}
	}
}
