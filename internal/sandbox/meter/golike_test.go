package meter

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
)

// A mimic writes modules of the shape that Go's compiler gives, with frames, calls, unwinding and jumps between any pieces.
// Now and then it breaks one of Go's habits, each of which a lean module assumes.
type mimic struct {
	buf
	*rand.Rand
	functions uint32 // of Go's kind
	oddness   int    // one in so many chances is taken to break a habit

	// Of the function in hand.
	function, frame uint32
	piece, pieces   uint32
}

// The functions that come before Go's.
const mimicImport, mimicRun, mimicHelper, mimicFirst = 0, 1, 2, 3

// The locals after the counter.
const mimicSP, mimicSum, mimicP, mimicQ = 1, 2, 3, 4

const (
	mimicStack   = 40 * ChunkSize
	mimicClosure = 104 // an address that holds that of the last function
)

var mimicGlobals = []uint64{mimicStack, 11, 2000, 13, 14, 15, 16, 17}

func (m *mimic) odd() bool { return m.IntN(m.oddness) == 0 }

// golike returns a module whose export "run" takes and returns an i32, and whose one import does so with an i64.
func golike(seed uint64) []byte { return mimicked(seed, (*mimic).body) }

func mimicked(seed uint64, body func(*mimic)) []byte {
	m := &mimic{Rand: rand.New(rand.NewPCG(seed, 1))}
	m.functions, m.oddness = 1+m.Uint32N(5), pick(m, 15, 100, 1000)
	var types, functions, globals, elements, code vector
	for _, s := range []Signature{{"\x7e", "\x7e"}, goSignature, {"\x7e\x7f", "\x7e"}} {
		types.add().op(funcType).sized([]byte(s.Params)).sized([]byte(s.Results))
	}
	define := func(typ uint32, write func()) {
		m.buf = nil
		write()
		functions.add().u32(typ)
		code.add().sized(*m.op(opEnd))
	}
	define(1, m.wrapper)
	define(2, m.helper)
	for m.function = range m.functions {
		define(1, func() { body(m) })
		elements.add().u32(mimicFirst + m.function)
	}
	for i, g := range goGlobals {
		encode(globals.add().op(g.typ, 1), new(constant(g.typ, mimicGlobals[i])))
		globals.entries.op(opEnd)
	}
	data := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(m.functions)<<16), mimicClosure)
	b := new(buf).op([]byte(header)...)
	b.op(secType).sized(types.bytes())
	b.op(secImport).sized([]byte{1, 1, 'h', 1, 'f', kindFunction, 0})
	b.op(secFunction).sized(functions.bytes())
	b.op(secTable).sized([]byte{1, funcRef, 0, byte(1 + m.functions)})
	b.op(secMemory).sized([]byte{1, 1, 1, 2})
	b.op(secGlobal).sized(globals.bytes())
	b.op(secExport).sized([]byte{1, 3, 'r', 'u', 'n', kindFunction, mimicRun})
	b.op(secElement).sized(*new(buf).op(1, 0).i32(1).op(opEnd).op(elements.bytes()...))
	b.op(secCode).sized(code.bytes())
	return *b.op(secData).sized(*new(buf).op(1, 0).i32(mimicClosure).op(opEnd).sized(data))
}

func pick[T any](m *mimic, choices ...T) T { return choices[m.IntN(len(choices))] }

func (m *mimic) wrapper() {
	move := func(op byte, bytes uint32) {
		m.idx(opGlobalGet, stackPointer).i32(bytes).op(op).idx(opGlobalSet, stackPointer)
	}
	frame := pick[uint32](m, 16, 400, 400, 400)
	m.op(0)
	move(opI32Sub, frame)
	m.idx(opGlobalGet, stackPointer).get(0).access(opI32Store, 0)
	move(opI32Sub, word)
	m.i32(0).idx(opCall, mimicFirst).op(opIf, void).i32(7).op(opReturn, opEnd)
	m.idx(opGlobalGet, stackPointer).access(opI32Load, 0)
	move(opI32Add, frame)
}

// helper has a loop, and counts on its local being zero at first.
func (m *mimic) helper() {
	m.op(1, 1, i64, opLoop, void).get(2).get(0).op(opI64Add).idx(opLocalSet, 2)
	m.get(1).i32(1).op(opI32Sub).idx(opLocalTee, 1).op(opBrIf, 0, opEnd).get(2)
}

func (m *mimic) body() {
	m.frame, m.pieces = pick[uint32](m, 0, 16, 48, 320, 1500, 3000, 6000), 1+m.Uint32N(9)
	var table []uint32
	for p := range m.pieces {
		table = append(table, p, p)
	}
	m.op(2, 1, i32, 3, i64).idx(opGlobalGet, stackPointer).idx(opLocalSet, mimicSP)
	m.op(opBlock, void, opLoop, void).op(bytes.Repeat([]byte{opBlock, void}, int(m.pieces))...)
	encodeTable(m.get(counter), table)
	for m.piece = range m.pieces {
		if m.op(opEnd); m.piece == 0 {
			m.get(mimicSP).access(opI64Load, word).idx(opLocalSet, mimicSum)
			m.moveSP(opI32Sub, m.frame)
			m.i64(1000).idx(opLocalSet, mimicP).i64(PageSize-900).idx(opLocalSet, mimicQ)
		}
		m.get(mimicSum).i64(6364136223846793005).op(opI64Mul).i64(int64(m.piece)+1).op(opI64Add).idx(opLocalSet, mimicSum)
		for range m.IntN(7) {
			m.statement(m.pieces-1-m.piece, 2)
		}
	}
	m.leave()
	m.op(opEnd, opUnreachable, opEnd).i32(1)
}

func (m *mimic) moveSP(op byte, bytes uint32) {
	m.get(mimicSP).i32(bytes).op(op).idx(opLocalTee, mimicSP).idx(opGlobalSet, stackPointer)
}

func (m *mimic) leave() {
	m.moveSP(opI32Add, m.frame)
	m.get(mimicSP).get(mimicSum).access(opI64Store, word)
	if m.function+1 < m.functions && m.IntN(8) == 0 {
		m.i32(0).idx(opCall, mimicFirst+m.function+1).op(opReturn)
		return
	}
	if m.moveSP(opI32Add, word); m.odd() {
		m.condition()
	} else {
		m.i32(0)
	}
	m.op(opReturn)
}

// bits leaves some of the sum, as an i32.
func (m *mimic) bits(mask uint32) *buf {
	return m.get(mimicSum).op(opI32Wrap).i32(8 + m.Uint32N(12)).op(opI32ShrU).i32(mask).op(opI32And)
}

func (m *mimic) condition() *buf {
	switch m.bits(3); m.IntN(4) {
	case 0:
		m.i32(m.Uint32N(3)).op(opI32Eq + byte(m.IntN(10)))
	case 1:
		m.op(opI64ExtendU).i64(2).op(opI64Sub).i64(m.Int64N(2)).op(opI64Eq + byte(m.IntN(10)))
	case 2:
		m.i32(2).op(opI32Sub).i32(m.Uint32N(2)).op(opI32Eq + byte(m.IntN(10)))
	}
	for range m.IntN(3) {
		m.op(pick(m, []byte{opI32Eqz}, []byte{opI64ExtendU, opI64Eqz}, []byte{opI64ExtendU, opI32Wrap})...)
	}
	return &m.buf
}

func (m *mimic) address() *buf {
	switch choice := m.IntN(12); {
	case m.odd():
		return m.i32(uint32(pick[int32](m, PageSize-8, -8, -PageSize)))
	case choice < 4:
		return m.get(mimicSP).i32(m.Uint32N(m.frame + 1)).op(opI32Add)
	case choice < 5:
		return m.i32(pick[uint32](m, 120, ChunkSize-1, 9000))
	case choice < 6:
		return m.idx(opGlobalGet, goroutine).op(opI32Wrap)
	case choice < 7:
		return m.bits(0x7ff8).i32(9000).op(opI32Add)
	}
	return m.get(pick[uint32](m, mimicP, mimicQ)).i64(m.Int64N(256)-100).op(pick[byte](m, opI64Add, opI64Sub), opI32Wrap)
}

func (m *mimic) accumulate() { m.get(mimicSum).op(opI64Add).idx(opLocalSet, mimicSum) }

func (m *mimic) jump(loop uint32) {
	to := m.Uint32N(2 * m.pieces)
	if m.IntN(3) > 0 {
		to = 2*m.piece + 2 + m.Uint32N(6)
	}
	if to < 2 && !m.odd() { // which would move the stack pointer again
		to = 2
	}
	m.i32(to).idx(opLocalSet, counter).idx(opBr, loop)
}

// statement emits one, from where the loop is the given label.
func (m *mimic) statement(loop uint32, nesting int) {
	switch choice := m.IntN(40); {
	case m.odd():
		m.oddity(loop)
	case choice < 9:
		m.address().get(mimicSum).access(pick[byte](m, opI64Store, opLastStore), pick[uint32](m, 0, 0, 1, 16, 184, 185, 300))
	case choice < 11:
		m.address()
		m.address().access(opI64Load, 8).access(opI64Store, 0)
	case choice < 15:
		m.address().access(pick[byte](m, opI64Load, opLastLoad), pick[uint32](m, 0, 0, 8, 16, 200))
		m.accumulate()
	case choice < 18:
		m.address().op(opI64ExtendU).idx(opLocalSet, pick[uint32](m, mimicP, mimicQ))
	case choice < 19:
		m.address().i32(m.Uint32N(2)).i32(pick[uint32](m, 0, 7, 29, 257)).op(opPrefix, opMemoryFill-prefixed, 0)
	case choice < 20:
		m.address()
		m.address().i32(pick[uint32](m, 0, 8, 29, 97)).op(opPrefix, opMemoryCopy-prefixed, 0, 0)
	case choice < 26:
		m.condition().op(opIf, void)
		m.jump(loop + 1)
		m.op(opEnd)
	case choice < 27:
		m.jump(loop)
	case choice < 29 && nesting > 0:
		m.condition().op(opIf, void)
		m.statement(loop+1, nesting-1)
		m.op(pick[byte](m, opElse, opNop))
		m.statement(loop+1, nesting-1)
		m.op(opEnd)
	case choice < 34:
		m.call(loop)
	case choice < 35:
		m.get(mimicSum).idx(opCall, mimicImport)
		m.accumulate()
	case choice < 36:
		m.address().get(mimicSum).i32(1+m.Uint32N(3)).idx(opCall, mimicHelper).access(opI64Store, 0)
	case choice < 37:
		m.idx(opGlobalGet, 1).get(mimicSum).idx(opGlobalSet, 1)
		m.accumulate()
	case choice < 39: // A pointer is spilled to the frame, and loaded again.
		slot := word * m.Uint32N(3)
		m.get(mimicSP).get(pick[uint32](m, mimicP, mimicQ)).access(opI64Store, slot)
		m.statement(loop, 0)
		m.get(mimicSP).access(opI64Load, slot).idx(opLocalSet, pick[uint32](m, mimicP, mimicQ))
	default:
		m.condition().op(opIf, void)
		m.leave()
		m.op(opEnd)
	}
}

func (m *mimic) call(loop uint32) {
	callee := m.Uint32N(m.functions)
	if callee <= m.function && !m.odd() {
		return
	}
	m.get(mimicSP).get(mimicSum).access(opI64Store, 0)
	m.moveSP(opI32Sub, word)
	m.get(mimicSP).i64(int64(m.function)<<16+1).access(opI64Store, 0)
	resumption := uint32(0)
	if m.odd() {
		resumption = m.Uint32N(6)
	}
	switch choice := m.IntN(4); {
	case choice < 2:
		m.i32(resumption).idx(opCall, mimicFirst+callee)
	case m.odd():
		m.i32(resumption).i32(1+callee).op(opCallIndirect, 1, 0)
	default:
		if callee == m.functions-1 {
			m.i32(mimicClosure).access(opI64Load, 0)
		} else {
			m.i64(int64(1+callee) << 16)
		}
		m.op(opI32Wrap).i32(16).op(opI32ShrU).idx(opLocalSet, counter).i32(resumption).get(counter).op(opCallIndirect, 1, 0)
	}
	m.idx(opGlobalGet, stackPointer).idx(opLocalSet, mimicSP).idx(opBrIf, loop+1)
	m.get(mimicSP).access(opI64Load, 0)
	m.accumulate()
}

func (m *mimic) oddity(loop uint32) {
	m.condition().op(opIf, void)
	switch m.IntN(15) {
	case 14:
		m.moveSP(opI32Sub, word)
	case 10, 11, 12: // Operands cross branches.
		m.get(mimicSum)
		m.condition().op(opIf, i64).get(mimicP).op(opElse).i64(5).op(opEnd, opI64Mul)
		m.accumulate()
	case 13: // A branch leaves one behind.
		m.get(mimicSum).op(opBlock, i64).get(mimicP).get(mimicQ).op(opBr, 0, opEnd, opI64Add).idx(opCall, mimicImport)
		m.accumulate()
	case 0:
		m.op(pick[byte](m, opElse, opElse, opNop))
		m.get(mimicSP).i32(word).op(opI32Sub).idx(opGlobalSet, stackPointer)
	case 1:
		m.bits(0xff8).i32(mimicStack/2).op(opI32Add).idx(opGlobalSet, stackPointer)
	case 2:
		m.get(mimicSP).i32(16).op(opI32Add).idx(opLocalSet, mimicSP)
	case 3:
		m.i64(3000).idx(opGlobalSet, goroutine)
	case 4:
		m.i32(m.Uint32N(3)).op(opMemoryGrow, 0, opDrop)
	case 5:
		m.op(opMemorySize, 0, opI64ExtendU)
		m.accumulate()
	case 6:
		m.get(counter).op(opI64ExtendU)
		m.accumulate()
	case 7:
		m.bits(7).idx(opLocalSet, counter).idx(opBr, loop+1)
	case 8:
		encodeTable(m.bits(1), slices.Repeat([]uint32{m.Uint32N(loop + 2)}, 2))
	default:
		m.op(opUnreachable)
	}
	m.op(opEnd).idx(opGlobalGet, stackPointer).op(opI64ExtendU).idx(opCall, mimicImport).op(opDrop)
}
