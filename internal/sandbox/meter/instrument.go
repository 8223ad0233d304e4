package meter

import (
	"bytes"
	"cmp"
	"encoding/binary"
)

// scratch numbers the locals that are added to a function.
type scratch uint32

func (s scratch) depth() uint32          { return uint32(s) }
func (s scratch) value(typ byte) uint32  { return uint32(s) + 1 + uint32(typ-f64) }
func (s scratch) anchor(i uint32) uint32 { return uint32(s) + 5 + i }

var scratchTypes = append([]byte{i64, f64, f32, i64, i32}, bytes.Repeat([]byte{i32}, maxGroups)...)

// An instrumenter rewrites bodies, one after another, and reuses its buffers.
type instrumenter struct {
	additions
	validator validator
	planner   planner
	spare     []instr
	costs     []int64
	body      buf
}

// rewrite adds a function to a tally. A module is judged by its plain code alone.
func (w *instrumenter) rewrite(to *tally, body []byte, signature Signature, detoured bool) {
	f := w.validator.validate(body, signature)
	f.code, w.spare = straighten(w.spare[:0], f), f.code
	f.code, w.spare = unroll(w.spare[:0], f), f.code
	if detoured {
		w.instrument(f, countDetours(f) > 0)
		to.code.sized(w.body)
		return
	}
	to.effort += effort(f, len(w.validator.globals), maxLoopNesting)
	w.instrument(f, false)
	checkLength(w.body)
	values, detours := w.validator.values(f), countDetours(f)
	to.detours += detours
	to.plainHazard = cmp.Or(to.plainHazard, hazard(values, frameSize(f, w.costs)))
	to.hazard = cmp.Or(to.hazard, to.plainHazard, detourHazard(values, detours))
	to.code.sized(w.body)
	to.check()
}

func (w *instrumenter) instrument(f *function, detours bool) {
	w.body = w.body[:0]
	b, s := &w.body, scratch(len(f.locals))
	locals := append(f.locals[f.params:], scratchTypes...)
	if detours {
		locals = append(locals, detourTypes...)
	}
	declare(b, locals)
	w.costs = charges(f, w.costs)
	plans := w.planner.plan(f)
	for i := range f.code {
		in := &f.code[i]
		if cost := w.costs[i]; cost > 0 {
			b.idx(opGlobalGet, w.fuel).i64(cost).op(opI64Sub).idx(opGlobalSet, w.fuel)
		}
		// No code can repeat without passing one of these two checks.
		if i == 0 {
			w.checkEntry(b, s, frameSize(f, w.costs))
		} else if f.code[i-1].op == opLoop {
			w.checkFuel(b)
		}
		if isLoad(in.op) || isStore(in.op) {
			w.access(b, s, in.op, plans[0])
			plans = plans[1:]
		} else if in.op == opBrTable {
			encodeTable(b, f.labels(in))
		} else if detour := detourFor(f.code[i:]); detours && detour != nil {
			detour(b, s, in)
		} else {
			w.instruction(b, s, in)
		}
	}
}

func declare(b *buf, locals []byte) {
	var groups vector
	for len(locals) > 0 {
		n := 1
		for n < len(locals) && locals[n] == locals[0] {
			n++
		}
		groups.add().u32(uint32(n)).op(locals[0])
		locals = locals[n:]
	}
	b.u32(groups.n).op(groups.entries...)
}

// checkEntry traps if the fuel or the stack has run out. A function keeps the stack that it has
// left in a local and publishes it before each call, so a return needs no code.
func (w *instrumenter) checkEntry(b *buf, s scratch, frame int64) {
	b.idx(opGlobalGet, w.stack).i64(frame).op(opI64Sub).idx(opLocalTee, s.depth())
	b.idx(opGlobalGet, w.fuel).op(opI64Or).i64(0).op(opI64LtS, opIf, void)
	b.get(s.depth()).idx(opGlobalSet, w.stack).op(opUnreachable, opEnd)
}

func (w *additions) checkFuel(b *buf) {
	b.idx(opGlobalGet, w.fuel).i64(0).op(opI64LtS).trapIf()
}

// access emits a load or a store by its plan. The engine drops whatever computed an unused address.
func (w *instrumenter) access(b *buf, s scratch, op byte, p plan) {
	anchor, value := s.anchor(p.anchor), s.value(accesses[op-opI32Load].typ)
	if isStore(op) {
		b.idx(opLocalSet, value)
	}
	if !p.first {
		b.op(opDrop).get(anchor)
	} else if p.lower != 0 {
		b.i32(p.lower).op(opI32Sub).idx(opLocalTee, anchor)
	} else {
		b.idx(opLocalTee, anchor)
	}
	if p.probe != 0 {
		b.access(opI32Load8U, w.base+p.probe).op(opDrop).get(anchor)
	}
	if isStore(op) {
		b.get(value)
	}
	b.access(op, w.base+p.offset)
	if p.mark { // after the store, when the address is known to be in bounds
		mark(b.get(anchor).i32(p.offset).op(opI32Add))
	}
}

// mark marks the chunk of the address on top of the operand stack.
func mark(b *buf) { b.i32(chunkShift).op(opI32ShrU).i32(1).access(opI32Store8, 0) }

func (w *instrumenter) instruction(b *buf, s scratch, in *instr) {
	switch op := in.op; {
	case op == opCall:
		b.get(s.depth()).idx(opGlobalSet, w.stack).idx(op, in.index)
	case op == opCallIndirect:
		b.get(s.depth()).idx(opGlobalSet, w.stack).idx(op, in.index).op(0)
	case op == opMemorySize:
		w.guestPages(b)
	case op == opMemoryGrow:
		b.idx(opCall, w.grow)
	case op == opMemoryCopy:
		b.idx(opCall, w.copy)
	case op == opMemoryFill:
		b.idx(opCall, w.fill)
	case makesNaN(op):
		canonicalise(b.op(op), s, arithmetics[op].to)
	default:
		encode(b, in)
	}
}

// The NaNs that have no payload.
const nan32, nan64 = 0x7fc0_0000, 0x7ff8_0000_0000_0000

// canonicalise replaces any NaN on top of the operand stack with the one that has no payload.
func canonicalise(b *buf, s scratch, typ byte) {
	x := s.value(typ)
	b.idx(opLocalTee, x)
	if typ == f32 {
		encode(b, &instr{op: opF32Const, value: nan32})
		b.get(x).get(x).op(opF32Eq, opSelect)
	} else {
		encode(b, &instr{op: opF64Const, value: nan64})
		b.get(x).get(x).op(opF64Eq, opSelect)
	}
}

func encodeTable(b *buf, labels []uint32) {
	b.idx(opBrTable, uint32(len(labels)-1))
	for _, label := range labels {
		b.u32(label)
	}
}

// encode emits an instruction that needs no change.
func encode(b *buf, in *instr) {
	switch op := in.op; {
	case opens(op), op == opI32Const, op == opI64Const:
		b.op(op).signed(in.value)
	case op == opF32Const:
		*b = binary.LittleEndian.AppendUint32(*b.op(op), uint32(in.value))
	case op == opF64Const:
		*b = binary.LittleEndian.AppendUint64(*b.op(op), uint64(in.value))
	case op == opBr, op == opBrIf, op >= opLocalGet && op <= opGlobalSet:
		b.idx(op, in.index)
	case op >= prefixed:
		b.op(opPrefix, op-prefixed)
	default:
		b.op(op)
	}
}
