package meter

import "slices"

// A marker decides which stores need no mark, because an earlier one in the same run of code has
// already marked a chunk within reach. That covers most stores to a stack frame or to a struct.
//
// It follows values through the code as an unknown number plus a constant, modulo 2^32, and forgets
// everything wherever a branch can land. Two stores that both succeed are inside a memory of less
// than 2^30 bytes, so a small distance between them modulo 2^32 is their true distance.
type marker struct {
	operands []symbol
	locals   []symbol // stale unless newer than forgotten
	marked   []symbol // the latest addresses to have been marked

	last, forgotten uint32 // numbers of unknowns
}

// A symbol is the low 32 bits of a value. Unknown number 0 is zero itself.
type symbol struct {
	unknown uint32
	plus    uint32
	born    uint32 // of a local: the last unknown when it was set
}

const (
	maxMarked   = 8
	widestStore = 8
)

func (m *marker) begin(f *function) {
	m.locals = append(m.locals[:0], make([]symbol, len(f.locals))...)
	m.forget()
}

func (m *marker) forget() {
	m.operands, m.marked = m.operands[:0], m.marked[:0]
	m.forgotten = m.fresh().unknown
}

func (m *marker) fresh() symbol {
	m.last++
	return symbol{unknown: m.last}
}

func (m *marker) push(s symbol) { m.operands = append(m.operands, s) }

func (m *marker) pop() symbol {
	last := len(m.operands) - 1
	if last < 0 {
		return m.fresh()
	}
	s := m.operands[last]
	m.operands = m.operands[:last]
	return s
}

func (m *marker) set(local uint32, s symbol) {
	s.born = m.last
	m.locals[local] = s
}

// step follows one instruction, and reports whether it is a store that must be marked.
func (m *marker) step(in *instr) bool {
	switch op := in.op; {
	case op == opLoop, op == opElse, op == opEnd:
		m.forget()
	case op <= opReturn:
		m.operands = m.operands[:0]
	case op == opI32Const, op == opI64Const:
		m.push(symbol{plus: uint32(in.value)})
	case op == opLocalGet:
		if m.locals[in.index].born < m.forgotten {
			m.set(in.index, m.fresh())
		}
		m.push(m.locals[in.index])
	case op == opLocalSet:
		m.set(in.index, m.pop())
	case op == opLocalTee:
		m.set(in.index, m.pop())
		m.push(m.locals[in.index])
	case op == opI32Wrap, op == opI64ExtendU: // the low bits stay
	case op == opI32Add, op == opI64Add, op == opI32Sub, op == opI64Sub:
		m.offset(op == opI32Sub || op == opI64Sub)
	case isStore(op):
		m.pop()
		address := m.pop()
		address.plus += in.index
		return m.mark(address)
	default:
		for range in.pops {
			m.pop()
		}
		for range in.pushes {
			m.push(m.fresh())
		}
	}
	return false
}

func (m *marker) offset(subtract bool) {
	right, left := m.pop(), m.pop()
	switch {
	case right.unknown != 0:
		left = m.fresh()
	case subtract:
		left.plus -= right.plus
	default:
		left.plus += right.plus
	}
	m.push(left)
}

func (m *marker) mark(address symbol) bool {
	for _, marked := range m.marked {
		distance := int32(address.plus - marked.plus)
		if marked.unknown == address.unknown && distance >= -ReachBelow && distance <= ReachAbove-widestStore {
			return false
		}
	}
	if len(m.marked) == maxMarked {
		m.marked = slices.Delete(m.marked, 0, 1)
	}
	m.marked = append(m.marked, address)
	return true
}
