package meter

import (
	"math/bits"
	"reflect"
	"slices"

	x "example.com/rulebook/internal/x86"
)

// A compiler turns validated, straightened functions into amd64 code in one pass. It is a prototype.
//
// R15 is the guest's memory, with the context below it, and R14 is the fuel. AX and CX are scratch. A function's
// busiest locals live in registers, and operands stay unevaluated for as long as they can. A frame takes
// slotBytes for each unit of the metered stack, so the stack pointer is that counter.
type compiler struct {
	x.Asm
	*rewriter
	entries                        []x.Label
	trap, overflow, leave, tableAt x.Label
	copyAt, fillAt                 x.Label
	kinds                          map[Signature]int

	// Of the function in hand.
	f       *function
	at      int
	frame   int
	homes   []x.Reg // of each local, or 0
	inRegs  []int
	temps   uint16
	live    []uint64 // the first 64 locals, before each instruction
	stack   []value
	scopes  []scope
	targets []int32
}

type place uint8

const (
	inConst place = iota // k
	inReg                // r + k
	inSlot               // at SP + k
	inFlags              // condition k
	inXMM                // r
)

// A value of 32 bits has anything in its upper half, unless it is clean.
type value struct {
	place place
	r     x.Reg
	clean bool
	k     int64
}

type scope struct {
	op                      byte
	height, params, results int
	label, other            x.Label
}

var localRegs = []x.Reg{x.SI, x.DI, x.R8, x.R9, x.R10, x.R11, x.R12, x.R13}

func contextWord(n int) x.Op { return x.M(x.R15, -8*n) }

// Compile fills in Native, given what Rewrite was given.
func (m *Module) Compile(wasm []byte, maxPages uint32) (err error) {
	c := &compiler{rewriter: newRewriter(decode(wasm, maxPages)), kinds: map[Signature]int{}}
	if c.sections[secStart] != nil {
		c.export(ExportStart, c.start)
	}
	n := &Native{exports: map[string]int{}}
	for i, s := range c.types {
		c.kinds[s] = i
	}
	for range c.functions {
		c.entries = append(c.entries, c.Label())
	}
	c.stubs(n)
	w := &instrumenter{validator: validator{source: c.source}}
	for i, body := range c.bodies {
		signature := c.functions[len(c.imports)+i]
		f := w.validator.validate(body, signature)
		f.code, w.spare = straighten(w.spare[:0], f), f.code
		f.code, w.spare = unroll(w.spare[:0], f), f.code
		w.costs = charges(f, w.costs)
		c.Align()
		c.Bind(c.entries[len(c.imports)+i])
		c.function(f, len(signature.Results), w.costs, w.planner.plan(f))
	}
	c.table()
	for _, e := range c.exported {
		n.exports[e.name] = c.Place(c.entries[e.function])
	}
	if r := (&reader{b: c.sections[secGlobal]}); r.more() {
		for i := range int(r.u32()) {
			typ, mutable := r.valueType(), r.byte()
			v := readConstant(r, typ)
			if narrow(typ) {
				v = int64(uint32(v))
			}
			if n.globals = append(n.globals, v); mutable == 1 {
				n.mutable = append(n.mutable, i)
			}
		}
	}
	n.code, err = c.Finish()
	m.Native = n
	return err
}

func narrow(typ byte) bool { return typ == i32 || typ == f32 }

func (c *compiler) table() {
	entries := make([]int, c.tableSize)
	if r := (&reader{b: c.sections[secElement]}); r.more() {
		for range r.u32() {
			at, n := readSegment(r, "table", c.tables, c.tableSize)
			for i := range n {
				entries[at+i] = int(r.u32()) + 1
			}
		}
	}
	c.Align()
	c.Bind(c.tableAt)
	for _, f := range entries {
		if f == 0 {
			c.Int32(0)
			c.Int32(-1)
		} else {
			c.Distance(c.tableAt, c.entries[f-1])
			c.Int32(int32(c.kinds[c.functions[f-1]]))
		}
	}
}

func (c *compiler) stubs(n *Native) {
	fromGo := func() {
		c.Store(contextWord(wordGoSP), x.SP)
		c.Store(contextWord(wordGoBP), x.BP)
		c.Load(true, x.R14, contextWord(wordFuel))
		c.Load(true, x.AX, contextWord(wordArgs))
	}
	toGo := func() {
		c.Store(contextWord(wordArgs), x.AX)
		c.Store(contextWord(wordExit), x.DX)
		c.Store(contextWord(wordFuel), x.R14)
		c.Load(true, x.BP, contextWord(wordGoBP))
		c.Load(true, x.SP, contextWord(wordGoSP))
	}
	end := func(exit int64) x.Label {
		l := c.Here()
		c.Const(x.DX, exit)
		toGo()
		c.Ret()
		return l
	}
	c.tableAt = c.Label()
	fromGo()
	c.Load(true, x.CX, contextWord(wordLimit))
	c.Lea(true, x.SP, x.M(x.CX, slotBytes*StackLimit))
	c.I(false, 0xff, 2, contextWord(wordTarget))
	end(exitDone)
	c.trap, c.overflow = end(exitTrap), end(exitOverflow)

	// A visit to Go leaves by a jump and comes back by a return, so that the guest's own returns are still predicted.
	back := c.Label()
	c.leave = c.Here()
	c.Address(x.CX, back)
	c.Push(x.CX)
	c.Store(contextWord(wordSP), x.SP)
	toGo()
	c.Pop(x.CX)
	c.I(false, 0xff, 4, x.R(x.CX))
	n.resume = len(c.Code)
	fromGo()
	c.Load(true, x.SP, contextWord(wordSP))
	c.Ret()
	c.Bind(back)
	c.Ret()
	for i := range c.imports {
		c.Bind(c.entries[i])
		c.Const(x.DX, int64(exitImport+i))
		c.Jump(x.Always, c.leave)
	}
	c.copyAt, c.fillAt = c.bulk(opMemoryCopy), c.bulk(opMemoryFill)
}

// bulk is bulkBody.
func (c *compiler) bulk(op byte) x.Label {
	const to, from, n = x.AX, x.BX, x.CX
	c.Align()
	entry, done, slow := c.Here(), c.Label(), c.Label()
	c.Load(false, to, x.R(to))
	c.Load(false, from, contextWord(wordArgs-1))
	c.Load(false, n, contextWord(wordArgs-2))
	c.Load(false, x.DX, x.R(to))
	c.Alu(false, x.Or, x.DX, x.R(n))
	ends := []x.Reg{to}
	if op == opMemoryCopy {
		c.Alu(false, x.Or, x.DX, x.R(from))
		ends = []x.Reg{from, to}
	}
	c.AluI(false, x.Cmp, x.R(x.DX), outOfBounds)
	c.Jump(x.AE, c.trap)
	c.Load(false, x.DX, x.R(n))
	c.Shift(false, x.Shr, x.DX, bulkShift)
	c.Alu(true, x.Sub, x.R14, x.R(x.DX))
	c.Jump(x.S, c.trap)
	for _, r := range ends {
		c.Lea(true, x.DX, x.MX(r, n, 0, 0))
		c.Alu(true, x.Cmp, x.DX, contextWord(wordSize))
		c.Jump(x.A, c.trap)
	}
	c.Test(false, n)
	c.Jump(x.E, done)
	c.AluI(false, x.Sub, x.R(x.DX), 1)
	c.Shift(false, x.Shr, x.DX, chunkShift)
	c.Load(false, x.SI, x.R(to))
	c.Shift(false, x.Shr, x.SI, chunkShift)
	again := c.Here()
	c.setMark(x.MX(x.R15, x.SI, 0, -int(c.base)))
	c.AluI(false, x.Add, x.R(x.SI), 1)
	c.Alu(false, x.Cmp, x.SI, x.R(x.DX))
	c.Jump(x.BE, again)
	c.Alu(true, x.Add, to, x.R(x.R15))
	if op == opMemoryCopy {
		c.Alu(true, x.Add, from, x.R(x.R15))
	} else {
		c.Test(false, from)
		c.Jump(x.NE, slow)
		c.AluI(false, x.Cmp, x.R(n), int(c.base-c.marks)-ContextBytes)
		c.Jump(x.A, slow)
		c.Lea(true, from, x.M(x.R15, int(c.marks)-int(c.base)))
	}
	c.Const(x.DX, int64(reflect.ValueOf(memmove).Pointer()))
	c.I(false, 0xff, 4, x.R(x.DX))
	c.Bind(slow)
	c.Load(true, x.DI, x.R(to))
	c.Load(false, x.AX, x.R(from))
	c.Bytes(0xf3, 0xaa) // rep stosb
	c.Bind(done)
	c.Ret()
	return entry
}

func (c *compiler) setMark(at x.Op) {
	c.I(false, 0xc6, 0, at)
	c.Bytes(1)
}

// analyse finds where each local is live, and gives registers to the busiest.
func (c *compiler) analyse() {
	f := c.f
	n := len(f.code)
	c.live, c.targets = append(c.live[:0], make([]uint64, n+1)...), append(c.targets[:0], make([]int32, n)...)
	weights, open, loops := make([]int, len(f.locals)), []int32{int32(n - 1)}, 0
	for i, in := range f.code {
		switch {
		case in.op >= opLocalGet && in.op <= opLocalTee:
			weights[in.index] += 1 << min(2*loops, 6)
		case opens(in.op):
			if open = append(open, int32(i)); in.op == opLoop {
				loops++
			}
		case in.op == opEnd:
			if c.targets[i] = int32(i); f.code[open[len(open)-1]].op == opLoop {
				c.targets[i], loops = open[len(open)-1], loops-1
			}
			open = open[:len(open)-1]
		}
	}
	type way struct{ branch, otherwise int32 }
	for changed := true; changed; {
		changed = false
		var ways []way
		for i := n - 1; i >= 0; i-- {
			in, live := &f.code[i], c.live[i+1]
			switch in.op {
			case opEnd:
				ways = append(ways, way{c.targets[i], int32(i)})
			case opElse:
				w := &ways[len(ways)-1]
				live, w.otherwise = c.live[w.branch], int32(i+1)
			case opIf:
				live |= c.live[ways[len(ways)-1].otherwise]
				fallthrough
			case opBlock, opLoop:
				ways = ways[:len(ways)-1]
				changed = changed || in.op == opLoop && live != c.live[i]
			case opUnreachable, opReturn:
				live = 0
			case opBr:
				live = 0
				fallthrough
			case opBrIf:
				live |= c.live[ways[len(ways)-1-int(in.index)].branch]
			case opBrTable:
				live = 0
				for _, label := range f.labels(in) {
					live |= c.live[ways[len(ways)-1-int(label)].branch]
				}
			case opLocalGet:
				live |= 1 << in.index
			case opLocalSet, opLocalTee:
				live &^= 1 << in.index
			}
			c.live[i] = live
		}
	}
	c.homes, c.inRegs, c.temps = make([]x.Reg, len(f.locals)), c.inRegs[:0], 1<<x.DX|1<<x.BX|1<<x.BP
	for _, r := range localRegs {
		if best := slices.Index(weights, slices.Max(weights)); weights[best] > 0 {
			c.homes[best], weights[best], c.inRegs = r, 0, append(c.inRegs, best)
		} else {
			c.temps |= 1 << r
		}
	}
}

func (c *compiler) isLive(local, at int) bool { return local >= 64 || c.live[at]>>local&1 != 0 }

func (c *compiler) local(i int) value {
	if r := c.homes[i]; r != 0 {
		return value{place: inReg, r: r, clean: narrow(c.f.locals[i])}
	}
	return value{place: inSlot, k: int64(8 * i), clean: narrow(c.f.locals[i])}
}

func (c *compiler) slot(height int) value {
	return value{place: inSlot, k: int64(8 * (len(c.f.locals) + height))}
}

func (v value) op() x.Op {
	if v.place == inSlot {
		return x.M(x.SP, int(v.k))
	}
	return x.R(v.r)
}

func (v value) uses(home value) bool {
	return v.place == home.place && (v.place == inReg && v.r == home.r || v.place == inSlot && v.k == home.k)
}

func (v value) plain() bool { return v.place == inReg && v.k == 0 }

func (v value) immediate(wide bool) bool {
	return v.place == inConst && (!wide || v.k == int64(int32(v.k)))
}

// load puts a value in a register, cleanly unless it is wide. It changes neither the flags nor another register.
func (c *compiler) load(wide bool, r x.Reg, v value) {
	switch {
	case v.place == inConst && wide:
		c.Const(r, v.k)
	case v.place == inConst:
		c.Const(r, int64(uint32(v.k)))
	case v.place == inFlags:
		c.I(false, 0x400f90|uint32(v.k), 0, x.R(r))
		c.I(false, 0x400fb6, r, x.R(r))
	case v.place == inXMM:
		c.I(wide, 0x660f7e, v.r, x.R(r))
	case v.place == inReg && v.k != 0:
		c.Lea(wide, r, x.M(v.r, int(v.k)))
	case v.place == inSlot || v.r != r || !wide && !v.clean:
		c.Load(wide, r, v.op())
	}
}

// reg returns a register that holds a value, which is the given one unless it is in another already.
func (c *compiler) reg(scratch x.Reg, v value) x.Reg {
	if v.plain() {
		return v.r
	}
	c.load(true, scratch, v)
	return scratch
}

func (c *compiler) operand(scratch x.Reg, v value) x.Op {
	if v.place == inSlot {
		return v.op()
	}
	return x.R(c.reg(scratch, v))
}

// store writes a whole word, by way of AX.
func (c *compiler) store(wide bool, to x.Op, v value) {
	switch {
	case v.immediate(true) && (wide || v.k >= 0):
		c.I(true, 0xc7, 0, to)
		c.Int32(int32(v.k))
	case v.plain() && (wide || v.clean):
		c.Store(to, v.r)
	default:
		c.load(wide, x.AX, v)
		c.Store(to, x.AX)
	}
}

func (c *compiler) spill(i int) {
	if s := c.slot(i); !c.stack[i].uses(s) {
		c.store(true, s.op(), c.stack[i])
		c.stack[i] = s
	}
}

func (c *compiler) temp() x.Reg {
	free, oldest := c.temps, -1
	for i, v := range slices.Backward(c.stack) {
		if v.place == inReg && c.temps>>v.r&1 != 0 {
			free, oldest = free&^(1<<v.r), i
		}
	}
	if free != 0 {
		return x.Reg(bits.TrailingZeros16(free))
	}
	r := c.stack[oldest].r
	c.spill(oldest)
	return r
}

// result chooses the register for the result of n operands, which are still on the stack. It may be that of the first.
func (c *compiler) result(n int) x.Reg {
	first := len(c.stack) - n
	if next := c.f.code[c.at+1]; (next.op == opLocalSet || next.op == opLocalTee) && c.homes[next.index] != 0 {
		home, free := c.local(int(next.index)), true
		for i, v := range c.stack {
			free = free && (i == first || !v.uses(home))
		}
		if free {
			return home.r
		}
	}
	if n > 0 && c.stack[first].place == inReg && c.temps>>c.stack[first].r&1 != 0 {
		return c.stack[first].r
	}
	return c.temp()
}

func (c *compiler) pop() value {
	v := *c.top()
	c.stack = c.stack[:len(c.stack)-1]
	return v
}

func (c *compiler) top() *value              { return &c.stack[len(c.stack)-1] }
func (c *compiler) push(v value)             { c.stack = append(c.stack, v) }
func (c *compiler) made(r x.Reg, clean bool) { c.push(value{place: inReg, r: r, clean: clean}) }

// condition returns the one under which a value is not zero.
func (c *compiler) condition(wide bool, v value) int {
	if v.place == inFlags {
		return int(v.k)
	}
	c.Test(wide, c.reg(x.AX, v))
	return x.NE
}

func (c *compiler) function(f *function, results int, costs []int64, plans []plan) {
	c.f, c.frame, c.stack = f, slotBytes*int(frameSize(f, costs))-8, c.stack[:0]
	c.scopes = append(c.scopes[:0], scope{results: results})
	c.analyse()
	dead, skipped := false, 0
	for c.at = 0; c.at < len(f.code); c.at++ {
		in := &f.code[c.at]
		var p plan
		if isLoad(in.op) || isStore(in.op) {
			p, plans = plans[0], plans[1:]
		}
		if dead {
			switch {
			case opens(in.op):
				skipped++
			case skipped > 0 && in.op == opEnd:
				skipped--
			case skipped == 0 && (in.op == opEnd || in.op == opElse):
				c.close(in.op, true)
				dead = false
			}
			continue
		}
		if cost := costs[c.at]; c.at == 0 || f.code[c.at-1].op == opLoop {
			if c.at == 0 {
				c.Lea(true, x.R14, x.M(x.R14, -int(cost)))
				c.prologue()
				c.Test(true, x.R14)
			} else {
				c.AluI(true, x.Sub, x.R(x.R14), int(cost))
			}
			c.Jump(x.S, c.trap)
		} else if cost > 0 {
			c.Lea(true, x.R14, x.M(x.R14, -int(cost)))
		}
		if len(c.stack) > 0 && c.top().place == inFlags {
			switch in.op {
			case opIf, opBrIf, opSelect, opDrop, opI32Eqz, 0x50, opI32Wrap, opI64ExtendU, opLocalSet:
			default:
				r := c.temp()
				c.load(false, r, c.pop())
				c.made(r, true)
			}
		}
		switch {
		case in.op <= opCallIndirect:
			dead = c.control(in)
		case isLoad(in.op) || isStore(in.op):
			c.access(in, p)
		default:
			c.compute(in)
		}
	}
}

func (c *compiler) prologue() {
	c.AluI(true, x.Sub, x.R(x.SP), c.frame)
	c.Alu(true, x.Cmp, x.SP, contextWord(wordLimit))
	c.Jump(x.B, c.overflow)
	for i, typ := range c.f.locals {
		if !c.isLive(i, 0) {
			continue
		}
		v := value{}
		if i < c.f.params {
			if v = (value{place: inReg, r: x.AX}); i > 0 {
				c.Load(true, x.AX, contextWord(wordArgs-i))
			}
		}
		c.assign(c.local(i), !narrow(typ), v)
	}
}

func (c *compiler) assign(home value, wide bool, v value) {
	if home.place == inReg {
		c.load(wide, home.r, v)
	} else {
		c.store(wide, home.op(), v)
	}
}

// pass puts values where a function's arguments and results go: the first in AX, and the rest in the context.
func (c *compiler) pass(values []value) {
	for i := len(values) - 1; i > 0; i-- {
		c.store(true, contextWord(wordArgs-i), values[i])
	}
	if len(values) > 0 {
		c.load(true, x.AX, values[0])
	}
}

// target returns a label's scope, and whether a bare jump gets there.
func (c *compiler) target(label uint32) (s *scope, carried int, bare bool) {
	s = &c.scopes[len(c.scopes)-1-int(label)]
	if carried = s.results; s.op == opLoop {
		carried = s.params
	}
	return s, carried, carried == 0 && s.op != 0
}

func (c *compiler) branch(label uint32) {
	s, n, _ := c.target(label)
	values := c.stack[len(c.stack)-n:]
	if s.op == 0 {
		c.pass(values)
		c.AluI(true, x.Add, x.R(x.SP), c.frame)
		c.Ret()
		return
	}
	for i, v := range values {
		if to := c.slot(s.height + i); !v.uses(to) {
			c.store(true, to.op(), v)
		}
	}
	c.Jump(x.Always, s.label)
}

func (c *compiler) close(op byte, dead bool) {
	s := &c.scopes[len(c.scopes)-1]
	switch {
	case dead:
	case op == opElse || s.op == 0:
		c.branch(0)
	default:
		for i := range c.stack {
			c.spill(i)
		}
	}
	n := s.results
	if s.op == opIf {
		c.Bind(s.other)
	}
	if op == opElse {
		s.op, n = opElse, s.params
	} else if c.scopes = c.scopes[:len(c.scopes)-1]; s.op != opLoop && s.op != 0 {
		c.Bind(s.label)
	}
	for c.stack = c.stack[:s.height]; n > 0; n-- {
		c.push(c.slot(len(c.stack)))
	}
}

func (c *compiler) control(in *instr) (dead bool) {
	switch in.op {
	case opUnreachable:
		c.Jump(x.Always, c.trap)
		return true
	case opBlock, opLoop, opIf:
		s, condition := scope{op: in.op, label: c.Label()}, 0
		if in.value >= 0 {
			s.params, s.results = len(c.types[in.value].Params), len(c.types[in.value].Results)
		} else if in.value != voidBlock {
			s.results = 1
		}
		if in.op == opIf {
			condition = c.condition(false, c.pop())
		}
		for i := range c.stack {
			c.spill(i)
		}
		if s.height = len(c.stack) - s.params; in.op == opLoop {
			c.Bind(s.label)
		} else if in.op == opIf {
			s.other = c.Label()
			c.Jump(condition^1, s.other)
		}
		c.scopes = append(c.scopes, s)
	case opElse, opEnd:
		c.close(in.op, false)
	case opBr:
		c.branch(in.index)
		return true
	case opReturn:
		c.branch(uint32(len(c.scopes) - 1))
		return true
	case opBrIf:
		condition := c.condition(false, c.pop())
		if s, _, bare := c.target(in.index); bare {
			c.Jump(condition, s.label)
		} else {
			on := c.Label()
			c.Jump(condition^1, on)
			c.branch(in.index)
			c.Bind(on)
		}
	case opBrTable:
		labels, table, ways := c.f.labels(in), c.Label(), map[uint32]x.Label{}
		c.load(false, x.CX, c.pop())
		c.Const(x.AX, int64(len(labels)-1))
		c.Alu(false, x.Cmp, x.CX, x.R(x.AX))
		c.I(false, 0x0f40|x.A, x.CX, x.R(x.AX))
		c.Address(x.AX, table)
		c.I(true, 0x63, x.CX, x.MX(x.AX, x.CX, 2, 0))
		c.Alu(true, x.Add, x.AX, x.R(x.CX))
		c.I(false, 0xff, 4, x.R(x.AX))
		for _, label := range labels {
			if s, _, bare := c.target(label); bare {
				ways[label] = s.label
			} else if _, ok := ways[label]; !ok {
				ways[label] = c.Here()
				c.branch(label)
			}
		}
		c.Bind(table)
		for _, label := range labels {
			c.Distance(table, ways[label])
		}
		return true
	case opCall:
		s := c.functions[in.index]
		c.call(len(s.Params), len(s.Results), func() { c.Call(c.entries[in.index]) })
	case opCallIndirect:
		s := c.types[in.index]
		c.load(false, x.CX, c.pop())
		c.call(len(s.Params), len(s.Results), func() {
			c.AluI(false, x.Cmp, x.R(x.CX), int(c.tableSize))
			c.Jump(x.AE, c.trap)
			c.Address(x.DX, c.tableAt)
			c.AluI(false, x.Cmp, x.MX(x.DX, x.CX, 3, 4), c.kinds[s])
			c.Jump(x.NE, c.trap)
			c.I(true, 0x63, x.CX, x.MX(x.DX, x.CX, 3, 0))
			c.Alu(true, x.Add, x.CX, x.R(x.DX))
			c.I(false, 0xff, 2, x.R(x.CX))
		})
	}
	return false
}

// call keeps no register but R14 and R15. It leaves CX alone until emit.
func (c *compiler) call(params, results int, emit func()) {
	height := len(c.stack) - params
	for i, v := range c.stack[:height] {
		if v.place != inConst {
			c.spill(i)
		}
	}
	for _, i := range c.inRegs {
		if c.isLive(i, c.at+1) {
			c.Store(x.M(x.SP, 8*i), c.homes[i])
		}
	}
	c.pass(c.stack[height:])
	c.stack = c.stack[:height]
	emit()
	for _, i := range c.inRegs {
		if c.isLive(i, c.at+1) {
			c.Load(true, c.homes[i], x.M(x.SP, 8*i))
		}
	}
	for i := range results {
		if next := c.f.code[c.at+1].op; results == 1 && (next == opBrIf || next == opIf || next == opDrop) {
			c.made(x.AX, false)
		} else if i == 0 {
			c.Load(true, x.DX, x.R(x.AX))
			c.made(x.DX, false)
		} else {
			c.Load(true, x.AX, contextWord(wordArgs-i))
			c.made(x.AX, false)
			c.spill(height + i)
		}
	}
}

var (
	loadCodes  = [...]uint32{0x8b, 0x8b, 0x8b, 0x8b, 0x0fbe, 0x0fb6, 0x0fbf, 0x0fb7, 0x0fbe, 0x0fb6, 0x0fbf, 0x0fb7, 0x63, 0x8b}
	wideLoads  = [len(loadCodes)]bool{1: true, 3: true, 8: true, 10: true, 12: true}
	storeCodes = [...]uint32{0x400088, 0x660089, 0x89, 0x89}
)

// access checks the bounds of a whole group at its first member, as the rewritten module does.
func (c *compiler) access(in *instr, p plan) {
	kind, offset := in.op-opI32Load, int(min(in.index, outOfBounds))
	align := accesses[kind].align
	end := max(int(p.probe)+1, int(p.offset)+1<<align)
	var v value
	if isStore(in.op) {
		v = c.pop()
	} else if n := len(c.stack); in.op == opI64Load && n%2 == 0 && n >= 6 && n < 32 { // an unrolled copy
		v = value{place: inXMM, r: x.Reg(n/2 - 3)}
	} else {
		v = value{place: inReg, r: c.result(1), clean: !wideLoads[kind]}
	}
	var at x.Op
	address, index := c.pop(), x.AX
	fixed := address.place == inConst && int(uint32(address.k)-p.lower)+end <= len(c.memory) && int(uint32(address.k))+offset+8 <= len(c.memory)
	if fixed {
		offset += int(uint32(address.k))
		at = x.M(x.R15, offset)
	} else {
		if address.plain() && address.clean {
			index = address.r
		} else {
			c.load(false, x.AX, address)
		}
		if at = x.MX(x.R15, index, 0, offset); p.first {
			if p.lower == 0 {
				c.Lea(true, x.CX, x.M(index, end))
			} else {
				c.Lea(false, x.CX, x.M(index, -int(p.lower)))
				c.AluI(true, x.Add, x.R(x.CX), end)
			}
			c.Alu(true, x.Cmp, x.CX, contextWord(wordSize))
			c.Jump(x.A, c.trap)
		}
	}
	switch {
	case isLoad(in.op) && v.place == inXMM:
		c.I(false, 0xf30f7e, v.r, at)
		c.push(v)
	case isLoad(in.op):
		c.I(wideLoads[kind], loadCodes[kind], v.r, at)
		c.push(v)
	case v.place == inXMM && align == 3:
		c.I(false, 0x660fd6, v.r, at)
	case align >= 2 && v.immediate(align == 3):
		c.I(align == 3, 0xc7, 0, at)
		c.Int32(int32(v.k))
	default:
		c.I(align == 3, storeCodes[align], c.reg(x.CX, v), at)
	}
	if p.mark && fixed {
		c.setMark(x.M(x.R15, offset>>chunkShift-int(c.base)))
	} else if p.mark {
		c.Lea(false, x.CX, x.M(index, offset))
		c.Shift(false, x.Shr, x.CX, chunkShift)
		c.setMark(x.MX(x.R15, x.CX, 0, -int(c.base)))
	}
}

func (c *compiler) compute(in *instr) {
	kind := arithmetics[in.op]
	wide := kind.from == i64
	switch op := in.op; {
	case op == opDrop:
		c.pop()
	case op == opSelect:
		condition := c.condition(false, c.pop())
		r := c.result(2)
		b, a := c.pop(), c.pop()
		other := c.operand(x.CX, b)
		c.load(true, r, a)
		c.I(true, 0x0f40|uint32(condition^1), r, other)
		c.made(r, false)
	case op == opLocalGet:
		c.push(c.local(int(in.index)))
	case op == opLocalSet && !c.isLive(int(in.index), c.at+1):
		c.pop()
	case op == opLocalSet, op == opLocalTee:
		home, v := c.local(int(in.index)), c.pop()
		for i := range c.stack {
			if c.stack[i].uses(home) {
				c.spill(i)
			}
		}
		if c.assign(home, !home.clean, v); op == opLocalTee {
			c.push(home)
		}
	case op == opGlobalGet:
		r, short := c.result(0), narrow(c.globals[in.index].typ)
		c.Load(!short, r, contextWord(wordGlobals+int(in.index)))
		c.made(r, short)
	case op == opGlobalSet:
		c.I(!narrow(c.globals[in.index].typ), 0x89, c.reg(x.AX, c.pop()), contextWord(wordGlobals+int(in.index)))
	case op == opMemorySize:
		r := c.result(0)
		c.Load(false, r, contextWord(wordSize))
		c.Shift(false, x.Shr, r, 16)
		c.made(r, true)
	case op >= opI32Const && op <= opF64Const:
		c.push(value{k: in.value})
	case op == opMemoryCopy:
		c.call(3, 0, func() { c.Call(c.copyAt) })
	case op == opMemoryFill:
		c.call(3, 0, func() { c.Call(c.fillAt) })
	case op == opI32Wrap, op >= 0xbc && op <= 0xbf: // the bits stay
	case op == opI64ExtendU:
		if v := c.top(); v.place == inConst {
			v.k = int64(uint32(v.k))
		} else if v.place != inFlags && !v.clean {
			r := c.result(1)
			c.load(false, r, c.pop())
			c.made(r, true)
		}
	case op == opI32Eqz, op == 0x50:
		c.push(value{place: inFlags, k: int64(c.condition(wide, c.pop()) ^ 1)})
	case op > opI32Eqz && op <= 0x5a:
		b, a := c.pop(), c.pop()
		if b.immediate(wide) {
			c.AluI(wide, x.Cmp, c.operand(x.AX, a), int(int32(b.k)))
		} else {
			c.Alu(wide, x.Cmp, c.reg(x.AX, a), c.operand(x.CX, b))
		}
		c.push(value{place: inFlags, k: [...]int64{x.E, x.NE, x.L, x.B, x.G, x.A, x.LE, x.BE, x.GE, x.AE}[(op-0x46)%11]})
	case op >= 0x67 && op <= 0x8a:
		c.integer(wide, int(op-0x67)%18)
	case op == 0xac, op == 0xc4:
		c.unary(true, 0x63)
	case op >= 0xc0 && op <= 0xc3:
		c.unary(wide, 0x400fbe+uint32(op&1))
	default: // memory.grow and floating point
		c.call(max(int(kind.operands), 1), 1, func() {
			c.Const(x.DX, exitOp+int64(op))
			c.Call(c.leave)
		})
	}
}

func (c *compiler) unary(wide bool, opcode uint32) {
	r := c.result(1)
	c.I(wide, opcode, r, c.operand(x.AX, c.pop()))
	c.made(r, !wide)
}

func (c *compiler) integer(wide bool, op int) {
	const clz, ctz, popcnt, add, sub, mul, divS, divU, remS, remU, and, or, xor, shl = 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13
	if op <= popcnt {
		c.unary(wide, [...]uint32{clz: 0xf30fbd, ctz: 0xf30fbc, popcnt: 0xf30fb8}[op])
		return
	}
	if a, b := &c.stack[len(c.stack)-2], c.top(); (op == add || op == sub) && a.place == inReg && b.immediate(wide) {
		if k := a.k + int64(int32(b.k))*int64(1-2*(op-add)); k == int64(int32(k)) {
			a.k, a.clean = k, false
			c.pop()
			return
		}
	}
	r := c.result(2)
	b, a := c.pop(), c.pop()
	a.clean = true // its upper half does not matter here
	switch {
	case op >= divS && op <= remU:
		c.load(wide, x.CX, b)
		c.load(wide, x.AX, a)
		c.Test(wide, x.CX)
		c.Jump(x.E, c.trap)
		c.Push(x.DX)
		c.Const(x.DX, 0)
		if op == divU || op == remU {
			c.I(wide, 0xf7, 6, x.R(x.CX))
		} else {
			usual, done := c.Label(), c.Label()
			c.AluI(wide, x.Cmp, x.R(x.CX), -1)
			c.Jump(x.NE, usual)
			if c.I(wide, 0xf7, 3, x.R(x.AX)); op == divS {
				c.Jump(x.O, c.trap)
			}
			c.Jump(x.Always, done)
			if c.Bind(usual); wide {
				c.Bytes(0x48)
			}
			c.Bytes(0x99)
			c.I(wide, 0xf7, 7, x.R(x.CX))
			c.Bind(done)
		}
		if op >= remS {
			c.Load(true, x.AX, x.R(x.DX))
		}
		c.Pop(x.DX)
		c.Load(wide, r, x.R(x.AX))
	case op >= shl:
		how := [...]int{x.Shl, x.Sar, x.Shr, x.Rol, x.Ror}[op-shl]
		if a.clean = false; b.place == inConst {
			c.load(wide, r, a)
			c.Shift(wide, how, r, byte(b.k))
		} else {
			c.load(false, x.CX, b)
			c.load(wide, r, a)
			c.I(wide, 0xd3, x.Reg(how), x.R(r))
		}
	case op == mul && b.immediate(wide):
		c.I(wide, 0x69, r, c.operand(x.AX, a))
		c.Int32(int32(b.k))
	case op == add && a.place == inReg && b.plain():
		c.Lea(wide, r, x.MX(a.r, b.r, 0, int(a.k)))
	default:
		how := [...]int{add: x.Add, sub: x.Sub, and: x.And, or: x.Or, xor: x.Xor}[op]
		if c.load(wide, r, a); op == mul {
			c.I(wide, 0x0faf, r, c.operand(x.CX, b))
		} else if b.immediate(wide) {
			c.AluI(wide, how, x.R(r), int(int32(b.k)))
		} else {
			c.Alu(wide, how, r, c.operand(x.CX, b))
		}
	}
	c.made(r, !wide)
}
