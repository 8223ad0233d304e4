package meter

import "slices"

// A translator turns graphs into the functions of a lean module, one after another. This file gives the code its structure again.
//
// Each block is emitted inside the one that dominates it. If only one edge leads to it, it takes that edge's place.
// Otherwise it follows the end of a label that encloses all those edges.
type translator struct {
	*leaner
	out      []instr
	locals   []byte // their types
	scratch  scratch
	depth    uint32 // the locals with the stack and the fuel that are left
	fuelLeft uint32
	stack    int64 // the most that the function takes, with those that are inlined in it
	areas    []area
	unknowns uint32

	labels     []*label
	quits, dry *label

	*activation
	state
	operands []operand
}

// An activation is a graph that is being emitted, as a function or inside another.
type activation struct {
	*graph
	caller *activation
	places []uint32 // the local that stands for each of its own
	sp     uint32   // as it was on entry
	stack  int64    // that it takes together with its callers
	exit   *label   // nil unless it is inlined
	result uint32   // the local in which it then leaves its result

	heads, joins map[*block]*label
	carriers     map[[2]int]uint32 // the local for each height of the operand stack, and type
}

// A state is what is known at a point in the code.
type state struct {
	symbols []symbol // of the activation's locals
	sp      uint32   // the stack pointer, from where it was when the function was entered
	unpaid  int64    // fuel that has been used, and not yet taken from its local
	facts   *fact
	carried []uint32 // the locals that hold the operands between two blocks
}

func (s state) clone() state {
	s.symbols = slices.Clone(s.symbols)
	return s
}

// A label can be branched to. It gathers what is known on all the branches so far.
type label struct {
	state
	branches  int
	otherwise *label // of a guard: where control goes if its condition fails
}

func (t *translator) translate(g *graph) *buf {
	s := g.inLean()
	params := uint32(len(s.Params))
	*t = translator{leaner: t.leaner, out: t.out[:0], scratch: scratch(params), depth: params - 2, fuelLeft: params - 1, unknowns: frameUnknown}
	t.locals = slices.Concat([]byte(s.Params), scratchTypes, detourTypes)
	t.areas = []area{{symbol: symbol{unknown: frameUnknown}, anchor: params - 3}}
	t.activate(g)
	for i := range params - 3 {
		t.places[i], t.symbols[i] = i, t.fresh()
	}

	t.dry, t.quits = t.open(opBlock), t.open(opBlock)
	t.emit(opEnter, 0)
	t.guard(t.quits)
	t.emit(opClaim, 0)
	t.guard(t.quits)
	t.tree(g.entry)
	t.close(t.quits)
	t.put(constant(i64, 3<<62), instr{op: opLocalSet, index: t.fuelLeft}) // twice Quit
	t.close(t.dry)
	for _, typ := range []byte(s.Results[:len(s.Results)-1]) {
		t.put(constant(typ, 0))
	}
	t.emit(opLocalGet, t.fuelLeft)
	t.compiling.effort += effort(&function{code: t.out, locals: t.locals}, len(t.globals), maxLeanNesting)
	body := t.encode()
	checkLength(*body)
	return body
}

// activate begins a graph, with all its locals zero.
func (t *translator) activate(g *graph) {
	a := &activation{graph: g, caller: t.activation, sp: t.state.sp, stack: g.frame, heads: map[*block]*label{}, joins: map[*block]*label{}, carriers: map[[2]int]uint32{}}
	if a.caller != nil {
		a.stack += a.caller.stack
	}
	for _, typ := range g.locals {
		a.places = append(a.places, t.local(typ))
	}
	t.activation, t.symbols, t.stack = a, make([]symbol, len(g.locals)), max(t.stack, a.stack)
}

func (t *translator) local(typ byte) uint32 {
	t.locals = append(t.locals, typ)
	return uint32(len(t.locals) - 1)
}

func (t *translator) put(code ...instr)          { t.out = append(t.out, code...) }
func (t *translator) emit(op byte, index uint32) { t.put(instr{op: op, index: index}) }

func (t *translator) open(op byte) *label {
	t.put(instr{op: op, value: voidBlock})
	t.labels = append(t.labels, &label{})
	return t.labels[len(t.labels)-1]
}

// guard takes a condition, and branches to a label unless it holds. All that follows lies in an arm of an if, since the
// engine puts that straight after the test. A br_if to a shared label would also keep it from fusing the test with the branch.
func (t *translator) guard(otherwise *label) { t.open(opIf).otherwise = otherwise }

func (t *translator) close(l *label) {
	t.closeInside(l)
	if l.otherwise != nil {
		t.put(instr{op: opElse}, instr{op: opBr, index: t.distance(l.otherwise)})
	}
	t.emit(opEnd, 0)
	t.labels = t.labels[:len(t.labels)-1]
}

// closeInside ends the arms that are still open inside a label. Control falls out of none of them.
func (t *translator) closeInside(l *label) {
	for t.labels[len(t.labels)-1] != l {
		t.close(t.labels[len(t.labels)-1])
	}
}

func (t *translator) distance(l *label) uint32 {
	return uint32(len(t.labels) - 1 - slices.Index(t.labels, l))
}

func (t *translator) quit() { t.emit(opBr, t.distance(t.quits)) }

func (t *translator) checkFuel() {
	t.put(instr{op: opLocalGet, index: t.fuelLeft}, constant(i64, 0), instr{op: opI64LtS})
	if len(t.operands) > 0 { // which an arm could not reach
		t.emit(opBrIf, t.distance(t.dry))
		return
	}
	t.negate()
	t.guard(t.dry)
}

// pushFuel leaves the fuel that is truly left on the operand stack.
func (t *translator) pushFuel() {
	if t.emit(opLocalGet, t.fuelLeft); t.unpaid != 0 {
		t.put(constant(i64, uint64(t.unpaid)), instr{op: opI64Sub})
	}
	t.unpaid = 0
}

func (t *translator) pay() {
	if t.unpaid != 0 {
		t.pushFuel()
		t.emit(opLocalSet, t.fuelLeft)
	}
}

// tree emits a block and all that it dominates. Control never falls out of it.
func (t *translator) tree(b *block) {
	t.operands = t.operands[:0]
	if b.loops {
		t.pay()
		t.forgetWhatLoopsChange()
		t.heads[b] = t.open(opLoop)
		t.heads[b].gather(t.state)
		t.checkFuel()
	}
	for _, join := range slices.Backward(b.joins) {
		t.joins[join] = t.open(opBlock)
	}
	t.block(b)
	for _, join := range b.joins {
		if t.resume(t.joins[join]) {
			t.tree(join)
		}
	}
	if b.loops {
		t.close(t.heads[b])
	}
}

// forgetWhatLoopsChange keeps only the copy of the stack pointer. A round that changes it quits.
func (t *translator) forgetWhatLoopsChange() {
	for i, s := range t.symbols {
		if s.unknown != frameUnknown || i != stackPointerCopy || !t.goCall {
			t.symbols[i] = symbol{unknown: differs}
		}
	}
	t.learn(fact{kind: met})
}

// resume ends a label, and goes on from there if any branch led to it.
func (t *translator) resume(l *label) bool {
	if t.close(l); l.branches == 0 {
		t.emit(opUnreachable, 0)
		return false
	}
	if t.state = l.state; l.branches > 1 {
		t.learn(fact{kind: met})
	}
	return true
}

// gather notes one more branch to a label, on which all fuel will be paid.
func (l *label) gather(s state) {
	if l.branches++; l.branches == 1 {
		l.state = s.clone()
		l.unpaid = 0
		return
	}
	for i := range l.symbols {
		if l.symbols[i] != s.symbols[i] {
			l.symbols[i] = symbol{unknown: differs}
		}
	}
	l.facts = commonFacts(l.facts, s.facts)
}

func (t *translator) block(b *block) {
	for _, local := range t.carried {
		t.emit(opLocalGet, local)
		t.push(t.locals[local], t.fresh())
	}
	for i, in := range b.code {
		if t.unpaid += b.costs[i]; !t.instruction(in) {
			t.quit()
			return
		}
	}
	switch t.unpaid += b.costs[len(b.code)]; len(b.edges) {
	case 0:
		t.leave()
	case 1:
		t.carry()
		t.take(b, b.edges[0])
	default:
		t.fork(b)
	}
}

// carry moves the operands to locals. Only Go's assembly has any at a branch.
func (t *translator) carry() {
	t.carried = make([]uint32, len(t.operands))
	for height, o := range slices.Backward(t.operands) {
		key := [2]int{height, int(o.typ)}
		if t.carriers[key] == 0 {
			t.carriers[key] = t.local(o.typ)
		}
		t.carried[height] = t.carriers[key]
		t.emit(opLocalSet, t.carried[height])
	}
	t.operands = t.operands[:0]
}

// destination returns the label that an edge branches to, or nil if its block takes its place.
func (t *translator) destination(from *block, e edge) *label {
	switch {
	case e.to == nil:
		return t.quits
	case e.to.order <= from.order:
		head := t.heads[e.to]
		if t.state.sp != head.sp || !slices.EqualFunc(head.symbols, t.symbols, func(was, is symbol) bool { return was.unknown == differs || was == is }) {
			return t.quits
		}
		return head
	case e.to.arrivals == 1:
		return nil
	}
	join := t.joins[e.to]
	if join.branches > 0 && t.state.sp != join.sp {
		return t.quits
	}
	join.gather(t.state)
	return join
}

func (t *translator) take(from *block, e edge) {
	t.unpaid += e.fuel
	switch to := t.destination(from, e); to {
	case nil:
		t.tree(e.to)
	case t.quits:
		t.quit()
	default:
		t.pay()
		t.emit(opBr, t.distance(to))
	}
}

func (t *translator) fork(b *block) {
	if condition := t.pop(); condition.unknown == 0 {
		t.discard(condition)
		t.carry()
		t.take(b, b.edges[1-min(condition.plus, 1)])
		return
	}
	if t.carried = nil; len(t.operands) > 0 {
		t.emit(opLocalSet, t.scratch.value(i32))
		t.carry()
		t.emit(opLocalGet, t.scratch.value(i32))
	}
	first := b.likely
	if b.edges[first].to == nil {
		first = 1 - first
	}
	if first == 1 {
		t.negate()
	}
	if b.edges[1-first].to == nil {
		t.guard(t.quits)
		t.take(b, b.edges[first])
		return
	}
	before := t.clone()
	arms := t.open(opIf)
	t.take(b, b.edges[first])
	t.closeInside(arms)
	t.emit(opElse, 0) // In an else the engine still knows which bounds it has checked, and after an end it does not.
	t.state = before
	t.take(b, b.edges[1-first])
}
