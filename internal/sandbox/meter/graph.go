package meter

import "slices"

// A graph is the part of a function that the lean module has: the paths from its first instruction to an ordinary return.
type graph struct {
	Signature
	goCall bool // it is called as Go's functions are, with the counter as its one parameter
	locals []byte
	frame  int64 // the stack that it takes
	entry  *block
	size   int  // instructions
	called bool // whether another graph counts on it

	findsItabs bool // see itabMisuse
}

// A block is code without branches. One with no edges returns. One with two leaves a condition, and takes the first if that is not zero.
type block struct {
	code   []instr
	costs  []int64 // the fuel to take before each instruction, and after the last
	edges  []edge
	likely int // the edge to the code that Go put next
	quits  bool

	sources   []*block
	is        [2]bool
	order     int      // in reverse postorder, from 1
	dominator *block   // the last block that every path to this one passes
	joins     []*block // those that it dominates in that way, and where paths meet, in order
	arrivals  int      // edges that come to it from earlier blocks
	loops     bool     // an edge comes back to it
}

// An edge leads to a block, or quits if that is nil.
type edge struct {
	to   *block
	fuel int64 // what the whole module charges on the way
}

// A grapher cuts a function into blocks. It follows each of Go's jumps to where the counter would lead, so no graph needs the counter.
type grapher struct {
	*graph
	code   []instr
	tables [][]uint32
	costs  []int64
	all    []*block
	starts map[int]*block
	todo   []int
	steps  int64 // that are left for following jumps, which may go round for ever

	usable func(function uint32) bool
}

const unknownCounter = -1

// build finds the graph's blocks, and reports whether any path is left.
func (g *grapher) build() bool {
	g.findTargets()
	g.starts = map[int]*block{}
	g.entry = &block{}
	g.all = []*block{g.entry}
	g.fill(g.entry, 0)
	for i := 0; i < len(g.todo); i++ {
		g.fill(g.starts[g.todo[i]], g.todo[i])
	}
	if prune(g.all); !g.entry.is[kept] {
		return false
	}
	g.arrange()
	return true
}

// findTargets puts in place of each label the position that it leads to. An if or an else gets that of the code after its arm.
func (g *grapher) findTargets() {
	var open []int
	for i, in := range g.code[:len(g.code)-1] {
		if opens(in.op) {
			open = append(open, i)
		} else if in.op == opEnd {
			g.code[open[len(open)-1]].value, open = int64(i+1), open[:len(open)-1]
		}
	}
	target := func(label uint32) uint32 {
		if int(label) == len(open) {
			return uint32(len(g.code))
		}
		start := open[len(open)-1-int(label)]
		if g.code[start].op == opLoop {
			return uint32(start + 1)
		}
		return uint32(g.code[start].value)
	}
	for i, in := range g.code[:len(g.code)-1] {
		switch in.op {
		case opBlock, opLoop:
			open = append(open, i)
		case opIf:
			open, g.code[i].index = append(open, i), uint32(in.value)
		case opElse:
			g.code[open[len(open)-1]].index, g.code[i].index = uint32(i+1), target(0)
		case opEnd:
			open = open[:len(open)-1]
		case opBr, opBrIf:
			g.code[i].index = target(in.index)
		case opBrTable:
			for j, label := range g.tables[in.index] {
				g.tables[in.index][j] = target(label)
			}
		}
	}
}

// fill gives a block the code from a position up to the next instruction of control.
func (g *grapher) fill(b *block, start int) {
	aim, aimed := int64(unknownCounter), b == g.entry
	if aimed {
		aim = 0
	}
	at := start
	for ; at < len(g.code) && g.code[at].op >= opCall; at++ {
		switch in := g.code[at]; {
		case in.op == opCall && !g.usable(in.index), g.goCall && isCounter(in, opLocalGet) && !aimed:
			b.quits = true
			return
		case isCounter(in, opLocalSet), isCounter(in, opLocalTee):
			if aim, aimed = unknownCounter, true; g.code[at-1].op == opI32Const {
				aim = int64(uint32(g.code[at-1].value))
			}
		}
	}
	b.code, b.costs = g.code[start:at], g.costs[start:at+1]
	if at < len(g.code)-1 && g.code[at].op != opReturn {
		g.leave(b, at, aim)
	} else if g.goCall { // It returns 0 unless it unwinds, or else ends in a call and passes on what that returned.
		b.quits = (g.code[at-1].op != opI32Const || g.code[at-1].value != 0) && !slices.ContainsFunc(b.code, isCall)
	}
}

func isCall(in instr) bool { return in.op == opCall || in.op == opCallIndirect }

// leave gives a block its edges.
func (g *grapher) leave(b *block, at int, aim int64) {
	switch op := g.code[at].op; op {
	case opUnreachable, opBrTable:
		b.quits = true
	case opIf:
		b.edges = []edge{g.follow(at+1, aim), g.follow(int(g.code[at].index), aim)}
	case opBrIf:
		b.edges, b.likely = []edge{g.follow(int(g.code[at].index), aim), g.follow(at+1, aim)}, 1
	default:
		b.edges = []edge{g.follow(at, aim)}
		b.edges[0].fuel -= g.costs[at] // which the block takes
	}
	for _, e := range b.edges {
		if e.to != nil {
			e.to.sources = append(e.to.sources, b)
		}
	}
}

// follow runs the code at a position for as long as it only jumps, with aim in the counter.
func (g *grapher) follow(at int, aim int64) (e edge) {
	var round [2]int64 // where the last branch back led, and with what aim
	for ; g.steps > 0; g.steps-- {
		n, next := g.step(at, &aim)
		if n == 0 {
			if g.starts[at] == nil {
				g.starts[at], g.todo = &block{}, append(g.todo, at)
				g.all = append(g.all, g.starts[at])
			}
			e.to = g.starts[at]
			break
		}
		for _, cost := range g.costs[at : at+n] {
			e.fuel += cost
		}
		if back := [2]int64{int64(next), aim}; next <= at {
			if back == round {
				return g.endlessLoop()
			}
			round = back
		}
		at = next
	}
	return e
}

// endlessLoop stands for one that does nothing but jump. Its price does not matter, since it takes all the fuel.
func (g *grapher) endlessLoop() edge {
	e := edge{to: &block{costs: []int64{1 << 20}}}
	e.to.edges, g.all = []edge{e}, append(g.all, e.to)
	return e
}

// step returns how many instructions make up the jump at a position, if any do, and where it leads.
func (g *grapher) step(at int, aim *int64) (n, next int) {
	if at >= len(g.code)-1 {
		return 0, 0
	}
	switch code := g.code[at:]; {
	case code[0].op == opBlock, code[0].op == opLoop, code[0].op == opEnd:
		return 1, at + 1
	case code[0].op == opBr, code[0].op == opElse:
		return 1, int(g.code[at].index)
	case !g.goCall:
	case code[0].op == opI32Const && isCounter(code[1], opLocalSet):
		*aim = int64(uint32(code[0].value))
		return 2, at + 2
	case !isCounter(code[0], opLocalGet) || *aim == unknownCounter:
	case code[1].op == opBrTable:
		targets := g.tables[code[1].index]
		return 2, int(targets[min(*aim, int64(len(targets)-1))])
	case code[1].op == opI32Const && code[2].op == opI32GeU && (code[3].op == opIf || code[3].op == opBrIf):
		if reached := *aim >= int64(uint32(code[1].value)); reached == (code[3].op == opIf) {
			return 4, at + 4
		}
		return 4, int(code[3].index)
	}
	return 0, 0
}

// prune cuts the edges to blocks from which a call can only go on to quit. That is most of what leads up to a panic.
// An endless loop stays, since the lean module can tell that it runs out of fuel.
func prune(all []*block) {
	for _, b := range all {
		if len(b.edges) == 0 {
			b.flood(ends)
		}
	}
	for _, b := range all {
		if !b.is[ends] || len(b.edges) == 0 && !b.quits {
			b.flood(kept)
		}
	}
	for _, b := range all {
		for i, e := range b.edges {
			if e.to != nil && !e.to.is[kept] {
				b.edges[i].to = nil
			}
		}
	}
}

// What prune finds out about a block.
const ends, kept = 0, 1

// flood notes something about a block, and about all that lead to it.
func (b *block) flood(finding int) {
	if !b.is[finding] {
		b.is[finding] = true
		for _, source := range b.sources {
			source.flood(finding)
		}
	}
}

// arrange orders the blocks, and finds the loops and where paths meet. A second way into a loop quits.
func (g *graph) arrange() {
	blocks := g.entry.postorder(nil)
	slices.Reverse(blocks)
	for i, b := range blocks {
		b.order = i + 1
	}
	for _, b := range blocks {
		g.size += len(b.code)
		if b.arrivals > 1 {
			b.dominator.joins = append(b.dominator.joins, b)
		}
		for i, e := range b.edges {
			switch to := e.to; {
			case to == nil:
			case to.order > b.order:
				to.arrivals, to.dominator = to.arrivals+1, commonDominator(b, to.dominator)
			case commonDominator(b, to) == to:
				to.loops = true
			default:
				b.edges[i].to = nil
			}
		}
	}
}

// postorder appends the blocks that b leads to, the likely ones last, and then b.
func (b *block) postorder(blocks []*block) []*block {
	if b == nil || b.order != 0 {
		return blocks
	}
	b.order = -1
	if len(b.edges) == 2 {
		blocks = b.edges[1-b.likely].to.postorder(blocks)
	}
	if len(b.edges) > 0 {
		blocks = b.edges[b.likely].to.postorder(blocks)
	}
	return append(blocks, b)
}

// commonDominator returns the last block on every path to a and to b, which may be nil.
func commonDominator(a, b *block) *block {
	for b != nil && a != b {
		if a.order > b.order {
			a = a.dominator
		} else {
			b = b.dominator
		}
	}
	return a
}
