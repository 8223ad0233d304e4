package meter

import (
	"bytes"
	"slices"
	"strings"
	"testing"
)

// withGoGlobals returns a module whose first function is exported as "run". Each takes and returns nothing.
func withGoGlobals(bodies ...[]byte) []byte {
	var functions, globals, code vector
	for _, body := range bodies {
		functions.add().u32(0)
		code.add().sized(slices.Concat([]byte{0}, body, []byte{opEnd}))
	}
	b := new(buf).op([]byte(header)...)
	b.op(secType).sized([]byte{1, funcType, 0, 0})
	b.op(secFunction).sized(functions.bytes())
	b.op(secMemory).sized([]byte{1, 1, 1, 2})
	for _, g := range goGlobals {
		globals.add().op(g.typ, 1, constant(g.typ, 0).op, 0, opEnd)
	}
	b.op(secGlobal).sized(globals.bytes())
	b.op(secExport).sized([]byte{1, 3, 'r', 'u', 'n', kindFunction, 0})
	return *b.op(secCode).sized(code.bytes())
}

// rereading has a long function, and many that call it and themselves but never return. Each has the long one read again.
func rereading() [][]byte {
	first, rest := new(buf), [][]byte{bytes.Repeat([]byte{opNop}, 500_000)}
	for i := range uint32(100) {
		first.idx(opGlobalGet, 7).op(opIf, void).idx(opCall, 2+i).op(opEnd)
		rest = append(rest, *new(buf).idx(opCall, 1).idx(opCall, 2+i).op(opUnreachable))
	}
	return append([][]byte{*first}, rest...)
}

// These are within the limits on a module. Their lean forms, or those of larger ones, would take minutes or gigabytes on every voter.
func TestAModuleDoesWithoutALeanFormThatIsTooMuchToCompile(t *testing.T) {
	chase := slices.Concat([]byte{opGlobalGet, 7}, bytes.Repeat([]byte{opI32Load, 0, 0}, 40), []byte{opIf, void, opEnd})
	calls := func(n int, callee byte) []byte { return bytes.Repeat([]byte{opCall, callee}, n) }
	var ring [][]byte
	for i := range byte(20) {
		ring = append(ring, calls(5000, (i+1)%20))
	}
	for name, c := range map[string]struct {
		bodies [][]byte
		want   string
	}{
		"a branch after each call":   {[][]byte{calls(20_000, 0)}, "too complex"},
		"the same, in small parts":   {ring, "too many complex functions"},
		"an anchor for each pointer": {[][]byte{bytes.Repeat(chase, 2000)}, "too complex"},
		"a zone for each store":      {[][]byte{bytes.Repeat([]byte{opGlobalGet, 7, opI32Const, 0, opI32Store, 0, 0}, 30_000)}, "too long"},
		"a function read many times": {rereading(), "too much code"},
	} {
		m, err := Rewrite(withGoGlobals(c.bodies...), 2)
		if err != nil || m.Hazard != nil {
			t.Fatalf("%s: the whole module is refused, or a hazard: %v", name, err)
		}
		if _, err := m.Lean(m.Memory, mimicGlobals, "run"); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}
