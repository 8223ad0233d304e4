package meter

import "math"

// A detour does exactly what one instruction does, traps included, with others that wazero 1.12.0 compiles correctly.
//
// Its register allocator takes the machine code of an instruction for a straight line, and saves a value only where
// it is first set. Five kinds of instruction break that rule, and go wrong when a register is spilled in their midst.
// Two more are wrong after certain neighbours. journal/engine-detours.md has each case.
//
// Fuel, frames and refusals are all worked out from the plain code, so detours change none of them.
type detour func(b *buf, s scratch, in *instr)

// detourFor returns nil if the first instruction of some code needs none.
func detourFor(code []instr) detour {
	in := &code[0]
	switch in.op {
	case opSelect:
		if in.value == f32 || in.value == f64 {
			return selectBits
		}
	case opI32RemS, opI32RemU, opI64RemS, opI64RemU:
		return remainder
	case opF32Copysign, opF64Copysign:
		return copySign
	case opF32ConvertI64U, opF64ConvertI64U:
		return convertUnsigned
	case opI32Clz, opI32Ctz, opI64Clz, opI64Ctz:
		return countZeros
	case opI32Popcnt:
		return countWide
	case opI32And, opI64And:
		if mayBeOrdered(code[1].op) { // a function ends with an end
			return hideAnd
		}
	}
	if makesNaN(in.op) {
		return canonicaliseBits
	}
	return nil
}

func countDetours(f *function) (n int64) {
	for i := range f.code {
		if detourFor(f.code[i:]) != nil {
			n++
		}
	}
	return n
}

// detourTypes are the locals that detours add to a function, after its anchors.
var detourTypes = []byte{i64, i32}

// second is a second local of an integer type.
func (s scratch) second(typ byte) uint32 { return s.anchor(maxGroups) + uint32(typ-i64) }

// A width has the instructions for the integers and the floats of one size.
type width struct {
	nan, sign int64 // as the bits of a float

	constant, notEqual, add, sub, mul, and, or, shift byte // of integers; the shift is unsigned, to the right
	toBits, fromBits, equal, scale                    byte // of floats
}

var widths = [...]width{{
	nan: nan32, sign: math.MinInt32,
	constant: opI32Const, notEqual: 0x47, add: opI32Add, sub: opI32Sub, mul: 0x6c, and: opI32And, or: opI32Or, shift: opI32ShrU,
	toBits: 0xbc, fromBits: 0xbe, equal: opF32Eq, scale: 0x94,
}, {
	nan: nan64, sign: math.MinInt64,
	constant: opI64Const, notEqual: 0x52, add: opI64Add, sub: opI64Sub, mul: opI64Mul, and: opI64And, or: opI64Or, shift: 0x88,
	toBits: 0xbd, fromBits: 0xbf, equal: opF64Eq, scale: 0xa2,
}}

func widthOf(typ byte) *width { return &widths[(i32-typ)%2] }

func (w *width) number(b *buf, n int64) *buf { return b.op(w.constant).signed(n) }

// selectBits chooses between two floats as integers.
func selectBits(b *buf, s scratch, in *instr) {
	w, condition, y := widthOf(byte(in.value)), s.value(i32), s.value(byte(in.value))
	b.idx(opLocalSet, condition).idx(opLocalSet, y)
	b.op(w.toBits).get(y).op(w.toBits).get(condition).op(opSelect, w.fromBits)
}

// canonicaliseBits is an instruction and canonicalise, without the select of floats.
func canonicaliseBits(b *buf, s scratch, in *instr) {
	typ := arithmetics[in.op].to
	w, x := widthOf(typ), s.value(typ)
	b.op(in.op).idx(opLocalTee, x).op(w.toBits)
	w.number(b, w.nan).get(x).get(x).op(w.equal, opSelect, w.fromBits)
}

// remainder emits x - x/y*y.
func remainder(b *buf, s scratch, in *instr) {
	typ := arithmetics[in.op].to
	w, x, y := widthOf(typ), s.value(typ), s.second(typ)
	if in.op == opI32RemS || in.op == opI64RemS {
		// A division by -1 can overflow, and a remainder must not. The remainder by 1 is the same: zero.
		w.number(b.idx(opLocalTee, y), 1)
		w.number(b.get(y), -1).op(w.notEqual, opSelect)
	}
	b.idx(opLocalSet, y).idx(opLocalTee, x)
	b.get(x).get(y).op(in.op - remainderToDivision)
	b.get(y).op(w.mul, w.sub)
}

// copySign joins the bits of x to the sign of y.
func copySign(b *buf, s scratch, in *instr) {
	typ := arithmetics[in.op].to
	w, y := widthOf(typ), s.value(typ)
	b.idx(opLocalSet, y)
	w.number(b.op(w.toBits), ^w.sign).op(w.and)
	w.number(b.get(y).op(w.toBits), w.sign).op(w.and, w.or, w.fromBits)
}

// convertUnsigned halves an i64 that is too large to be signed, converts it, and doubles it again.
// The bit that the halving drops is kept in the last place, so that the result rounds alike.
func convertUnsigned(b *buf, s scratch, in *instr) {
	w, x, large, signed := widthOf(i64), s.value(i64), s.second(i64), in.op-1
	b.idx(opLocalTee, x)
	b.get(x).i64(63).op(w.shift).idx(opLocalTee, large).op(w.shift)
	b.get(x).get(large).op(w.and, w.or, signed)
	b.get(large).i64(1).op(opI64Add, signed, widthOf(arithmetics[in.op].to).scale)
}

// countZeros sets the last bit to be counted, and adds one for a value of zero. On an amd64 without
// lzcnt and tzcnt, the engine branches on zero, and that path may skip the reload of a register.
func countZeros(b *buf, s scratch, in *instr) {
	typ := arithmetics[in.op].to
	w, x, last := widthOf(typ), s.value(typ), int64(1)
	if in.op == opI32Ctz || in.op == opI64Ctz {
		last = w.sign
	}
	w.number(b.idx(opLocalTee, x), last).op(w.or, in.op).get(x)
	if typ == i32 {
		b.op(opI32Eqz, opI32Add)
	} else {
		b.op(opI64Eqz, opI64ExtendU, opI64Add)
	}
}

// countWide counts the bits of an i32 as an i64. On arm64 the engine counts a whole register, whose upper half a signed load has filled.
func countWide(b *buf, _ scratch, _ *instr) { b.op(opI64ExtendU, opI64Popcnt, opI32Wrap) }

// hideAnd adds zero to the result of an and. The engine turns a branch that compares such a result with zero into a
// test of bits, whose flags are right only for equality. That zero may come through any number of locals.
func hideAnd(b *buf, _ scratch, in *instr) {
	w := widthOf(arithmetics[in.op].to)
	w.number(b.op(in.op), 0).op(w.add)
}

// mayBeOrdered reports whether a comparison of order may meet the value that is on top of the stack before an instruction.
func mayBeOrdered(op byte) bool {
	return arithmetics[op].operands == 0 || op >= opI32LtS && op <= opI32GeU || op >= opI64LtS && op <= opI64GeU
}
