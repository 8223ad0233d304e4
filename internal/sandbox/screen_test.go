package sandbox

import (
	"bytes"
	"errors"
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
	return sketch{functions: [][]byte{body, nil}, locals: uint64(locals), exports: []string{exportStart}}.bytes()
}

// A module is refused if its frames could outgrow the engine's stack, unless it is a version already.
func TestAModuleWithHugeFramesIsScreenedOut(t *testing.T) {
	nothing := func(*Instance) error { return nil }
	for _, c := range []struct {
		locals, ifs int
		refused     bool
	}{{20, 20, false}, {300, 500, true}} {
		wasm := merging(c.locals, c.ifs)
		if _, refused := errors.AsType[*Refusal](Screen(wasm)); refused != c.refused {
			t.Errorf("%+v: Screen = %v", c, Screen(wasm))
		}
		for _, screened := range []bool{false, true} {
			p, err := load(wasm, Options{Interpreter: true, Screened: screened}, nothing)
			if err == nil {
				p.Close()
			}
			if (err != nil) != (c.refused && !screened) {
				t.Errorf("%+v, screened %v: load = %v", c, screened, err)
			}
		}
	}
}
