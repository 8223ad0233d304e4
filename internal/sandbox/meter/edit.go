package meter

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
)

// This file reads and changes what lies around a module's code. It judges nothing else.

// ImportNames lists the functions that a module imports from another.
func ImportNames(wasm []byte, from string) (names []string, err error) {
	defer catch(&err)
	for id, r := range sections(wasm) {
		if id != secImport {
			continue
		}
		for range r.u32() {
			module, name := r.name(), r.name()
			if r.byte() != kindFunction {
				refuse("it imports %.64q, which is not a function", name)
			}
			if r.u32(); module == from {
				names = append(names, name)
			}
		}
	}
	return names, nil
}

// RenameExport gives an export a name of the same length, in place.
func RenameExport(wasm []byte, from, to string) (err error) {
	defer catch(&err)
	for id, r := range sections(wasm) {
		if id != secExport {
			continue
		}
		for range r.u32() {
			if name := r.take(r.u32()); string(name) == from {
				copy(name, to)
			}
			r.byte()
			r.u32()
		}
	}
	return nil
}

// A Custom is a section that means nothing to an engine.
type Custom struct {
	Name    string
	Content []byte
}

// AppendTo adds the section to the end of a module.
func (c Custom) AppendTo(wasm []byte) []byte {
	name := append(binary.AppendUvarint(nil, uint64(len(c.Name))), c.Name...)
	return slices.Concat(wasm, binary.AppendUvarint([]byte{secCustom}, uint64(len(name)+len(c.Content))), name, c.Content)
}

// CutCustom parts a module from the custom sections whose names begin with a prefix. It does not change wasm, and the results may share its bytes.
func CutCustom(wasm []byte, prefix string) (rest []byte, cut []Custom, err error) {
	defer catch(&err)
	if !bytes.HasPrefix(wasm, []byte(header)) {
		refuse("it is not a WebAssembly module")
	}
	rest = wasm[:len(header):len(header)]
	for r := (&reader{b: wasm, pos: len(header)}); r.more(); {
		start := r.pos
		id, section := r.byte(), &reader{b: r.take(r.u32())}
		name := ""
		if id == secCustom {
			name = section.name()
		}
		switch {
		case id == secCustom && strings.HasPrefix(name, prefix):
			cut = append(cut, Custom{name, section.b[section.pos:]})
		case len(cut) == 0:
			rest = wasm[:r.pos:r.pos]
		default:
			rest = append(rest, wasm[start:r.pos]...)
		}
	}
	return rest, cut, nil
}
