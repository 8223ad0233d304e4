package meter

// This file gives a lean function its loads and stores. It groups them as the planner does, but an area lasts through branches
// and calls. So the stack frame takes one check of bounds, when the function is entered, and no marks.
//
// An area may take in an access that never runs. If that one is out of bounds, the lean module traps for nothing, which is to quit.

// Instructions that stand for code which is known only once the whole function is.
const (
	opEnter  = 0xf0 + iota // anchor the frame, take the function's stack, and leave whether there was enough
	opClaim                // note how deep the frame's stores go, and leave whether they are all below where the stack began
	opFrame                // leave the address that is the value's bytes from the stack pointer at entry
	opAnchor               // take the first address of the area with the index, and set its anchor
	opProbe                // read the last byte of the area
	opMark                 // mark the byte that is the value's bytes from the area's first address
)

// An area is some memory that is addressed from one local, its anchor.
type area struct {
	symbol           // the first address
	anchor    uint32 // holds the address at low
	low, high int64  // from the first address

	lowStore, highStore int64 // of the frame; the same if it has no stores
}

const (
	frameArea = 0
	maxReach  = 4096 // of an area, from its first address, unless that is a constant
	maxFacts  = 100  // that are looked at
)

// A fact holds from some point in the code on. Each links to those that held before.
type fact struct {
	kind    factKind
	area    int
	at      int64
	earlier *fact
	count   int
}

type factKind byte

const (
	probed factKind = iota // the area has its anchor, and its bounds are checked
	marked                 // the byte at some distance in the area is marked
	met                    // paths met, and an engine may have forgotten what it checked
)

func (t *translator) learn(f fact) {
	if f.earlier = t.facts; f.earlier != nil {
		f.count = f.earlier.count + 1
	}
	t.facts = &f
}

func commonFacts(a, b *fact) *fact {
	for a != b && a != nil && b != nil {
		if a.count > b.count {
			a = a.earlier
		} else {
			b = b.earlier
		}
	}
	if a != b {
		return nil
	}
	return a
}

// recent yields the latest facts, from the last.
func (f *fact) recent(yield func(*fact) bool) {
	for n := 0; f != nil && n < maxFacts && yield(f); n++ {
		f = f.earlier
	}
}

func (a *area) distance(address symbol) int64 { return int64(int32(address.plus - a.plus)) }

// holds reports whether an area may take in an access that ends some bytes after an address.
func (t *translator) holds(a *area, address symbol, end int64) bool {
	if a.unknown == 0 {
		return address.unknown == 0 && max(int64(a.plus), int64(address.plus)+end) <= int64(len(t.image))
	}
	return a.unknown == address.unknown && a.distance(address) >= -maxReach && a.distance(address)+end <= maxReach
}

// findArea returns an area that has its anchor and may take in an access, or -1, and whether an engine still knows its bounds.
func (t *translator) findArea(address symbol, end int64) (area int, checked bool) {
	checked = true
	for f := range t.facts.recent {
		if f.kind == probed && t.holds(&t.areas[f.area], address, end) {
			return f.area, checked
		}
		checked = checked && f.kind != met
	}
	if t.holds(&t.areas[frameArea], address, end) {
		return frameArea, checked
	}
	return -1, false
}

func (t *translator) access(in instr) {
	kind := accesses[in.op-opI32Load]
	value, offset, width := t.scratch.value(kind.typ), int64(min(in.index, outOfBounds)), int64(1)<<kind.align
	if isStore(in.op) {
		t.pop()
		t.emit(opLocalSet, value)
	}
	address := t.pop()
	i, checked := t.findArea(address.symbol, offset+width)
	if i < 0 {
		i, t.areas = len(t.areas), append(t.areas, area{symbol: address.symbol, anchor: t.local(i32)})
		t.emit(opAnchor, uint32(i))
	} else {
		t.discard(address)
	}
	if !checked {
		t.emit(opProbe, uint32(i))
		t.learn(fact{kind: probed, area: i})
	}
	a := &t.areas[i]
	at := a.distance(address.symbol) + offset
	a.low, a.high = min(a.low, at-offset), max(a.high, at+width)
	if t.emit(opLocalGet, a.anchor); isLoad(in.op) {
		t.put(instr{op: in.op, index: uint32(i), value: at})
		t.push(kind.typ, t.fresh())
		return
	}
	t.put(instr{op: opLocalGet, index: value}, instr{op: in.op, index: uint32(i), value: at})
	t.stored(i, at, at+width)
}

// stored sees to it that some bytes of an area are marked.
func (t *translator) stored(i int, from, to int64) {
	if a := &t.areas[i]; i == frameArea {
		if a.lowStore == a.highStore {
			a.lowStore, a.highStore = from, to
		}
		a.lowStore, a.highStore = min(a.lowStore, from), max(a.highStore, to)
		return
	}
	for f := range t.facts.recent {
		if f.kind == marked && f.area == i && from >= f.at-ReachBelow && to <= f.at+ReachAbove {
			return
		}
	}
	t.put(instr{op: opMark, index: uint32(i), value: from})
	t.learn(fact{kind: marked, area: i, at: from})
}

// tidy returns the code without what has no effect. Go's copy of the stack pointer is one local that nothing reads any more.
func (t *translator) tidy() []instr {
	read := make([]bool, len(t.locals))
	for _, in := range t.out {
		if in.op == opLocalGet {
			read[in.index] = true
		}
	}
	code := t.out[:0]
	for _, in := range t.out {
		switch {
		case in.op == opNop:
		case in.op != opLocalSet || read[in.index]:
			code = append(code, in)
		case onlyPushes(code[len(code)-1].op):
			code = code[:len(code)-1]
		default:
			code = append(code, instr{op: opDrop})
		}
	}
	return code
}

func onlyPushes(op byte) bool {
	return op == opFrame || op == opLocalGet || op >= opI32Const && op <= opF64Const
}

func (t *translator) encode() *buf {
	b, code := new(buf), t.tidy()
	declare(b, t.locals[t.scratch:])
	for i := range code {
		in := &code[i]
		switch detour := detourFor(code[i:]); {
		case detour != nil:
			detour(b, t.scratch, in)
		case in.op == opCall:
			b.idx(in.op, in.index)
		case in.op == opCallIndirect:
			b.idx(in.op, in.index).op(0)
		case in.op >= opEnter, isLoad(in.op), isStore(in.op):
			t.encodeInArea(b, in, &t.areas[in.index])
		default:
			encode(b, in)
		}
	}
	return b
}

func (t *translator) encodeInArea(b *buf, in *instr, a *area) {
	switch in.op {
	case opEnter:
		b.get(a.anchor).plus(a.low).idx(opLocalSet, a.anchor)
		t.probe(b, a)
		b.get(t.depth).plus(-min(t.stack, StackLimit+1)).idx(opLocalTee, t.depth).i32(0).op(opI32GeS)
	case opClaim:
		a.address(b, a.lowStore).idx(opLocalTee, t.scratch.value(i32)).idx(opGlobalGet, t.deepest)
		b.get(t.scratch.value(i32)).idx(opGlobalGet, t.deepest).op(opI32LtU, opSelect).idx(opGlobalSet, t.deepest)
		a.address(b, a.highStore).i32(uint32(t.start[stackPointer])).op(opI32LeU)
	case opFrame:
		a.address(b, in.value)
	case opAnchor:
		if a.unknown == 0 {
			b.op(opDrop).i32(a.plus + uint32(a.low))
		} else {
			b.plus(a.low)
		}
		b.idx(opLocalSet, a.anchor)
	case opProbe:
		t.probe(b, a)
	case opMark:
		t.markWithZone(a.address(b, in.value), t.scratch.value(i32))
	default:
		b.access(in.op, t.base+uint32(in.value-a.low))
	}
}

func (b *buf) plus(n int64) *buf {
	if n != 0 {
		b.i32(uint32(n)).op(opI32Add)
	}
	return b
}

func (a *area) address(b *buf, at int64) *buf { return b.get(a.anchor).plus(at - a.low) }

func (t *translator) probe(b *buf, a *area) {
	if a.high > a.low {
		b.get(a.anchor).access(opI32Load8U, t.base+uint32(a.high-1-a.low)).op(opDrop)
	}
}
