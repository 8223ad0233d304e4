package meter

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/tetratelabs/wazero"
)

func body() *buf { return new(buf).op(0) }

func repeat(n int, ops ...byte) []byte { return bytes.Repeat(ops, n) }

func section(id byte, contents ...byte) []byte {
	return *new(buf).op([]byte(header)...).op(id).sized(contents)
}

func TestRefusals(t *testing.T) {
	for reason, wasm := range map[string][]byte{
		"not a WebAssembly module":    []byte("#!/bin/sh"),
		"ends too soon":               assemble(body().i64(0))[:30],
		"bytes long":                  make([]byte, MaxModuleSize+1),
		"too many pages":              section(secMemory, 1, 0, 5),
		"shared":                      section(secMemory, 1, 3, 1, 1),
		"too many table entries":      section(secTable, 1, funcRef, 0, 0xff, 0xff, 0x7f),
		"too many functions":          section(secFunction, 0xff, 0xff, 0x7f),
		"only functions":              section(secImport, 1, 1, 'a', 1, 'b', kindMemory, 0, 1),
		"reserved":                    section(secExport, *new(buf).op(1).sized([]byte(ExportFuel)).op(kindGlobal, 0)...),
		"bytes in a function":         assemble(body().op(repeat(maxFunctionSize, opNop)...).i64(0)),
		"too many locals":             assemble(new(buf).op(2).u32(maxLocals).op(i64, 1, i32).i64(0)),
		"nested too deeply":           assemble(body().op(repeat(maxNesting+1, opBlock, void)...)),
		"operand stack is too high":   assemble(body().op(repeat(maxHeight+1, opI32Const, 0)...)),
		"loops are nested":            assemble(body().op(repeat(51, opLoop, void)...).op(repeat(51, opEnd)...).i64(0)),
		"too many complex":            assemble(slices.Repeat([]*buf{body().op(repeat(6000, opBlock, void, opEnd)...).i64(0)}, 9)...),
		"too complex":                 assemble(new(buf).op(1).u32(1000).op(i64).op(repeat(4000, opBlock, void, opEnd)...).i64(0)),
		"too long once it is metered": assemble(body().op(repeat(10_000, opLocalGet, 0, opI32Const, 0, opI32Const, 0x80, 2, opPrefix, 11, 0)...).i64(0)),
		"instruction 0xfd":            assemble(body().op(0xfd, 0)),
		"instruction 0xfc 9":          assemble(body().op(opPrefix, 9, 0)),

		// These would be valid after rewriting, and would reach the counters.
		"unknown global 0":   assemble(body().idx(opGlobalGet, 0)),
		"unknown local 1":    assemble(body().get(1)),
		"unknown function 1": assemble(body().get(0).idx(opCall, 1).op(opI64ExtendU)),
	} {
		if _, err := Rewrite(wasm, 4); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want a refusal that says %q", err, reason)
		}
	}
}

// eachEngine gives test the same module on both engines.
func eachEngine(t *testing.T, wasm []byte, test func(*testing.T, *guest)) {
	m, err := Rewrite(wasm, 4)
	if err != nil {
		t.Fatal(err)
	}
	for _, engine := range engines {
		t.Run(engine.name, func(t *testing.T) {
			runtime := wazero.NewRuntimeWithConfig(ctx, engine.config)
			defer runtime.Close(ctx)
			test(t, newGuest(t, runtime, m))
		})
	}
}

// Prices are part of the host level. If this test has to change, so does the level.
func TestPricesAreFrozen(t *testing.T) {
	countdown := body().op(opLoop, void).get(0).i32(1).op(opI32Sub).idx(opLocalTee, 0).op(opBrIf, 0, opEnd).i64(0)
	for name, c := range map[string]struct {
		body *buf
		fuel int64
	}{
		"a constant":    {body().i64(0), 2},
		"100 rounds":    {countdown, 502},
		"a load":        {body().get(0).access(opI64Load, 0), 8},
		"a store":       {body().get(0).i64(0).access(opI64Store, 0).i64(0), 7},
		"a square root": {body().op(opF32Const, 0, 0, 0, 0, 0x91, opDrop).i64(0), 16},
		"a long fill":   {body().i32(0).i32(0).i32(8000).op(opPrefix, 11, 0).i64(0), 1017},
		"a page":        {body().i32(1).op(opMemoryGrow, 0, opI64ExtendU), 8207},
	} {
		eachEngine(t, assemble(c.body), func(t *testing.T, g *guest) {
			if _, err := g.call(t, "run", 10_000, 100); err != nil || 10_000-g.fuel() != c.fuel {
				t.Errorf("%s takes %d fuel (%v), want %d", name, 10_000-g.fuel(), err, c.fuel)
			}
		})
	}
}

func TestLargeFramesTakeMoreStack(t *testing.T) {
	recurse := func(b *buf) *buf { // it counts its frames at address 0
		return b.i32(0).i32(0).access(opI32Load, 0).i32(1).op(opI32Add).access(opI32Store, 0).get(0).idx(opCall, 0)
	}
	for name, c := range map[string]struct {
		body        *buf
		least, most uint32
	}{
		"small":         {recurse(body()), 1500, 1500},
		"many locals":   {recurse(new(buf).op(1).u32(1000).op(i64)), 40, 48},
		"many operands": {recurse(body().op(repeat(1000, opI32Const, 0)...)).op(opReturn), 40, 48},
		"long code":     {recurse(body()).op(repeat(8000, opI64Const, 1, opI64Add)...), 40, 48},
	} {
		eachEngine(t, assemble(c.body), func(t *testing.T, g *guest) {
			_, err := g.call(t, "run", 1e9, 0)
			frames, _ := g.instance.Memory().ReadUint32Le(g.Base)
			if err == nil || int64(g.counter(ExportStack).Get()) >= 0 || frames < c.least || frames > c.most {
				t.Errorf("%s: stopped after %d frames with %v", name, frames, err)
			}
		})
	}
}

func TestEveryNaNHasTheSameBits(t *testing.T) {
	const opF64Add, opF64Div, opI64Reinterpret, opF64Reinterpret = 0xa0, 0xa3, 0xbd, 0xbf
	for _, b := range []*buf{
		body().i64(0).op(opF64Reinterpret).i64(0).op(opF64Reinterpret, opF64Div, opI64Reinterpret),
		body().i64(-1).op(opF64Reinterpret).i64(0).op(opF64Reinterpret, opF64Add, opI64Reinterpret),
	} {
		eachEngine(t, assemble(b), func(t *testing.T, g *guest) {
			if got, err := g.call(t, "run", 100, 0); !slices.Equal(got, []uint64{0x7ff8 << 48}) {
				t.Errorf("got %x, %v", got, err)
			}
		})
	}
}

func TestTheGuestCannotReachTheMarks(t *testing.T) {
	const below = 1<<32 - PageSize // where the marks would be, if addresses wrapped
	for _, b := range []*buf{
		body().i32(below).i32(7).access(opI32Store8, 0),
		body().i32(0).i32(7).access(opI32Store8, below),
		body().get(0).i32(7).access(opI32Store8, 0).get(0).i32(PageSize).op(opI32Sub).i32(7).access(opI32Store8, 0),
		body().i32(below).i32(7).i32(1).op(opPrefix, 11, 0),
		body().i32(below).i32(7).i32(8).op(opPrefix, 11, 0),
		body().i32(0).i32(below).i32(1).op(opPrefix, 10, 0, 0),
	} {
		eachEngine(t, assemble(b.i64(0)), func(t *testing.T, g *guest) {
			if _, err := g.call(t, "run", 100, 0); err == nil || memoryOf(g.instance)[0] == 7 {
				t.Errorf("% x did not trap", *b)
			}
		})
	}
}
