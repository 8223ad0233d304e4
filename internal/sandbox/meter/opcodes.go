package meter

// Value types. Where an operand's type is unknown, in code that cannot be reached, it is anyType.
const (
	i32, i64, f32, f64 = 0x7f, 0x7e, 0x7d, 0x7c
	void, anyType      = 0x40, 0
)

func typeName(t byte) string { return [...]string{"i32", "i64", "f32", "f64"}[i32-t] }

// The opcodes that are inspected or emitted.
const (
	opUnreachable, opNop, opBlock, opLoop, opIf, opElse = 0x00, 0x01, 0x02, 0x03, 0x04, 0x05
	opEnd, opBr, opBrIf, opBrTable, opReturn            = 0x0b, 0x0c, 0x0d, 0x0e, 0x0f
	opCall, opCallIndirect                              = 0x10, 0x11
	opDrop, opSelect, opSelectTyped                     = 0x1a, 0x1b, 0x1c
	opLocalGet, opLocalSet, opLocalTee                  = 0x20, 0x21, 0x22
	opGlobalGet, opGlobalSet                            = 0x23, 0x24
	opI32Load, opI64Load, opI32Load8U, opLastLoad       = 0x28, 0x29, 0x2d, 0x35
	opI32Store, opI64Store, opI32Store8, opLastStore    = 0x36, 0x37, 0x3a, 0x3e
	opMemorySize, opMemoryGrow                          = 0x3f, 0x40
	opI32Const, opI64Const, opF32Const, opF64Const      = 0x41, 0x42, 0x43, 0x44
	opI32Eqz, opI32LtU                                  = 0x45, 0x49
	opI32GtU, opI32GeU, opI64LtS                        = 0x4b, 0x4f, 0x53
	opF32Eq, opF64Eq                                    = 0x5b, 0x61
	opI32Add, opI32Sub, opI32And, opI32Or, opI32ShrU    = 0x6a, 0x6b, 0x71, 0x72, 0x76
	opI64Add, opI64Sub, opI64Mul, opI64Or               = 0x7c, 0x7d, 0x7e, 0x84
	opI32Wrap, opI64ExtendU                             = 0xa7, 0xad
	opI32RemS, opI32RemU, opI64RemS, opI64RemU          = 0x6f, 0x70, 0x81, 0x82
	opI32LtS, opI64Eqz, opI64GeU                        = 0x48, 0x50, 0x5a
	opI32Clz, opI32Ctz, opI64Clz, opI64Ctz              = 0x67, 0x68, 0x79, 0x7a
	opI32Popcnt, opI64Popcnt, opI64And                  = 0x69, 0x7b, 0x83
	opF32Copysign, opF64Copysign                        = 0x98, 0xa6
	opF32ConvertI64U, opF64ConvertI64U                  = 0xb5, 0xba
	opI32Eq, opI64Eq, opF64Ge                           = 0x46, 0x51, 0x66
	opI32LeU, opI32GeS, opI64Shl                        = 0x4d, 0x4e, 0x86
	opPrefix                                            = 0xfc

	remainderToDivision = 2 // how far the opcode of each division lies before that of its remainder

	// Instructions behind opPrefix are given codes that no allowed instruction has.
	prefixed                   = 0xe0
	opMemoryCopy, opMemoryFill = prefixed + 10, prefixed + 11
)

// An instr is one instruction of a valid function.
type instr struct {
	op           byte
	pops, pushes uint8  // operands taken and left, except by instructions of control
	index        uint32 // a local, global, function, type, label or br_table; or a static offset
	value        int64  // the bits of a constant, or the type of a block or a select
}

func isLoad(op byte) bool  { return op >= opI32Load && op <= opLastLoad }
func isStore(op byte) bool { return op >= opI32Store && op <= opLastStore }
func opens(op byte) bool   { return op == opBlock || op == opLoop || op == opIf }

// accesses gives the type, and the logarithm of the width, of each load and store from opI32Load.
var accesses = [...]struct{ typ, align byte }{
	{i32, 2}, {i64, 3}, {f32, 2}, {f64, 3}, {i32, 0}, {i32, 0}, {i32, 1}, {i32, 1},
	{i64, 0}, {i64, 0}, {i64, 1}, {i64, 1}, {i64, 2}, {i64, 2},
	{i32, 2}, {i64, 3}, {f32, 2}, {f64, 3}, {i32, 0}, {i32, 1}, {i64, 0}, {i64, 1}, {i64, 2},
}

// An arithmetic instruction takes one or two operands of one type, and leaves one result.
type arithmetic struct{ operands, from, to byte }

var arithmetics = func() (table [256]arithmetic) {
	for _, r := range []struct{ first, last, operands, from, to byte }{
		{0x45, 0x45, 1, i32, i32}, {0x46, 0x4f, 2, i32, i32}, {0x50, 0x50, 1, i64, i32}, // comparisons
		{0x51, 0x5a, 2, i64, i32}, {0x5b, 0x60, 2, f32, i32}, {0x61, 0x66, 2, f64, i32},
		{0x67, 0x69, 1, i32, i32}, {0x6a, 0x78, 2, i32, i32}, {0x79, 0x7b, 1, i64, i64}, // arithmetic
		{0x7c, 0x8a, 2, i64, i64}, {0x8b, 0x91, 1, f32, f32}, {0x92, 0x98, 2, f32, f32},
		{0x99, 0x9f, 1, f64, f64}, {0xa0, 0xa6, 2, f64, f64},
		{0xa7, 0xa7, 1, i64, i32}, {0xa8, 0xa9, 1, f32, i32}, {0xaa, 0xab, 1, f64, i32}, // conversions
		{0xac, 0xad, 1, i32, i64}, {0xae, 0xaf, 1, f32, i64}, {0xb0, 0xb1, 1, f64, i64},
		{0xb2, 0xb3, 1, i32, f32}, {0xb4, 0xb5, 1, i64, f32}, {0xb6, 0xb6, 1, f64, f32},
		{0xb7, 0xb8, 1, i32, f64}, {0xb9, 0xba, 1, i64, f64}, {0xbb, 0xbb, 1, f32, f64},
		{0xbc, 0xbc, 1, f32, i32}, {0xbd, 0xbd, 1, f64, i64}, {0xbe, 0xbe, 1, i32, f32}, // reinterpretations
		{0xbf, 0xbf, 1, i64, f64},
		{0xc0, 0xc1, 1, i32, i32}, {0xc2, 0xc4, 1, i64, i64}, // sign extensions
		{0xe0, 0xe1, 1, f32, i32}, {0xe2, 0xe3, 1, f64, i32}, // saturating truncations, from prefixed
		{0xe4, 0xe5, 1, f32, i64}, {0xe6, 0xe7, 1, f64, i64},
	} {
		for op := r.first; op <= r.last; op++ {
			table[op] = arithmetic{r.operands, r.from, r.to}
		}
	}
	return table
}()

// makesNaN reports whether op can produce a NaN whose bits depend on the processor.
func makesNaN(op byte) bool {
	return op >= 0x8d && op <= 0x97 || op >= 0x9b && op <= 0xa5 || op == 0xb6 || op == 0xbb
}
