package meter

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tetratelabs/wazero"
)

// FuzzDecode checks that any bytes are refused or rewritten, and that an engine agrees that what is
// accepted was valid, and still is.
func FuzzDecode(f *testing.F) {
	for _, name := range []string{"block", "br_table", "call_indirect", "fac", "memory_copy", "select", "start", "unreachable"} {
		paths, _ := filepath.Glob(filepath.Join(specFolder(f, "v2"), name+".[0-3].wasm"))
		for _, path := range paths {
			wasm, err := os.ReadFile(path)
			if err != nil {
				f.Fatal(err)
			}
			f.Add(wasm)
		}
	}
	for seed := range uint64(10) {
		f.Add(generate(randomBytes(seed)))
		f.Add(golike(seed))
	}
	f.Fuzz(func(t *testing.T, wasm []byte) {
		_, namesErr := ExportNames(wasm)
		m, err := Rewrite(wasm, 4)
		if err != nil {
			return
		}
		if namesErr != nil {
			t.Fatalf("the exports of a valid module cannot be read: %v", namesErr)
		}
		compile := func(what string, config wazero.RuntimeConfig, wasm []byte) {
			runtime := wazero.NewRuntimeWithConfig(ctx, config)
			defer runtime.Close(ctx)
			if _, err := runtime.CompileModule(ctx, wasm); err != nil {
				t.Fatalf("%s: %v", what, err)
			}
		}
		for _, engine := range engines {
			compile("rewritten, in the "+engine.name, engine.config, m.Detoured())
		}
		if m.MayBeLean() {
			if lean, err := m.Lean(m.Memory, mimicGlobals, "run"); err == nil {
				compile("lean", wazero.NewRuntimeConfig(), lean.Wasm)
			}
		}
		compile("as given", wazero.NewRuntimeConfigInterpreter(), withoutCustomSections(wasm))
	})
}

// The engine reads some custom sections, and refuses those that it finds malformed.
func withoutCustomSections(wasm []byte) []byte {
	b := new(buf).op([]byte(header)...)
	for id, r := range sections(wasm) {
		if id != secCustom {
			b.op(id).sized(r.b)
		}
	}
	return *b
}

// FuzzRewrite runs generated programs. Rewritten, each must do what the original does. Both engines
// must leave the very same counters and memory, also when it traps or is cut off part of the way
// through a block.
func FuzzRewrite(f *testing.F) {
	seeds := uint64(600)
	if testing.Short() {
		seeds = 60
	}
	for seed := range seeds {
		f.Add(randomBytes(seed), uint16(seed*37))
	}
	f.Fuzz(func(t *testing.T, choices []byte, fuel uint16) {
		wasm := generate(choices)
		m, err := Rewrite(wasm, 2)
		if err != nil {
			t.Fatal(err)
		}
		for _, entry := range []uint64{0, uint64(fuel % 16)} {
			compare(t, wasm, m, int64(fuel), entry)
		}
	})
}

type outcome struct {
	results     []uint64
	trapped     bool
	fuel, stack int64
	memory      []byte
}

func compare(t *testing.T, wasm []byte, m *Module, fuel int64, entry uint64) {
	var outcomes []outcome
	for _, engine := range engines {
		runtime := wazero.NewRuntimeWithConfig(ctx, engine.config)
		defer runtime.Close(ctx)
		g := newGuest(t, runtime, m)
		results, err := g.call(t, "run", fuel, entry)
		outcomes = append(outcomes, outcome{results, err != nil, g.fuel(), int64(g.counter(ExportStack).Get()), g.memory()})
	}
	a, b := outcomes[0], outcomes[1]
	if !slices.Equal(a.results, b.results) || a.trapped != b.trapped || a.fuel != b.fuel || a.stack != b.stack || !bytes.Equal(a.memory, b.memory) {
		t.Fatalf("the engines differ: results %v and %v, fuel %d and %d, stack %d and %d", a.results, b.results, a.fuel, b.fuel, a.stack, b.stack)
	}
	if a.fuel < 0 || a.stack < 0 {
		return // the original might never end
	}
	runtime := wazero.NewRuntimeWithConfig(ctx, wazero.NewRuntimeConfigInterpreter())
	defer runtime.Close(ctx)
	original, err := instantiate(runtime, wasm)
	if err != nil {
		t.Fatal(err)
	}
	want, err := original.ExportedFunction("run").Call(ctx, entry)
	if (err != nil) != a.trapped || !slices.Equal(want, a.results) || err == nil && !bytes.Equal(memoryOf(original), a.memory) {
		t.Fatalf("the original gives %v, %v, and the rewritten module %v, trapped: %v", want, err, a.results, a.trapped)
	}
}

func randomBytes(seed uint64) []byte {
	b := make([]byte, 400)
	rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(b)
	return b
}

// A generator turns any bytes into a valid function of the shape that Go's compiler gives, with
// jumps between any of its pieces, and accesses near the edges of chunks and of memory.
type generator struct {
	buf
	choices []byte
	values  uint32 // in the table
}

const (
	pointerA, pointerB = 1, 2
	sum                = 3 // an i64 that depends on all that has happened
)

func generate(choices []byte) []byte {
	g := &generator{choices: choices}
	pieces := 1 + g.choose(9)
	var table []uint32
	for p := range pieces {
		table = append(table, slices.Repeat([]uint32{p}, 1+int(g.choose(2)))...)
	}
	g.values = uint32(len(table))
	g.op(2, 2, i32, 1, i64).i32(1000).idx(opLocalSet, pointerA).i32(PageSize-600).idx(opLocalSet, pointerB)
	g.op(opBlock, void, opLoop, void).op(bytes.Repeat([]byte{opBlock, void}, int(pieces))...)
	encodeTable(g.get(counter), table)
	for p := range pieces {
		g.op(opEnd).get(sum).i64(6364136223846793005).op(opI64Mul).i64(int64(p)+1).op(opI64Add).idx(opLocalSet, sum)
		for range g.choose(7) {
			g.statement(pieces-1-p, 2)
		}
	}
	return assemble(g.op(opEnd, opEnd).get(sum))
}

func (g *generator) choose(n uint32) uint32 {
	if len(g.choices) == 0 {
		return 0
	}
	c := g.choices[0]
	g.choices = g.choices[1:]
	return uint32(c) % n
}

func (g *generator) pick(values ...int32) uint32 {
	return uint32(values[g.choose(uint32(len(values)))])
}

func (g *generator) address() *buf {
	switch g.choose(32) {
	case 0:
		return g.i32(g.pick(0, 8, ChunkSize-1, PageSize-8, -8, -PageSize))
	case 1:
		return g.get(pointerA).i32(g.pick(1000, 1008, 1<<31-1)).op(opI32Sub)
	}
	g.get(g.pick(pointerA, pointerB))
	if g.choose(2) == 0 {
		return g.op(opI64ExtendU).i64(int64(g.choose(256))-100).op(opI64Add, opI32Wrap)
	}
	return g.i32(g.pick(0, 0, 8, 64, 65, 200)).op(opI32Sub)
}

// condition leaves some bits of the sum.
func (g *generator) condition() *buf {
	return g.get(sum).op(opI32Wrap).i32(g.choose(24)).op(opI32ShrU).i32(1).op(opI32And)
}

// statement emits one, from where the loop is the given label.
func (g *generator) statement(loop uint32, nesting int) {
	const opI64DivU = 0x80
	accumulate := func() { g.get(sum).op(opI64Add).idx(opLocalSet, sum) }
	jump := func(label uint32) { g.i32(g.choose(g.values+1)).idx(opLocalSet, counter).idx(opBr, label) }
	switch choice := g.choose(40); {
	case choice < 12:
		g.address().get(sum).access(byte(g.pick(opI64Store, opLastStore)), g.pick(0, 1, 16, 23, 184, 185, 300))
	case choice < 17:
		g.address().access(opI64Load, g.choose(200))
		accumulate()
	case choice < 19:
		g.address().idx(opLocalSet, g.pick(pointerA, pointerB))
	case choice < 21:
		g.address().i32(g.choose(256)).i32(g.pick(0, 7, 8, 29, 256, 257, 2100)).op(opPrefix, opMemoryFill-prefixed, 0)
	case choice < 23:
		g.address()
		g.address().i32(g.pick(0, 7, 8, 29, 96, 97, 1025)).op(opPrefix, opMemoryCopy-prefixed, 0, 0)
	case choice < 30:
		g.condition().op(opIf, void)
		jump(loop + 1)
		g.op(opEnd)
	case choice < 32:
		jump(loop)
	case choice < 35 && nesting > 0:
		g.condition().op(opIf, void)
		g.statement(loop+1, nesting-1)
		if g.choose(2) == 0 {
			g.op(opElse)
		}
		g.statement(loop+1, nesting-1)
		g.op(opEnd)
	case choice == 35:
		g.condition().idx(opBrIf, g.pick(int32(loop)+1, int32(loop)+1, int32(loop), 0))
	case choice == 36:
		g.i32(g.choose(g.values)).idx(opCall, 0)
		accumulate()
	case choice == 37:
		g.i32(g.choose(3)).op(opMemoryGrow, 0, opI64ExtendU)
		accumulate()
	case choice == 38:
		g.get(sum)
		g.condition().op(opI64ExtendU, opI64DivU, opDrop)
	}
}
