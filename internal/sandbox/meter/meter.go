// Package meter validates a WebAssembly module, and rewrites it so that its limits are its own.
//
// The rewritten module counts its own fuel and stack depth, caps its own memory, gives every NaN
// the same bits and marks the memory that it writes. All of that is ordinary bytecode, so any
// correct engine cuts a call off at the same instruction. Whether a module is accepted is decided
// here too, and never by an engine.
//
// The marks lie in the module's memory, below the guest's:
//
//	| one mark for each chunk | the guest's memory ...
//	0                         Base
//
// Base is added to the static offset of every load and store. Addresses do not wrap, so the guest
// cannot name anything below Base, and that protection costs no instructions. The counters are
// added after the module's own globals, locals and functions, so valid code cannot name them.
//
// Everything here that can change a result is part of the host level.
package meter

import (
	"fmt"
	"strings"
)

const (
	// PageSize is the unit in which memory grows.
	PageSize = 1 << 16

	// Each byte that a call writes lies in a chunk whose mark is 1, or within reach of one.
	ChunkSize  = 1 << chunkShift
	ReachBelow = 64
	ReachAbove = 192
	chunkShift = 10

	// StackLimit is the stack that a call starts with. It allows 1,500 of the smallest frames,
	// which is less than any engine's own limit.
	StackLimit = 1500 * minFrame
	minFrame   = 32
)

// What a rewritten module exports for its host.
const (
	ExportFuel   = reserved + "fuel"   // i64 global: the fuel left, negative once it has run out
	ExportStack  = reserved + "stack"  // i64 global: the stack left, negative once it has overflowed
	ExportDenied = reserved + "denied" // i32 global: 1 once memory.grow has failed, for want of room or of fuel
	ExportStart  = reserved + "start"  // the start function, if any, which no longer runs by itself

	reserved = "meter."
)

// A Module is a rewritten module, and what a host needs in order to run and reset it.
type Module struct {
	Plain    []byte // the whole module without detours, which an engine may compile wrongly; old logs hold what it then computed
	Memory   []byte // the guest's initial memory, which the host must copy to Base
	Base     uint32
	MaxPages uint32 // the most that the guest's memory can grow to
	Imports  []Import
	Exports  map[string]Signature // the exported functions
	Globals  []string             // the names under which the guest's mutable globals are exported
	// Hazard, if not nil, says why the module might take gigabytes to compile, or overflow
	// an engine's stack before its own. No such module should become a version. PlainHazard says the same of Plain.
	Hazard, PlainHazard error

	HasDetours bool // whether Detoured differs from Plain

	source *source
}

// Shed frees Plain and Memory, which take megabytes.
func (m *Module) Shed() { m.Plain, m.Memory, m.source.memory = nil, nil, nil }

// Detoured returns the whole module as an engine's compiler should get it.
func (m *Module) Detoured() []byte {
	w := newRewriter(m.source)
	w.detours = true
	return once(m.source, w.rewrite, nil, "detoured").Plain
}

// An Import is a function that a module needs from its host.
type Import struct {
	Module, Name string
	Signature    Signature
}

// A Signature is a function's type, with one byte for each value as in the binary format.
type Signature struct{ Params, Results string }

func (s Signature) String() string {
	list := func(types string) string {
		var names []string
		for _, t := range []byte(types) {
			names = append(names, typeName(t))
		}
		return "(" + strings.Join(names, ", ") + ")"
	}
	return list(s.Params) + " -> " + list(s.Results)
}

// Rewrite validates wasm and instruments it, for a memory of at most maxPages, which must be less
// than 16,384. An error is always the module's fault, and is the same on every host.
func Rewrite(wasm []byte, maxPages uint32) (m *Module, err error) {
	defer catch(&err)
	if len(wasm) > MaxModuleSize {
		refuse("it is %d bytes long, and the limit is %d", len(wasm), MaxModuleSize)
	}
	s := decode(wasm, maxPages)
	s.name(wasm)
	m = new(*once(s, newRewriter(s).rewrite, nil, "plain"))
	m.source, m.Memory = s, s.memory
	return m, nil
}

// ExportNames lists what a module exports. It judges nothing else, so it can read a module that
// Rewrite would refuse.
func ExportNames(wasm []byte) (names []string, err error) {
	defer catch(&err)
	for id, r := range sections(wasm) {
		if id == secExport {
			for range r.u32() {
				names = append(names, r.name())
				r.byte()
				r.u32()
			}
			break
		}
	}
	return names, nil
}

// A refusal is the panic that abandons a module. It never leaves the package.
type refusal struct{ error }

func refuse(format string, args ...any) { panic(refusal{fmt.Errorf(format, args...)}) }

func catch(err *error) {
	switch r := recover().(type) {
	case nil:
	case refusal:
		*err = r.error
	default:
		panic(r)
	}
}
