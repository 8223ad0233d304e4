package meter

import (
	"math"
	"math/rand/v2"
	"slices"
)

// A crowder writes modules that keep more values alive than a processor has registers. That is where a compiler's
// allocator goes wrong. They use every arithmetic instruction, load and store, in branches, loops and calls.
type crowder struct {
	buf
	*rand.Rand
	signatures []Signature // of the functions; each calls only those after it
	subject    subject
	written    uint32 // locals that have been written out
	focus      int    // of ten statements, how many use the subject, or pass its operands to a call
	fusing     bool   // the subject's operands are constants, loads and other instructions, which a compiler may merge with it

	lean bool // it has Go's globals before its own, and nothing that makes a lean form quit

	// Of the function in hand.
	function int
	locals   []byte // their types; the counters of loops follow, and then the scrap
	loops    int    // that are open
	labels   []bool // whether each open block may be left by a branch that carries nothing
}

const (
	crowdedLoops  = 2
	crowdedMemory = 1 << 10 // loads and stores use this much, and the locals are written out after it
)

var valueTypes = []byte{i32, i64, f32, f64}

// A subject is an instruction that a module dwells on. Each seed in turn has the next.
type subject struct {
	op byte
	arithmetic
}

var subjects = func() (all []subject) {
	for op, a := range arithmetics {
		if a.operands > 0 {
			all = append(all, subject{byte(op), a})
		}
	}
	for _, typ := range valueTypes {
		all = append(all, subject{opSelect, arithmetic{2, typ, typ}})
	}
	return all
}()

func subjectOf(seed uint64) subject { return subjects[seed%uint64(len(subjects))] }

// crowded returns a module whose export "run" takes an i32. It has one global of each type, and a table of its functions.
func crowded(seed uint64, lean bool) []byte {
	c := &crowder{lean: lean, Rand: rand.New(rand.NewPCG(seed, 0)), signatures: []Signature{{Params: string(rune(i32))}}}
	c.subject, c.focus, c.fusing = subjectOf(seed), oneOf(c, 1, 6, 10, 10), c.IntN(2) == 0
	for range 1 + c.IntN(2) {
		c.signatures = append(c.signatures, Signature{string(c.types(c.IntN(oneOf(c, 4, 8, 24)))), string(c.types(c.IntN(4)))})
	}
	var types, functions, globals, code vector
	for i, s := range c.signatures {
		types.add().op(funcType).sized([]byte(s.Params)).sized([]byte(s.Results))
		functions.add().u32(uint32(i))
		code.add().sized(c.body(i))
	}
	for _, g := range goGlobals[:c.global(i32)] {
		globals.add().op(g.typ, 1, opI32Const+(i32-g.typ), 0, opEnd)
	}
	for _, typ := range valueTypes {
		c.buf = nil
		c.constant(typ)
		globals.add().op(typ, 1).op(c.buf...).op(opEnd)
	}
	data := make([]byte, crowdedMemory)
	for i := range data {
		data[i] = byte(c.Uint32())
	}
	b := new(buf).op([]byte(header)...)
	b.op(secType).sized(types.bytes())
	b.op(secFunction).sized(functions.bytes())
	b.op(secTable).sized([]byte{1, funcRef, 0, byte(functions.n)})
	b.op(secMemory).sized([]byte{1, 1, 1, 2})
	b.op(secGlobal).sized(globals.bytes())
	b.op(secExport).sized([]byte{1, 3, 'r', 'u', 'n', kindFunction, 0})
	b.op(secElement).sized(*new(buf).op(1, 0).i32(0).op(opEnd).op(functions.bytes()...))
	b.op(secCode).sized(code.bytes())
	return *b.op(secData).sized(*new(buf).op(1, 0).i32(0).op(opEnd).sized(data))
}

func (c *crowder) global(typ byte) uint32 {
	if c.lean {
		return uint32(len(goGlobals)) + uint32(i32-typ)
	}
	return uint32(i32 - typ)
}

func oneOf[T any](c *crowder, choices ...T) T { return choices[c.IntN(len(choices))] }

// types returns some, which mostly are those of the subject.
func (c *crowder) types(n int) (types []byte) {
	choices := append(slices.Repeat([]byte{c.subject.from, c.subject.to}, c.focus), valueTypes...)
	for range n {
		types = append(types, oneOf(c, choices...))
	}
	return types
}

func (c *crowder) body(function int) []byte {
	s := c.signatures[function]
	own := append(c.types(c.IntN(oneOf(c, 6, 30, 80))), valueTypes...)
	c.buf, c.function, c.locals = nil, function, append([]byte(s.Params), own...)
	declare(&c.buf, append(own, slices.Repeat([]byte{i32}, crowdedLoops+1)...))
	for i, typ := range own {
		c.fresh(typ)
		c.idx(opLocalSet, uint32(len(s.Params)+i))
	}
	c.statements(1+c.IntN(60>>function), 3)
	for _, i := range c.Perm(len(c.locals))[c.IntN(len(c.locals)/2):] {
		c.writeOut(uint32(i))
	}
	c.values(s.Results, 1)
	return *c.op(opEnd)
}

func (c *crowder) statements(n, nesting int) {
	for range n {
		if c.IntN(10) < c.focus {
			c.dwell()
		} else {
			c.statement(nesting)
		}
	}
}

// dwell uses the subject on locals. Calls among such uses spill the locals, and make them prefer certain registers.
func (c *crowder) dwell() {
	switch s, choice := c.subject, c.IntN(8); {
	case c.fusing && s.op != opSelect:
		c.fuse()
	case choice < 2 && c.function+1 < len(c.signatures):
		c.call()
	case choice == 2:
		c.fresh(s.from)
		c.set(s.from)
	case s.op == opSelect:
		c.choose(s.to, 0)
		c.keep(s.to)
	default:
		c.arithmetic(s.op, 0)
		c.keep(s.to)
	}
}

// fuse gives the subject operands that a compiler looks through, and has its result decide a branch or a select, or be kept.
func (c *crowder) fuse() {
	s := c.subject
	c.arithmetic(s.op, fusible)
	switch choice := c.IntN(4); {
	case s.to == i32 && choice < 2:
		c.op(opIf, i32).i32(1).op(opElse).i32(2).op(opEnd)
	case s.to == i32 && choice == 2:
		c.idx(opLocalSet, c.scrap()).i32(1).i32(2).get(c.scrap()).op(opSelect)
	}
	c.writeOut(c.set(s.to))
}

// fusible and simple stand for a depth of expression. The first is an instruction on two of the second.
const fusible, simple = -1, -2

func (c *crowder) operand(typ byte, depth int) {
	switch choice := c.IntN(12); {
	case choice < 2:
		encode(&c.buf, &instr{op: opI32Const + (i32 - typ)})
	case choice < 4:
		c.constant(typ)
	case choice < 6:
		c.load(typ, 0)
	case choice < 7 || depth == simple:
		c.get(c.local(typ))
	case choice < 9 && typ >= i64:
		w := widthOf(typ)
		c.arithmetic(oneOf(c, w.and, w.and, w.add, w.shift-2), simple) // the last shifts left
	default:
		c.arithmetic(c.arithmeticTo(typ), simple)
	}
}

// scrap is an i32 local that is never read after the statement that sets it.
func (c *crowder) scrap() uint32 { return uint32(len(c.locals) + crowdedLoops) }

// keep puts a value in a local, and may also write it out.
func (c *crowder) keep(typ byte) {
	if local := c.set(typ); c.IntN(2) == 0 {
		c.writeOut(local)
	}
}

func (c *crowder) set(typ byte) (local uint32) {
	local = c.local(typ)
	c.idx(opLocalSet, local)
	return local
}

// writeOut stores a local where no other statement will.
func (c *crowder) writeOut(local uint32) {
	c.written++
	c.i32(crowdedMemory+8*c.written).get(local).access(opI32Store+(i32-c.locals[local]), 0)
}

func (c *crowder) choose(typ byte, depth int) {
	c.value(typ, depth)
	c.value(typ, depth)
	c.condition(depth)
	c.op(opSelect)
}

func (c *crowder) statement(nesting int) {
	typ := oneOf(c, c.locals...)
	switch choice := c.IntN(32); {
	case choice < 3:
		op := byte(opI32Store + c.IntN(opLastStore-opI32Store+1))
		c.address(1)
		c.value(accesses[op-opI32Load].typ, 2)
		c.access(op, c.Uint32N(64))
	case choice < 4:
		c.value(typ, 2)
		c.idx(opGlobalSet, c.global(typ))
	case choice < 7 && c.function+1 < len(c.signatures):
		c.call()
	case choice == 7:
		c.bulk()
	case choice == 8:
		c.shuffle()
	case choice < 11 && slices.Contains(c.labels, true):
		c.value(i32, 2)
		c.idx(opBrIf, c.label())
	case choice < 16 && nesting > 0:
		c.construct(nesting - 1)
	case choice == 16:
		c.rarity(nesting)
	default:
		c.value(typ, c.IntN(4))
		c.set(typ)
	}
}

// rarity grows the memory, leaves early, or keeps operands on the stack across branches and other statements.
func (c *crowder) rarity(nesting int) {
	typ := oneOf(c, c.locals...)
	switch c.IntN(5) {
	case 0:
		c.condition(0)
		if !c.lean {
			c.op(opMemoryGrow, 0)
		}
		c.op(opMemorySize, 0, opI32Add)
		c.set(i32)
	case 1:
		c.op(opBlock, typ)
		for range 1 + c.IntN(3) {
			c.value(typ, 1)
			c.condition(1)
			c.op(opBrIf, 0)
			c.set(typ)
		}
		c.value(typ, 1)
		c.op(opEnd)
		c.set(typ)
	case 2:
		c.value(i32, 1)
		c.i32(15).op(opI32And).i32(9).op(opI32Sub, opI32Eqz, opIf, void)
		c.values(c.signatures[c.function].Results, 1)
		c.op(opReturn, opEnd)
	default:
		types := string(c.types(1 + c.IntN(20)))
		c.values(types, 1)
		c.statements(1+c.IntN(3), max(nesting-1, 0))
		c.assign(types)
	}
}

func (c *crowder) construct(nesting int) {
	inside := func(leavable bool) {
		c.labels = append(c.labels, leavable)
		c.statements(c.IntN(7), nesting)
		c.labels = c.labels[:len(c.labels)-1]
	}
	switch choice := c.IntN(4); {
	case choice == 0 && c.loops < crowdedLoops:
		rounds := uint32(len(c.locals) + c.loops)
		c.i32(1+c.Uint32N(3)).idx(opLocalSet, rounds).op(opLoop, void)
		c.loops++
		inside(false)
		c.loops--
		c.get(rounds).i32(1).op(opI32Sub).idx(opLocalTee, rounds).op(opBrIf, 0, opEnd)
	case choice == 1:
		c.op(opBlock, void, opBlock, void, opBlock, void)
		c.value(i32, 1)
		if c.i32(3).op(opI32And); c.lean {
			c.idx(opBrIf, c.Uint32N(3))
		} else {
			encodeTable(&c.buf, []uint32{0, 1, c.Uint32N(3), 2})
		}
		c.labels = append(c.labels, true)
		c.op(opEnd)
		inside(true)
		c.labels = c.labels[:len(c.labels)-1]
		c.op(opEnd)
		inside(true)
		c.op(opEnd)
	default:
		c.condition(2)
		c.op(opIf, void)
		inside(true)
		c.op(opElse)
		inside(true)
		c.op(opEnd)
	}
}

func (c *crowder) label() uint32 {
	for {
		if i := c.IntN(len(c.labels)); c.labels[i] {
			return uint32(len(c.labels) - 1 - i)
		}
	}
}

func (c *crowder) call() {
	callee := uint32(c.function + 1 + c.IntN(len(c.signatures)-c.function-1))
	c.values(c.signatures[callee].Params, c.IntN(2))
	if c.IntN(3) == 0 && !c.lean {
		c.i32(callee).idx(opCallIndirect, callee).op(0)
	} else {
		c.idx(opCall, callee)
	}
	c.assign(c.signatures[callee].Results)
}

// shuffle has locals change places, which a compiler must sort out where paths meet.
func (c *crowder) shuffle() {
	types := string(c.types(2 + c.IntN(12)))
	c.values(types, 0)
	c.assign(types)
}

func (c *crowder) assign(types string) {
	for _, typ := range slices.Backward([]byte(types)) {
		c.set(typ)
	}
}

func (c *crowder) bulk() {
	c.address(1)
	c.address(0)
	c.i32(oneOf[uint32](c, 3, 8, 29, 96, 130))
	if c.IntN(4) == 0 {
		c.op(opPrefix, opMemoryFill-prefixed, 0)
	} else {
		c.op(opPrefix, opMemoryCopy-prefixed, 0, 0)
	}
}

func (c *crowder) local(typ byte) uint32 {
	for {
		if i := c.IntN(len(c.locals)); c.locals[i] == typ {
			return uint32(i)
		}
	}
}

func (c *crowder) values(types string, depth int) {
	for _, typ := range []byte(types) {
		c.value(typ, depth)
	}
}

// value emits an expression that is at most so deep.
func (c *crowder) value(typ byte, depth int) {
	switch choice := c.IntN(24); {
	case depth < 0:
		c.operand(typ, depth)
	case choice == 0:
		c.constant(typ)
	case choice == 1:
		c.idx(opGlobalGet, c.global(typ))
	case choice < 4:
		c.fresh(typ)
	case choice < 6 || depth == 0:
		c.get(c.local(typ))
	case choice < 9:
		c.choose(typ, depth-1)
	case choice == 9:
		c.value(typ, depth-1)
		c.idx(opLocalTee, c.local(typ))
	case choice == 10:
		c.condition(depth - 1)
		c.op(opIf, typ)
		c.value(typ, depth-1)
		c.op(opElse)
		c.value(typ, depth-1)
		c.op(opEnd)
	case choice == 11:
		c.load(typ, depth-1)
	default:
		c.arithmetic(c.arithmeticTo(typ), depth-1)
	}
}

// condition emits an i32 that is zero about as often as not.
func (c *crowder) condition(depth int) {
	const firstComparison, comparisons = opI32Eqz, 34
	if c.IntN(2) == 0 {
		c.arithmetic(byte(firstComparison+c.IntN(comparisons)), depth)
		return
	}
	c.value(i32, depth)
	c.i32(1 << c.IntN(3)).op(opI32And)
}

func (c *crowder) arithmeticTo(typ byte) byte {
	for {
		if op := byte(c.Uint32()); arithmetics[op].to == typ {
			return op
		}
	}
}

// arithmetic emits an instruction with its operands, and seldom lets it trap.
func (c *crowder) arithmetic(op byte, depth int) {
	a, careful := arithmetics[op], c.IntN(400) > 0
	divides := op >= opI32RemS-remainderToDivision && op <= opI32RemU || op >= opI64RemS-remainderToDivision && op <= opI64RemU
	truncates := op >= 0xa8 && op <= 0xb1 && a.from <= f32
	if truncates && careful {
		c.value(i32, depth)
		c.i32(8).op(opI32ShrU, convertI32(a.from))
	} else {
		c.values(string(slices.Repeat([]byte{a.from}, int(a.operands))), depth)
	}
	if divides && careful && a.from == i32 {
		c.i32(c.Uint32N(30)).op(opI32ShrU).i32(1).op(opI32Or)
	} else if divides && careful {
		c.i64(1).op(opI64Or)
	}
	encode(&c.buf, &instr{op: op})
}

// convertI32 is the instruction that makes a float of a signed i32.
func convertI32(typ byte) byte { return map[byte]byte{f32: 0xb2, f64: 0xb7}[typ] }

func (c *crowder) address(depth int) {
	c.value(i32, depth)
	c.i32(crowdedMemory/2 - 1).op(opI32And)
}

func (c *crowder) load(typ byte, depth int) {
	c.address(depth)
	for {
		if op := byte(opI32Load + c.IntN(opLastLoad-opI32Load+1)); accesses[op-opI32Load].typ == typ {
			c.access(op, c.Uint32N(64))
			return
		}
	}
}

// fresh emits a value that no compiler can know, lest all the others decay to zeros and NaNs.
func (c *crowder) fresh(typ byte) {
	if c.IntN(6) == 0 {
		c.i32(PageSize - 8) // which holds zero
	} else {
		c.i32(c.Uint32N(crowdedMemory - 8))
	}
	if typ >= i64 || c.IntN(8) == 0 {
		c.access(opI32Load+(i32-typ), 0)
	} else {
		c.access(opI32Load, 0).op(convertI32(typ))
	}
}

func (c *crowder) constant(typ byte) {
	n := oneOf(c, 0, 1, -1, 2, 7, 31, 32, 63, 64, 255, 4095, 4096, -4096, math.MaxInt32, math.MinInt32, math.MaxUint32,
		math.MinInt64, math.MaxInt64, c.Int64N(100), int64(c.Uint64()), 1<<c.IntN(63), -1<<c.IntN(63))
	x := oneOf(c, float64(n), float64(n)/8, float64(n), math.Copysign(0, -1), math.Inf(1), math.NaN())
	value := map[byte]int64{i32: int64(int32(n)), i64: n, f32: int64(math.Float32bits(float32(x))), f64: int64(math.Float64bits(x))}
	encode(&c.buf, &instr{op: opI32Const + (i32 - typ), value: value[typ]})
}
