package meter

import (
	"bytes"
	"slices"
)

// A function is a valid body, without the code that cannot be reached.
type function struct {
	params       int
	locals       []byte // their types, the parameters first
	code         []instr
	branchTables [][]uint32 // the labels of each br_table, with the default last
	height       int        // the most that its operand stack holds
	discards     bool       // whether a branch may leave operands behind
}

func (f *function) labels(table *instr) []uint32 { return f.branchTables[table.index] }

// A validator checks function bodies, by the algorithm in the specification's appendix.
type validator struct {
	*source
	function
	r        reader
	in       instr // being read
	operands []byte
	frames   []frame
}

// A frame is an open block, loop or if.
type frame struct {
	op byte
	Signature
	floor    int  // the height of the operand stack outside it
	finished bool // control has left, so the rest cannot be reached
	dead     bool // it began where control could not reach
}

// validate checks one body. The result is valid until the next call.
func (v *validator) validate(body []byte, signature Signature) *function {
	v.r = reader{b: body}
	v.function = function{params: len(signature.Params), locals: append(v.locals[:0], signature.Params...), code: v.code[:0]}
	for range v.r.u32() {
		n := v.r.count("locals", maxLocals)
		if v.locals = append(v.locals, bytes.Repeat([]byte{v.r.valueType()}, int(n))...); len(v.locals) > maxLocals {
			refuse("too many locals: the limit is %d", maxLocals)
		}
	}
	v.operands = v.operands[:0]
	v.frames = append(v.frames[:0], frame{op: opBlock, Signature: Signature{Results: signature.Results}})
	for len(v.frames) > 0 {
		v.in = instr{op: v.r.byte()}
		top := v.top()
		dead := top.dead || top.finished && v.in.op != opEnd && v.in.op != opElse
		v.instruction()
		if !dead && v.in.op != opNop {
			v.code = append(v.code, v.in)
		}
	}
	if v.r.more() {
		refuse("code follows the end of a function")
	}
	return &v.function
}

func (v *validator) instruction() {
	switch op := v.in.op; {
	case op <= opCallIndirect:
		v.control()
	case op == opDrop:
		v.pop(anyType)
	case op == opSelect, op == opSelectTyped:
		v.choice()
	case op >= opLocalGet && op <= opGlobalSet:
		v.variable()
	case op >= opI32Load && op <= opMemoryGrow:
		v.memoryAccess()
	case op >= opI32Const && op <= opF64Const:
		v.in.value = v.r.constant(op)
		v.push(i32 - (op - opI32Const))
	case op == opPrefix:
		v.prefixed()
	case op < prefixed && arithmetics[op].operands > 0:
		v.arithmetic()
	default:
		refuse("unsupported instruction %#x", op)
	}
}

func (v *validator) control() {
	switch op := v.in.op; op {
	case opNop:
	case opUnreachable:
		v.finish()
	case opBlock, opLoop, opIf:
		signature := v.blockType()
		if op == opIf {
			v.pop(i32)
		}
		v.popAll(signature.Params)
		v.open(op, signature, v.top().dead || v.top().finished)
	case opElse:
		f := v.close()
		if f.op != opIf {
			refuse("else without if")
		}
		v.open(opElse, f.Signature, f.dead)
	case opEnd:
		f := v.close()
		if f.op == opIf && f.Params != f.Results {
			refuse("type mismatch: an if that changes the stack has no else")
		}
		v.pushAll(f.Results)
	case opBr:
		v.in.index = v.r.index("label", len(v.frames))
		v.branch(v.in.index)
		v.finish()
	case opBrIf:
		v.in.index = v.r.index("label", len(v.frames))
		v.pop(i32)
		v.branch(v.in.index)
		v.pushAll(v.carried(v.in.index))
	case opBrTable:
		v.branchTable()
	case opReturn:
		v.popAll(v.frames[0].Results)
		v.finish()
	case opCall:
		v.in.index = v.r.index("function", len(v.functions))
		v.apply(v.functions[v.in.index])
	case opCallIndirect:
		v.in.index = v.r.index("type", len(v.types))
		v.r.index("table", v.tables)
		v.pop(i32)
		v.apply(v.types[v.in.index])
	default:
		refuse("unsupported instruction %#x", op)
	}
}

// voidBlock is the type of a block that takes and leaves nothing, as a signed integer.
const voidBlock = void - 0x80

func (v *validator) blockType() Signature {
	start := v.r.pos
	t := v.r.signed(33)
	v.in.value = t
	switch short := v.r.pos == start+1; {
	case t >= 0 && t < int64(len(v.types)):
		return v.types[t]
	case short && t == voidBlock:
		return Signature{}
	case short && t < 0 && t+0x80 >= f64:
		return Signature{Results: string(rune(t + 0x80))}
	}
	refuse("unsupported type of block")
	return Signature{}
}

func (v *validator) branchTable() {
	labels := make([]uint32, v.r.count("labels", uint32(len(v.r.b)-v.r.pos))+1)
	v.in.index, v.branchTables = uint32(len(v.branchTables)), append(v.branchTables, labels)
	v.pop(i32)
	for i := range labels {
		labels[i] = v.r.index("label", len(v.frames))
		// Stricter than the specification, but only about code that cannot be reached.
		if v.carried(labels[i]) != v.carried(labels[0]) {
			refuse("type mismatch: the labels of a br_table differ")
		}
	}
	v.branch(slices.Max(labels))
	v.finish()
}

func (v *validator) choice() {
	typ := byte(anyType)
	if v.in.op == opSelectTyped {
		if v.r.u32() != 1 {
			refuse("select needs one type")
		}
		typ, v.in.op = v.r.valueType(), opSelect
	}
	v.pop(i32)
	typ = v.pop(v.pop(typ))
	v.in.value = int64(typ)
	v.push(typ)
}

func (v *validator) variable() {
	op := v.in.op
	var typ byte
	if op <= opLocalTee {
		v.in.index = v.r.index("local", len(v.locals))
		typ = v.locals[v.in.index]
	} else {
		v.in.index = v.r.index("global", len(v.globals))
		typ = v.globals[v.in.index].typ
		if op == opGlobalSet && !v.globals[v.in.index].mutable {
			refuse("global %d is immutable", v.in.index)
		}
	}
	if op != opLocalGet && op != opGlobalGet {
		v.pop(typ)
	}
	if op != opLocalSet && op != opGlobalSet {
		v.push(typ)
	}
}

func (v *validator) memoryAccess() {
	op := v.in.op
	if op >= opMemorySize {
		v.memoryIndex()
		if op == opMemoryGrow {
			v.pop(i32)
		}
		v.push(i32)
		return
	}
	access := accesses[op-opI32Load]
	if v.memories == 0 {
		refuse("unknown memory")
	}
	if v.r.u32() > uint32(access.align) {
		refuse("an alignment is larger than its access")
	}
	v.in.index = v.r.u32()
	if isStore(op) {
		v.pop(access.typ)
	}
	v.pop(i32)
	if isLoad(op) {
		v.push(access.typ)
	}
}

func (v *validator) memoryIndex() {
	if v.r.byte() != 0 || v.memories == 0 {
		refuse("unknown memory")
	}
}

func (v *validator) prefixed() {
	sub := v.r.u32()
	v.in.op = prefixed + byte(min(sub, 0xff-prefixed))
	switch op := v.in.op; {
	case arithmetics[op].operands > 0:
		v.arithmetic()
	case op == opMemoryCopy, op == opMemoryFill:
		v.memoryIndex()
		if op == opMemoryCopy {
			v.memoryIndex()
		}
		v.apply(bulkSignature)
	default:
		refuse("unsupported instruction 0xfc %d", sub)
	}
}

func (v *validator) arithmetic() {
	a := arithmetics[v.in.op]
	for range a.operands {
		v.pop(a.from)
	}
	v.push(a.to)
}

func (v *validator) top() *frame { return &v.frames[len(v.frames)-1] }

// carried returns the types that a branch to a label takes along.
func (v *validator) carried(label uint32) string {
	f := &v.frames[len(v.frames)-1-int(label)]
	if f.op == opLoop {
		return f.Params
	}
	return f.Results
}

// branch takes the operands that a branch to a label takes along.
func (v *validator) branch(label uint32) {
	v.popAll(v.carried(label))
	v.discards = v.discards || len(v.operands) > v.frames[len(v.frames)-1-int(label)].floor
}

func (v *validator) open(op byte, signature Signature, dead bool) {
	if len(v.frames) > maxNesting {
		refuse("blocks are nested too deeply: the limit is %d", maxNesting)
	}
	v.frames = append(v.frames, frame{op: op, Signature: signature, floor: len(v.operands), dead: dead})
	v.pushAll(signature.Params)
}

func (v *validator) close() frame {
	f := *v.top()
	if v.popAll(f.Results); len(v.operands) != f.floor {
		refuse("type mismatch: a block leaves too many values")
	}
	v.frames = v.frames[:len(v.frames)-1]
	return f
}

func (v *validator) finish() {
	f := v.top()
	v.operands, f.finished = v.operands[:f.floor], true
}

func (v *validator) apply(s Signature) {
	v.popAll(s.Params)
	v.pushAll(s.Results)
}

func (v *validator) push(t byte) {
	v.in.pushes++
	v.operands = append(v.operands, t)
	if v.height = max(v.height, len(v.operands)); v.height > maxHeight {
		refuse("the operand stack is too high: the limit is %d", maxHeight)
	}
}

// pop takes an operand of the wanted type, and returns what is known of its type.
func (v *validator) pop(want byte) byte {
	v.in.pops++
	last := len(v.operands) - 1
	if f := v.top(); last < f.floor {
		if !f.finished {
			refuse("type mismatch: an operand is missing")
		}
		return want
	}
	got := v.operands[last]
	v.operands = v.operands[:last]
	if got != want && got != anyType && want != anyType {
		refuse("type mismatch: %s where %s is needed", typeName(got), typeName(want))
	}
	return max(got, want)
}

func (v *validator) pushAll(types string) {
	for i := range len(types) {
		v.push(types[i])
	}
}

func (v *validator) popAll(types string) {
	for i := len(types) - 1; i >= 0; i-- {
		v.pop(types[i])
	}
}
