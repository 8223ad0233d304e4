package sandbox

import (
	"bytes"
	"errors"
	"strings"
	"testing"
)

// merging recurses without end. Each frame may need a value for every local at the end of every if.
func merging(locals, ifs int) []byte {
	var assign, use []byte
	for i := range uint64(locals) {
		assign = code(assign, numbers(int32(i)), load32, []byte{0x21}, unsigned(i))
		use = code(use, numbers(int32(i)), []byte{0x20}, unsigned(i), store32)
	}
	open, shut := code(getGlobal, []byte{0x04, 0x40}), code(end, callTo(1))
	body := code(bytes.Repeat(open, ifs), assign, bytes.Repeat(shut, ifs), use, callTo(0))
	return sketch{functions: [][]byte{body, nil}, locals: uint64(locals), exports: []string{startExport(1)}}.bytes()
}

// A module is refused if its frames could outgrow the engine's stack, unless it is a version already.
func TestAModuleWithHugeFramesIsScreenedOut(t *testing.T) {
	nothing := func(*Instance) error { return nil }
	for _, c := range []struct {
		locals, ifs int
		refused     bool
	}{{20, 20, false}, {300, 500, true}} {
		wasm := merging(c.locals, c.ifs)
		for _, screened := range []bool{false, true} {
			p, err := load(wasm, Options{Interpreter: true, Screened: screened}, nothing)
			if err == nil {
				for _, level := range []int{3, 4} {
					if _, refused := errors.AsType[*Refusal](p.Flaw(level)); refused != c.refused {
						t.Errorf("%+v: level %d says %v", c, level, p.Flaw(level))
					}
				}
				p.Close()
			}
			if (err != nil) != (c.refused && !screened) {
				t.Errorf("%+v, screened %v: load = %v", c, screened, err)
			}
		}
	}
}

// Detours would have this function take gigabytes to compile. Level 3 has none, so it must still accept it and run it compiled.
func TestAFunctionFullOfDetoursIsScreenedOut(t *testing.T) {
	const clz = 0x67
	wasm := sketch{functions: [][]byte{code(getX, bytes.Repeat([]byte{clz}, 70_000), setGlobal)}, exports: []string{startExport(1)}}.bytes()
	p := must(load(wasm, Options{Screened: true}, func(*Instance) error { return nil }))(t)
	defer p.Close()
	if refusal, ok := errors.AsType[*Refusal](p.Flaw(4)); !ok || !strings.Contains(refusal.Reason, "too much arithmetic") {
		t.Errorf("level 4 says %v", refusal)
	}
	if err := p.Flaw(3); err != nil {
		t.Errorf("level 3 says %v, and release 1.2.0 votes for it", err)
	}
	if p.twin == nil || p.twin.options.Interpreter {
		t.Error("level 3 would interpret it")
	}
}
