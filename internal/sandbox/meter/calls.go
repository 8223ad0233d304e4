package meter

import "slices"

// popped is how far a function moves the stack pointer: one of Go's takes its return address off.
func (g *graph) popped() uint32 {
	if g.goCall {
		return word
	}
	return 0
}

// leave returns from the activation.
func (t *translator) leave() {
	a := t.activation
	if len(t.operands) != len(a.Results) || t.state.sp != a.sp+a.popped() || a.goCall && !t.dropZero() {
		t.quit()
		return
	}
	if a.exit == nil {
		t.pushFuel()
		t.emit(opReturn, 0)
		return
	}
	if len(t.operands) > 0 {
		t.emit(opLocalSet, a.result)
	}
	t.pay()
	a.exit.gather(t.state)
	t.emit(opBr, t.distance(a.exit))
}

// call emits one, and reports whether control can come back.
func (t *translator) call(function uint32) bool {
	s := t.functions[function]
	if t.imported(function) {
		t.pushFuel()
		t.put(instr{op: opCall, index: function}, instr{op: opLocalSet, index: t.fuelLeft})
		t.apply(s)
		return true
	}
	g := t.leaner.graph(function)
	if g == nil || g.goCall && !t.dropZero() {
		return false
	}
	if t.inlines(g) {
		return t.inline(g)
	}
	t.passCounters()
	t.put(instr{op: opCall, index: t.number(function)}, instr{op: opLocalSet, index: t.fuelLeft})
	t.cameBack(g)
	return true
}

func (t *translator) callIndirect(s Signature) bool {
	g, slot := &graph{Signature: s, goCall: true}, t.scratch.value(i32)
	t.pop()
	if t.emit(opLocalSet, slot); s != goSignature || !t.dropZero() {
		return false
	}
	t.passCounters()
	t.put(instr{op: opLocalGet, index: slot}, instr{op: opCallIndirect, index: t.typeOf(g.inLean())}, instr{op: opLocalSet, index: t.fuelLeft})
	t.cameBack(g)
	return true
}

func (t *translator) passCounters() {
	t.put(instr{op: opFrame, value: int64(int32(t.state.sp))}, instr{op: opLocalGet, index: t.depth})
	t.pushFuel()
}

// cameBack follows a call that was not inlined.
func (t *translator) cameBack(g *graph) {
	if t.state.sp += g.popped(); g.goCall {
		t.checkFuel()
		t.returned(g)
	} else {
		t.returned(g)
		t.checkFuel()
	}
}

// returned puts the results of a call in the place of its arguments.
func (t *translator) returned(g *graph) {
	if g.goCall {
		t.pushKnown(symbol{})
	} else {
		t.apply(g.Signature)
	}
}

// Limits on inlining, in instructions.
const (
	maxInlinedFunction = 150
	maxInliningCaller  = 10_000
	maxInlined         = 100_000 // in the whole module
)

func (t *translator) inlines(g *graph) bool {
	for a := t.activation; a != nil; a = a.caller {
		if a.graph == g {
			return false
		}
	}
	return len(g.Results) <= 1 && g.size <= maxInlinedFunction && len(t.out) <= maxInliningCaller && t.inlined <= maxInlined
}

func (t *translator) inline(g *graph) bool {
	symbols, operands, before := t.symbols, t.operands, len(t.out)
	t.activate(g)
	a := t.activation
	t.operands, t.carried = nil, nil
	for i, typ := range slices.Backward(g.locals) {
		if i < len(g.Params) && !g.goCall {
			t.symbols[i] = t.fresh()
		} else {
			t.put(constant(typ, 0))
		}
		t.emit(opLocalSet, a.places[i])
	}
	gives := len(g.Results) > 0 && !g.goCall
	if gives {
		a.result = t.local(g.Results[0])
	}
	a.exit = t.open(opBlock)
	t.tree(g.entry)
	back := t.resume(a.exit)
	t.activation, t.symbols, t.operands = a.caller, symbols, operands
	t.inlined += len(t.out) - before
	if gives {
		t.emit(opLocalGet, a.result)
	}
	t.returned(g)
	return back
}
