package meter

import "cmp"

// This file follows values through a block, as the planner does, so that the translator knows the stack pointer and
// which addresses lie near each other.

// Two unknown numbers have a fixed meaning, besides zero.
const (
	differs      = 1 // a local about which nothing is known
	frameUnknown = 2 // the stack pointer when the function was entered
)

// An operand is a value on the operand stack. If to is not 0, then out[from:to] computes it and does nothing else.
type operand struct {
	symbol
	typ      byte
	from, to int
}

// instruction emits one, and reports whether control can pass it.
func (t *translator) instruction(in instr) bool {
	switch op := in.op; {
	case op == opCall:
		return t.call(in.index)
	case op == opCallIndirect:
		return t.callIndirect(t.types[in.index])
	case op >= opLocalGet && op <= opLocalTee:
		t.useLocal(op, in.index)
	case op == opGlobalGet, op == opGlobalSet:
		return t.useGlobal(in)
	case isLoad(op), isStore(op):
		t.access(in)
	case op == opMemorySize:
		t.pushKnown(symbol{plus: uint32(len(t.image) / PageSize)})
	case op == opMemoryCopy, op == opMemoryFill:
		t.bulk(op)
	case op == opI32Const:
		t.pushKnown(symbol{plus: uint32(in.value)})
	case op == opI64Const:
		t.notice(uint64(in.value))
		t.pushPure(in, i64, symbol{plus: uint32(in.value)})
	case op == opF32Const, op == opF64Const:
		t.pushPure(in, i32-(op-opI32Const), t.fresh())
	default:
		t.compute(in)
	}
	return true
}

func (t *translator) fresh() symbol {
	t.unknowns++
	return symbol{unknown: t.unknowns}
}

func (t *translator) pop() operand {
	o := t.operands[len(t.operands)-1]
	t.operands = t.operands[:len(t.operands)-1]
	return o
}

func (t *translator) push(typ byte, s symbol) {
	t.operands = append(t.operands, operand{symbol: s, typ: typ})
}

// apply puts unknown results in the place of some arguments.
func (t *translator) apply(s Signature) {
	t.operands = t.operands[:len(t.operands)-len(s.Params)]
	for _, typ := range []byte(s.Results) {
		t.push(typ, t.fresh())
	}
}

// pushPure emits an instruction that does nothing but leave a value.
func (t *translator) pushPure(in instr, typ byte, s symbol) {
	t.put(in)
	t.operands = append(t.operands, operand{s, typ, len(t.out) - 1, len(t.out)})
}

func (s symbol) known() bool { return s.unknown == 0 || s.unknown == frameUnknown }

// pushKnown emits an i32 that is a constant or an address in the frame.
func (t *translator) pushKnown(s symbol) {
	in := constant(i32, uint64(s.plus))
	if s.unknown == frameUnknown {
		in.op = opFrame
	}
	t.pushPure(in, i32, s)
}

// discard takes an operand that was just popped out of the code too.
func (t *translator) discard(o operand) {
	switch o.to {
	case 0:
		t.emit(opDrop, 0)
	case len(t.out):
		t.out = t.out[:o.from]
	default:
		for i := o.from; i < o.to; i++ {
			t.out[i] = instr{op: opNop}
		}
	}
}

// dropZero discards an i32, and reports whether it is known to be zero.
func (t *translator) dropZero() bool {
	o := t.pop()
	t.discard(o)
	return o.symbol == symbol{}
}

func (t *translator) useLocal(op byte, i uint32) {
	if op != opLocalGet {
		t.symbols[i] = t.pop().symbol
		t.emit(opLocalSet, t.places[i])
	}
	if t.symbols[i].unknown == differs {
		t.symbols[i] = t.fresh()
	}
	switch s := t.symbols[i]; {
	case op == opLocalSet:
	case t.activation.locals[i] == i32 && s.known():
		t.pushKnown(s)
	default:
		t.pushPure(instr{op: opLocalGet, index: t.places[i]}, t.activation.locals[i], s)
	}
}

func (t *translator) useGlobal(in instr) bool {
	switch {
	case in.op == opGlobalSet && in.index == stackPointer:
		o := t.pop()
		t.discard(o)
		t.state.sp = o.plus
		return o.unknown == frameUnknown
	case in.index == stackPointer:
		t.pushKnown(symbol{unknown: frameUnknown, plus: t.state.sp})
	case in.index == goroutine:
		t.pushPure(constant(i64, t.start[goroutine]), i64, symbol{plus: uint32(t.start[goroutine])})
	case in.op == opGlobalGet:
		t.put(in)
		t.push(t.globals[in.index].typ, t.fresh())
	default:
		t.put(in)
		t.pop()
	}
	return true
}

func (t *translator) bulk(op byte) {
	helper := uint32(len(t.imports)) + leanCopy
	if op == opMemoryFill {
		helper = uint32(len(t.imports)) + leanFill
	}
	t.pushFuel()
	t.put(instr{op: opGlobalSet, index: t.fuel}, instr{op: opCall, index: helper})
	t.put(instr{op: opGlobalGet, index: t.fuel}, instr{op: opLocalSet, index: t.fuelLeft})
	t.apply(bulkSignature)
}

// compute emits an instruction that only takes and leaves operands. Go widens the result of every comparison, and narrows it again to branch.
func (t *translator) compute(in instr) {
	last := len(t.out) - 1
	widened := t.out[last].op == opI64ExtendU && compares(t.out[last-1].op)
	switch op := in.op; {
	case op == opI32Wrap && widened:
		t.out = t.out[:last]
		t.push(i32, t.pop().symbol)
	case op == opI64Eqz && widened:
		t.out = t.out[:last]
		fallthrough
	case op == opI32Eqz:
		t.negate()
		t.pop()
		t.push(i32, t.fresh())
	case op == opI32Wrap, op == opI64ExtendU: // the low bits stay
		t.extendOperand(t.pop(), in)
	case op == opI32Add, op == opI64Add, op == opI32Sub, op == opI64Sub:
		t.add(in)
	case op == opDrop:
		t.discard(t.pop())
	default:
		t.put(in)
		t.operands = t.operands[:len(t.operands)-int(in.pops)]
		t.push(cmp.Or(arithmetics[op].to, byte(in.value)), t.fresh()) // A select has its type there.
	}
}

// extendOperand emits one more instruction for an operand that was just popped, and pushes it again.
func (t *translator) extendOperand(o operand, in instr) {
	if o.to == len(t.out) {
		o.to++
	} else {
		o.to = 0
	}
	t.put(in)
	o.typ = arithmetics[in.op].to
	t.operands = append(t.operands, o)
}

func (t *translator) add(in instr) {
	right, sum := t.pop(), t.pop()
	switch {
	case right.unknown != 0:
		sum.symbol = t.fresh()
	case in.op == opI32Sub, in.op == opI64Sub:
		sum.plus -= right.plus
	default:
		sum.plus += right.plus
	}
	if sum.to == 0 || sum.to != right.from {
		right.to = 0
	}
	sum.to = right.to
	if t.extendOperand(sum, in); arithmetics[in.op].to == i32 && sum.known() {
		t.discard(t.pop())
		t.pushKnown(sum.symbol)
	}
}

func compares(op byte) bool { return op >= opI32Eqz && op <= opF64Ge }

// opposites says how far after eq each comparison of integers has its opposite.
var opposites = [...]byte{1, 0, 8, 9, 6, 7, 4, 5, 2, 3}

// negate emits an i32.eqz, or turns round the comparison before it.
func (t *translator) negate() {
	switch last := &t.out[len(t.out)-1]; {
	case last.op >= opI32Eq && last.op <= opI32GeU:
		last.op = opI32Eq + opposites[last.op-opI32Eq]
	case last.op >= opI64Eq && last.op <= opI64GeU:
		last.op = opI64Eq + opposites[last.op-opI64Eq]
	case last.op == opI32Eqz, last.op == opI64Eqz:
		typ := arithmetics[last.op].from
		*last = constant(typ, 0)
		t.emit(widthOf(typ).notEqual, 0)
	default:
		t.emit(opI32Eqz, 0)
	}
}
