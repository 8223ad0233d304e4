package meter

import (
	"bytes"
	"slices"
)

// Go's compiler gives every function the means to be left and resumed anywhere, and links a runtime that is many times
// the size of the rules. An ordinary call needs neither. So a module has a second, lean form, with only the paths that lead from
// some exports to an ordinary return. It is quicker to compile and to run, because it may assume what is nearly always so:
//
//   - A function is entered at its start, returns without unwinding, and moves the stack pointer by constants.
//   - No other goroutine runs, and neither the stack nor the memory grows.
//   - A function is called through the table only if the image or the lean code points to it, or to a closure or an itab with it.
//
// Nothing rests on these being true, or on Go having made the module. Where one fails, the lean module quits: it traps, or
// returns with less fuel than Quit. Until then it has made the same calls to the host as the whole module would have,
// with the same memory and fuel. The host then runs the call again in the whole module. A call that does not quit ends as
// it would there: with the same results, memory and fuel, or else out of fuel. Whatever happens, the host can find all its writes.
//
// A function that quits or runs dry just returns, since a trap takes microseconds. Each caller looks at the fuel, and returns too.

// Quit is more than the fuel of a call that has quit, and less than that of any other.
const Quit = -1 << 61

// The globals that a lean module exports, so that a host finds its writes without a look at every mark.
const (
	ExportZones   = reserved + "zones"   // i64: a bit for each zone in which the last call set a mark
	ExportDeepest = reserved + "deepest" // i32: from here up to the first global's value, it may have written without a mark

	ZoneSize  = 1 << zoneShift // A lean module's memory may have 64 zones.
	zoneShift = 18
)

// The globals in which Go keeps its stack pointer and its goroutine.
const stackPointer, goroutine = 0, 2

// stackPointerCopy is the local in which each of Go's functions keeps it too.
const stackPointerCopy = 1

var (
	goGlobals = []global{{i32, true}, {i64, true}, {i64, true}, {i64, true}, {i64, true}, {i64, true}, {i64, true}, {i32, true}}
	// One of Go's functions takes the counter, and returns whether to unwind.
	goSignature = Signature{Params: string(rune(i32)), Results: string(rune(i32))}
)

// A function beyond these limits is left out.
const (
	maxLeanFunction  = 100_000 // instructions
	maxLeanVariables = 100     // locals and operands
	maxLeanEffort    = maxFunctionEffort / 4
)

// maxLeanReading limits the bytes, instructions and jumps that are read to make the graphs. A function may be read many times.
const maxLeanReading = 12_000_000

// maxLeanNesting is far above maxLoopNesting, since in lean code what follows a loop lies inside it.
const maxLeanNesting = 500

// MayBeLean reports whether the module looks like one of Go's. The lean form of any other would always quit.
func (m *Module) MayBeLean() bool { return slices.Equal(m.source.globals, goGlobals) }

// A LeanForm is what Lean makes.
type LeanForm struct {
	Wasm []byte
	// AssertsInterfaces is a guess that ordinary calls may quit, since its code asserts interfaces, as errors.Is and fmt do.
	AssertsInterfaces bool
}

// Lean returns the lean form of a module that may have one, for calls that all start from the given memory and globals.
//
// Its memory is laid out like that of the whole module, and never grows. It has a gate for each export that is named, which takes
// the arguments and the fuel, and returns the results and the fuel. Each import takes and returns the fuel in the same way.
//
// The lean form has more branches and variables than the whole one, so it is held to the limits on compiling by itself.
// An error says that it exceeds them, and that the module must do without it.
func (m *Module) Lean(memory []byte, globals []uint64, exports ...string) (_ LeanForm, err error) {
	defer catch(&err)
	return once(m.source, func() LeanForm { return m.lean(memory, globals, exports) }, memory, "lean", globals, exports), nil
}

func (m *Module) lean(memory []byte, globals []uint64, exports []string) LeanForm {
	l := &leaner{rewriter: newRewriter(m.source), image: memory, start: globals, graphs: map[uint32]*graph{}, numbers: map[uint32]uint32{}}
	l.validator.source, l.zones, l.deepest = l.source, l.fuel+1, l.fuel+2
	l.itabMisuse = int64(bytes.Index(memory, []byte(itabMisuse)))
	l.fillSections(exports)
	asserts := slices.ContainsFunc(l.queue, func(function uint32) bool { return l.graphs[function].findsItabs })
	return LeanForm{l.assemble(), asserts}
}

// A leaner makes a lean module.
type leaner struct {
	*rewriter
	validator      validator
	image          []byte
	start          []uint64 // the globals
	itabMisuse     int64    // its address
	zones, deepest uint32   // globals that are added

	graphs    map[uint32]*graph   // nil for a function that always quits
	numbers   map[uint32]uint32   // in the lean module, of the functions that it has
	queue     []uint32            // those functions, in order
	filled    []uint32            // slots of the table
	holders   map[uint64][]uint32 // slots, by the address of what holds them in the image
	built     []uint32            // the functions that have graphs, as they were finished
	spare     []instr
	read      int64 // see maxLeanReading
	inlined   int   // instructions
	compiling tally

	signatures []Signature
}

// The functions that follow the imports.
const leanCopy, leanFill, leanHelpers = 0, 1, 2

// graph returns that of a function, or nil if it always quits.
func (l *leaner) graph(function uint32) *graph {
	if g, begun := l.graphs[function]; begun {
		return g
	}
	b := l.grapher(function)
	if b == nil {
		l.graphs[function] = nil
		return nil
	}
	before, steps := len(l.built), b.steps
	l.graphs[function] = b.graph
	returns := b.build()
	if l.count(steps - b.steps); returns {
		l.built = append(l.built, function)
		return b.graph
	}
	// Those that it calls, and that call it back, took it for a function that may return.
	if l.graphs[function] = nil; b.called {
		for _, misled := range l.built[before:] {
			delete(l.graphs, misled)
		}
		l.built = l.built[:before]
	}
	return nil
}

// grapher returns one for a function, with the very code and charges of the whole module, or nil if the function is left out.
func (l *leaner) grapher(function uint32) *grapher {
	signature, body := l.functions[function], l.bodies[int(function)-len(l.imports)]
	l.count(int64(len(body)))
	f := new(*l.validator.validate(body, signature))
	if f.discards || len(f.locals)+f.height > maxLeanVariables || slices.ContainsFunc(f.code, changesTheScene) {
		return nil
	}
	f.locals = slices.Clone(f.locals) // The validator's own go on to the functions that this one calls.
	l.spare = straighten(l.spare[:0], f)
	f.code = l.spare
	l.validator.code = unroll(l.validator.code[:0], f)
	f.code = slices.Clone(l.validator.code)
	l.count(int64(len(f.code)))
	work := effort(f, len(l.globals), maxLoopNesting)
	if len(f.code) > maxLeanFunction || work > maxLeanEffort {
		return nil
	}
	costs := charges(f, nil)
	exported := slices.ContainsFunc(l.exported, func(e export) bool { return e.function == function })
	g := &graph{Signature: signature, goCall: signature == goSignature && !exported, locals: f.locals, frame: frameSize(f, costs)}
	g.findsItabs = slices.ContainsFunc(f.code, l.namesItabMisuse)
	return &grapher{graph: g, code: f.code, tables: f.branchTables, costs: costs, steps: 4*work + 100, usable: l.usable}
}

func (l *leaner) count(reading int64) {
	if l.read += reading; l.read > maxLeanReading {
		refuse("it has too much code to follow")
	}
}

// changesTheScene reports whether an instruction keeps its whole function out. So the scheduler is out, and all that needs it.
// And no call can be denied memory between running dry and the next look at its fuel, wherever that look is.
func changesTheScene(in instr) bool {
	return in.op == opMemoryGrow || in.op == opGlobalSet && in.index == goroutine
}

func (l *leaner) imported(function uint32) bool { return int(function) < len(l.imports) }

func (l *leaner) usable(function uint32) bool {
	if l.imported(function) {
		return true
	}
	g := l.graph(function)
	if g != nil {
		g.called = true
	}
	return g != nil
}

// number returns where the lean module has a function, which must have a graph.
func (l *leaner) number(function uint32) uint32 {
	n, ok := l.numbers[function]
	if !ok {
		n = uint32(len(l.imports) + leanHelpers + len(l.queue))
		l.numbers[function], l.queue = n, append(l.queue, function)
	}
	return n
}

func (l *leaner) typeOf(s Signature) uint32 {
	if !slices.Contains(l.signatures, s) {
		l.signatures = append(l.signatures, s)
	}
	return uint32(slices.Index(l.signatures, s))
}

// WithFuel returns the signature that a gate or an import has in a lean module.
func (s Signature) WithFuel() Signature {
	return Signature{Params: s.Params + string(rune(i64)), Results: s.Results + string(rune(i64))}
}

// inLean returns the signature of any other function there. It also takes the stack pointer, and the stack that is left.
func (g *graph) inLean() Signature {
	s := g.Signature
	if g.goCall {
		s = Signature{}
	}
	s.Params += string([]byte{i32, i32})
	return s.WithFuel()
}

func (l *leaner) fillSections(names []string) {
	var imports, functions, exports, code vector
	code.entries = make(buf, 0, len(l.sections[secCode]))
	define := func(s Signature, body *buf) uint32 {
		functions.add().u32(l.typeOf(s))
		code.add().sized(*body.op(opEnd))
		return imports.n + functions.n - 1
	}
	for _, im := range l.imports {
		imports.add().sized([]byte(im.Module)).sized([]byte(im.Name)).idx(kindFunction, l.typeOf(im.Signature.WithFuel()))
	}
	mark := func(b *buf) { l.markWithZone(b, 1) }
	define(bulkSignature, l.bulkBody(opMemoryCopy, mark))
	define(bulkSignature, l.bulkBody(opMemoryFill, mark))

	gates := map[export]*buf{}
	for _, e := range l.exported {
		if slices.Contains(names, e.name) {
			gates[e] = l.gate(e.function)
		}
	}
	l.searchImage()
	t := &translator{leaner: l}
	for i := 0; i < len(l.queue); i++ {
		g := l.graph(l.queue[i])
		define(g.inLean(), t.translate(g))
		l.compiling.code = code.entries
		l.compiling.check()
	}
	for _, e := range l.exported {
		if gates[e] != nil {
			exports.add().sized([]byte(GatePrefix+e.name)).idx(kindFunction, define(l.functions[e.function].WithFuel(), gates[e]))
		}
	}

	var types vector
	for _, s := range l.signatures {
		types.add().op(funcType).sized([]byte(s.Params)).sized([]byte(s.Results))
	}
	globals := l.extend(secGlobal)
	globals.add().op(i64, 1).i64(0).op(opEnd) // the fuel, while a helper has it
	globals.add().op(i64, 1).i64(0).op(opEnd)
	globals.add().op(i32, 1).i32(0).op(opEnd)
	exports.add().sized([]byte(ExportZones)).idx(kindGlobal, l.zones)
	exports.add().sized([]byte(ExportDeepest)).idx(kindGlobal, l.deepest)
	pages := (l.base + uint32(len(l.image))) / PageSize
	l.sections[secType] = types.bytes()
	l.sections[secImport] = imports.bytes()
	l.sections[secFunction] = functions.bytes()
	l.sections[secTable] = *new(buf).op(1, funcRef, 0).u32(uint32(len(l.table)))
	l.sections[secMemory] = *new(buf).op(1, 1).u32(pages).u32(pages)
	l.sections[secGlobal] = globals.bytes()
	l.sections[secExport] = exports.bytes()
	l.sections[secElement] = l.elements()
	l.sections[secCode] = code.bytes()
}

func (l *leaner) gate(function uint32) *buf {
	b, arguments := new(buf).op(0), uint32(len(l.functions[function].Params))
	b.i64(0).idx(opGlobalSet, l.zones).i32(uint32(l.start[stackPointer])).idx(opGlobalSet, l.deepest)
	if l.graph(function) == nil {
		return b.op(opUnreachable)
	}
	for i, g := range l.globals {
		if i != stackPointer && i != goroutine {
			encode(b, new(constant(g.typ, l.start[i])))
			b.idx(opGlobalSet, uint32(i))
		}
	}
	for i := range arguments {
		b.get(i)
	}
	return b.i32(uint32(l.start[stackPointer])).i32(StackLimit).get(arguments).idx(opCall, l.number(function))
}

// markWithZone is mark for a lean module. It needs an i32 local to spare.
func (l *leaner) markWithZone(b *buf, spare uint32) {
	mark(b.idx(opLocalTee, spare))
	b.i64(1).get(spare).i32(zoneShift).op(opI32ShrU, opI64ExtendU, opI64Shl)
	b.idx(opGlobalGet, l.zones).op(opI64Or).idx(opGlobalSet, l.zones)
}

func constant(typ byte, bits uint64) instr {
	if typ == i32 {
		return instr{op: opI32Const, value: int64(int32(bits))}
	}
	return instr{op: opI32Const + (i32 - typ), value: int64(bits)}
}
