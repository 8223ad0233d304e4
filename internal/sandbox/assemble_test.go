package sandbox

import (
	"encoding/binary"
	"slices"
)

// A sketch is a module written by hand. It has one i32 global, and its functions take and return nothing, and have two i32
// locals and then any number more. The first of them is exported as "run".
type sketch struct {
	imports   []sketchImport
	functions [][]byte
	locals    uint64
	pages     uint64
	start     bool     // the last function is the start function
	exports   []string // more names for the last function
}

type sketchImport struct{ module, name, params, results string }

// Instructions.
var (
	unreachable, forever, again, end = []byte{0x00}, []byte{0x03, 0x40}, []byte{0x0c, 0, 0x0b}, []byte{0x0b}
	drop, add, mul, and, divide      = []byte{0x1a}, []byte{0x6a}, []byte{0x6c}, []byte{0x71}, []byte{0x6e}
	load32, store32, grow, fill      = []byte{0x28, 0, 0}, []byte{0x36, 0, 0}, []byte{0x40, 0}, []byte{0xfc, 11, 0}
	getGlobal, setGlobal, equal      = []byte{0x23, 0}, []byte{0x24, 0}, []byte{0x46}
	getX, setX, teeX, repeatIf       = []byte{0x20, 0}, []byte{0x21, 0}, []byte{0x22, 0}, []byte{0x0d, 0}
)

func code(parts ...[]byte) []byte { return slices.Concat(parts...) }
func callTo(f uint64) []byte      { return code([]byte{0x10}, unsigned(f)) }
func unsigned(n uint64) []byte    { return binary.AppendUvarint(nil, n) }
func sized(b []byte) []byte       { return code(unsigned(uint64(len(b))), b) }

// numbers pushes i32 constants.
func numbers(values ...int32) (b []byte) {
	for _, v := range values {
		for b = append(b, 0x41); v < -64 || v > 63; v >>= 7 {
			b = append(b, byte(v)|0x80)
		}
		b = append(b, byte(v)&0x7f)
	}
	return b
}

func (s sketch) bytes() []byte {
	list := func(id byte, entries ...[]byte) []byte {
		return code([]byte{id}, sized(code(unsigned(uint64(len(entries))), code(entries...))))
	}
	first := uint64(len(s.imports))
	last := first + uint64(len(s.functions)) - 1
	export := func(name string, f uint64) []byte { return code(sized([]byte(name)), []byte{0}, unsigned(f)) }
	types, exports := [][]byte{{0x60, 0, 0}}, [][]byte{export("run", first)}
	var imports, functions, bodies [][]byte
	for i, im := range s.imports {
		t := signature(im.params, im.results)
		types = append(types, code([]byte{0x60}, sized([]byte(t.Params)), sized([]byte(t.Results))))
		imports = append(imports, code(sized([]byte(im.module)), sized([]byte(im.name)), []byte{0, byte(i + 1)}))
	}
	for _, body := range s.functions {
		functions = append(functions, []byte{0})
		bodies = append(bodies, sized(code([]byte{1}, unsigned(2+s.locals), []byte{0x7f}, body, end)))
	}
	for _, name := range s.exports {
		exports = append(exports, export(name, last))
	}
	var start []byte
	if s.start {
		start = code([]byte{8}, sized(unsigned(last)))
	}
	return code([]byte("\x00asm\x01\x00\x00\x00"), list(1, types...), list(2, imports...), list(3, functions...),
		list(5, code([]byte{0}, unsigned(max(1, s.pages)))), list(6, code([]byte{0x7f, 1}, numbers(0), end)),
		list(7, exports...), start, list(10, bodies...))
}
