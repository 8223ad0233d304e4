package meter

import "slices"

// A planner makes loads and stores cheap. Most of them, in a stretch of code with no branch or
// call, lie at known distances from each other: in one stack frame, or in one struct. Such a group
// is addressed from one anchor, its lowest address, and its highest byte is probed first. An engine
// then checks bounds once for the group. One mark also serves all the stores within its reach.
//
// It follows values as an unknown number plus a constant, modulo 2^32. The anchor is an address
// that the code is about to use, so it is either out of bounds or far from wrapping, and then the
// distances are true. A stretch that would trap may therefore trap a little sooner, and nothing
// else changes.
type planner struct {
	plans    []plan // one for each load and store, in order
	groups   []group
	members  []member // of the present stretch
	operands []symbol
	locals   []symbol // stale if set before the stretch began

	last, began uint32 // numbers of unknowns
}

// A plan says how to emit one load or store.
type plan struct {
	anchor uint32 // which of the anchors holds its address
	offset uint32 // from the anchor
	first  bool   // of its group: the anchor is its own address less lower
	lower  uint32
	probe  uint32 // if not 0, the offset of the group's highest byte
	mark   bool
}

// A symbol is the low 32 bits of a value. Unknown number 0 is zero itself.
type symbol struct {
	unknown, plus uint32
	set           uint32 // of a local: the last unknown when it was set
}

type group struct {
	symbol          // the first address
	low, high int64 // the lowest address and the end of the highest access, from the first address
	begun     bool
	marked    []int64
}

type member struct {
	group    int
	distance int64 // from the group's first address
	offset   int64
	width    int64
	store    bool
}

const (
	maxGroups   = 12 // in a stretch; each has a local for its anchor
	maxDistance = 1 << 24
	maxMarked   = 8 // marks remembered for each group
)

// plan returns the plans for f, which are valid until the next call.
func (p *planner) plan(f *function) []plan {
	p.plans = p.plans[:0]
	p.locals = append(p.locals[:0], make([]symbol, len(f.locals))...)
	p.endStretch()
	for i := range f.code {
		p.step(&f.code[i])
	}
	return p.plans
}

func (p *planner) step(in *instr) {
	switch op := in.op; {
	case op <= opCallIndirect, op == opMemoryGrow:
		p.endStretch()
	case op == opI32Const, op == opI64Const:
		p.push(symbol{plus: uint32(in.value)})
	case op == opLocalGet:
		if p.locals[in.index].set < p.began {
			p.set(in.index, p.fresh())
		}
		p.push(p.locals[in.index])
	case op == opLocalSet:
		p.set(in.index, p.pop())
	case op == opLocalTee:
		p.set(in.index, p.pop())
		p.push(p.locals[in.index])
	case op == opI32Wrap, op == opI64ExtendU: // the low bits stay
	case op == opI32Add, op == opI64Add, op == opI32Sub, op == opI64Sub:
		p.add(op == opI32Sub || op == opI64Sub)
	case isLoad(op):
		p.join(in, p.pop())
		p.push(p.fresh())
	case isStore(op):
		p.pop()
		p.join(in, p.pop())
	default:
		for range in.pops {
			p.pop()
		}
		for range in.pushes {
			p.push(p.fresh())
		}
	}
}

func (p *planner) fresh() symbol {
	p.last++
	return symbol{unknown: p.last}
}

func (p *planner) push(s symbol) { p.operands = append(p.operands, s) }

func (p *planner) pop() symbol {
	last := len(p.operands) - 1
	if last < 0 {
		return p.fresh()
	}
	s := p.operands[last]
	p.operands = p.operands[:last]
	return s
}

func (p *planner) set(local uint32, s symbol) {
	s.set = p.last
	p.locals[local] = s
}

func (p *planner) add(subtract bool) {
	right, left := p.pop(), p.pop()
	switch {
	case right.unknown != 0:
		left = p.fresh()
	case subtract:
		left.plus -= right.plus
	default:
		left.plus += right.plus
	}
	p.push(left)
}

// join adds an access to the group of its address.
func (p *planner) join(in *instr, address symbol) {
	distance := func(g group) int64 { return int64(int32(address.plus - g.plus)) }
	i := slices.IndexFunc(p.groups, func(g group) bool {
		return g.unknown == address.unknown && max(distance(g), -distance(g)) < maxDistance
	})
	if i < 0 {
		if len(p.groups) == maxGroups {
			p.settle()
		}
		i, p.groups = len(p.groups), append(p.groups, group{symbol: address})
	}
	g := &p.groups[i]
	m := member{i, distance(*g), int64(min(in.index, outOfBounds)), 1 << accesses[in.op-opI32Load].align, isStore(in.op)}
	g.low, g.high = min(g.low, m.distance), max(g.high, m.distance+m.offset+m.width)
	p.members = append(p.members, m)
}

func (p *planner) endStretch() {
	p.settle()
	p.operands, p.began = p.operands[:0], p.fresh().unknown
}

// settle plans the accesses so far, now that the extent of each group is known.
func (p *planner) settle() {
	for _, m := range p.members {
		g := &p.groups[m.group]
		at := m.distance + m.offset
		next := plan{anchor: uint32(m.group), offset: uint32(at - g.low), first: !g.begun, lower: uint32(-g.low)}
		if next.first && at+m.width < g.high {
			next.probe = uint32(g.high - 1 - g.low)
		}
		next.mark = m.store && !slices.ContainsFunc(g.marked, func(marked int64) bool {
			return at >= marked-ReachBelow && at+m.width <= marked+ReachAbove
		})
		if next.mark {
			g.marked = append(g.marked[max(0, len(g.marked)+1-maxMarked):], at)
		}
		g.begun = true
		p.plans = append(p.plans, next)
	}
	p.groups, p.members = p.groups[:0], p.members[:0]
}
