package meter

import "slices"

// Go's compiler lays a function out as numbered pieces, so that a goroutine can resume in any:
//
//	loop
//	  block ... block
//	    local.get 0; br_table      ;; local 0 says where to go
//	  end; piece 0; end; piece 1 ...
//	end
//
// Every jump sets local 0 and goes round through the table. That is an indirect branch each time,
// and to an engine's compiler any piece may follow any other, which is slow to compile and leaves
// little in registers. A straightener makes the jumps direct, and gives the code real loops.
//
// Only a way into the middle of a loop still goes by local 0, which the loop's head looks at.
// A function of any other shape is left as it is.
type straightener struct {
	*function
	at     int      // where the table is
	table  []uint32 // the piece for each value of local 0
	pieces []piece
	looped bool // the pieces are inside a loop; without one they have no jumps

	out   []instr
	depth uint32 // of the blocks and loops that are open in out
}

type piece struct {
	code  []instr
	first uint32 // the least value of local 0 that means this piece

	// earliest is the first piece with a jump ahead to this one, or to the inside of the loop that
	// it heads. It is fromEntry if the function can be entered there.
	earliest int
	last     int // the last piece of the loop that this one heads, or none
	outer    int // the head of the innermost loop that began earlier and holds it, or none

	block, loop uint32 // the depths of its labels in out
}

const (
	counter   = 0 // the local
	fromEntry = -1
	none      = 1 << 30
)

func straighten(out []instr, f *function) []instr {
	s := straightener{function: f}
	start, end, ok := s.split()
	if !ok || !s.counterIsPrivate(start) || !s.findJumps() {
		return append(out, f.code...)
	}
	s.nest()
	s.out = append(out, f.code[:start]...)
	s.region(0, len(s.pieces)-1, false)
	return append(s.out, f.code[end:]...)
}

func isVoid(in instr, op byte) bool    { return in.op == op && in.value == voidBlock }
func isCounter(in instr, op byte) bool { return in.op == op && in.index == counter }

// split finds the pieces, and the stretch of code that they and their table take up.
func (s *straightener) split() (start, end int, ok bool) {
	at := slices.IndexFunc(s.code, func(in instr) bool { return in.op == opBrTable })
	if at < 1 || !isCounter(s.code[at-1], opLocalGet) {
		return 0, 0, false
	}
	s.at, s.table = at, s.labels(&s.code[at])
	s.pieces = make([]piece, 0, s.table[len(s.table)-1]+1)
	for value, label := range s.table {
		if int(label) == len(s.pieces) {
			s.pieces = append(s.pieces, piece{first: uint32(value), earliest: fromEntry, last: none, outer: none})
		} else if int(label) != len(s.pieces)-1 {
			return 0, 0, false
		}
	}
	start = at - 1 - len(s.pieces)
	if start < 0 || slices.ContainsFunc(s.code[start:at-1], func(in instr) bool { return !isVoid(in, opBlock) }) {
		return 0, 0, false
	}
	closed := len(s.pieces) - 1 // without a loop, the last piece is whatever follows
	if s.looped = start > 0 && isVoid(s.code[start-1], opLoop); s.looped {
		start, closed = start-1, closed+1
	}
	end = at + 2 // code that cannot be reached is gone, so an end follows the table
	for p := range closed {
		n := length(s.code[end:])
		s.pieces[p].code, end = s.code[end:end+n], end+n+1
	}
	return start, end, true
}

// length counts the instructions before the end of the present block.
func length(code []instr) int {
	for i, depth := 0, 0; ; i++ {
		if opens(code[i].op) {
			depth++
		} else if code[i].op == opEnd {
			if depth--; depth < 0 {
				return i
			}
		}
	}
}

// counterIsPrivate reports whether only the table can see what a jump leaves in local 0. Go also
// uses the local to swap two operands, setting it just before it reads it.
func (s *straightener) counterIsPrivate(start int) bool {
	for i, in := range s.code {
		if isCounter(in, opLocalGet) && i+1 != s.at {
			if i < 2 || s.code[i-1].op != opI32Const || !isCounter(s.code[i-2], opLocalSet) {
				return false
			}
		}
	}
	// A loop further out could bring the local back to the table.
	return !slices.ContainsFunc(s.code[:start], func(in instr) bool { return in.op == opLoop })
}

// enclosing is the number of labels around piece p that straightening takes away.
func (s *straightener) enclosing(p int) uint32 {
	if s.looped {
		return uint32(len(s.pieces) - p)
	}
	return uint32(len(s.pieces) - p - 1)
}

// jump reports whether code, at the given depth in piece p, begins with a jump, and to which piece.
func (s *straightener) jump(code []instr, p int, depth uint32) (to int, ok bool) {
	if !s.looped || len(code) < 3 || code[0].op != opI32Const || !isCounter(code[1], opLocalSet) ||
		code[2].op != opBr || code[2].index != depth+s.enclosing(p)-1 {
		return 0, false
	}
	return int(s.table[min(uint32(code[0].value), uint32(len(s.table)-1))]), true
}

// findJumps notes where the jumps go. It fails if a piece reaches another in any other way.
func (s *straightener) findJumps() bool {
	for p := range s.pieces {
		code, depth := s.pieces[p].code, uint32(0)
		for i := 0; i < len(code); i++ {
			if to, ok := s.jump(code[i:], p, depth); ok {
				if to <= p {
					s.pieces[to].last = p
				} else {
					s.pieces[to].earliest = min(s.pieces[to].earliest, p)
				}
				i += 2
				continue
			}
			switch in := code[i]; {
			case opens(in.op):
				depth++
			case in.op == opEnd:
				depth--
			case in.op == opBrTable && slices.Max(s.labels(&in)) >= depth:
				return false
			case (in.op == opBr || in.op == opBrIf) && in.index >= depth && in.index < depth+s.enclosing(p):
				return false
			}
		}
	}
	return true
}

// nest lengthens loops that overlap until one holds the other.
func (s *straightener) nest() {
	for head := len(s.pieces) - 1; head >= 0; head-- {
		h := &s.pieces[head]
		if h.last == none {
			continue
		}
		for p := head + 1; p <= h.last; p = s.next(p) {
			s.pieces[p].outer = head
			h.earliest = min(h.earliest, s.pieces[p].earliest)
			h.last = max(h.last, s.next(p)-1)
		}
	}
}

// next returns the piece after p, or after the loop that p heads.
func (s *straightener) next(p int) int {
	if last := s.pieces[p].last; last != none {
		return last + 1
	}
	return p + 1
}

func (s *straightener) emit(op byte, index uint32) {
	s.out = append(s.out, instr{op: op, index: index})
}

func (s *straightener) constant(value uint32) {
	s.out = append(s.out, instr{op: opI32Const, value: int64(int32(value))})
}

func (s *straightener) open(op byte) uint32 {
	s.out = append(s.out, instr{op: op, value: voidBlock})
	s.depth++
	return s.depth
}

func (s *straightener) close() {
	s.emit(opEnd, 0)
	s.depth--
}

// region emits the whole function, or the inside of one loop.
func (s *straightener) region(head, last int, inLoop bool) {
	second, outside := s.next(head), 0
	if inLoop {
		second, outside = head+1, head
	}
	var rest []int // the pieces and inner loops after the first
	for p := second; p <= last; p = s.next(p) {
		rest = append(rest, p)
	}
	var doors []int // those of them that are entered from outside the region, the last first
	for _, p := range slices.Backward(rest) {
		if s.pieces[p].earliest != none {
			s.pieces[p].block = s.open(opBlock)
		}
		if s.pieces[p].earliest < outside {
			doors = append(doors, p)
		}
	}
	s.dispatch(doors)
	if inLoop {
		s.piece(head)
	} else {
		s.pieceOrLoop(head)
	}
	for _, p := range rest {
		if s.pieces[p].last != none {
			s.aim(p)
		}
		if s.pieces[p].earliest != none {
			s.close()
		}
		s.pieceOrLoop(p)
	}
}

// dispatch leaves for the door that local 0 names, if it names one.
func (s *straightener) dispatch(doors []int) {
	if len(doors) == 0 {
		return
	}
	reaches := func(p int) {
		s.emit(opLocalGet, counter)
		s.constant(s.pieces[p].first)
		s.out = append(s.out, instr{op: opI32GeU, pops: 2, pushes: 1})
	}
	lowest := doors[len(doors)-1]
	reaches(lowest)
	s.open(opIf)
	for _, p := range doors[:len(doors)-1] {
		reaches(p)
		s.emit(opBrIf, s.depth-s.pieces[p].block)
	}
	s.emit(opBr, s.depth-s.pieces[lowest].block)
	s.close()
}

// aim sets local 0 for the heads of loops to look at.
func (s *straightener) aim(p int) {
	s.constant(s.pieces[p].first)
	s.emit(opLocalSet, counter)
}

func (s *straightener) pieceOrLoop(p int) {
	if s.pieces[p].last == none {
		s.piece(p)
		return
	}
	s.pieces[p].loop = s.open(opLoop)
	s.region(p, s.pieces[p].last, true)
	s.close()
}

func (s *straightener) piece(p int) {
	code, outside := s.pieces[p].code, s.depth
	for i := 0; i < len(code); i++ {
		in, depth := code[i], s.depth-outside
		if to, ok := s.jump(code[i:], p, depth); ok {
			s.branch(opBr, p, to)
			i += 2
			continue
		}
		if to, ok := s.jump(code[i+1:], p, depth+1); ok && isVoid(in, opIf) && code[i+4].op == opEnd {
			s.branch(opBrIf, p, to)
			i += 4
			continue
		}
		switch {
		case opens(in.op):
			s.depth++
		case in.op == opEnd:
			s.depth--
		case (in.op == opBr || in.op == opBrIf) && in.index >= depth:
			in.index += outside - s.enclosing(p)
		}
		s.out = append(s.out, in)
	}
}

// branch goes back to the head of a loop, or ahead as far as the outermost loop in the way.
func (s *straightener) branch(op byte, from, to int) {
	if to <= from {
		s.aim(to)
		s.emit(op, s.depth-s.pieces[to].loop)
		return
	}
	door := to
	for outer := s.pieces[door].outer; outer != none && outer > from; outer = s.pieces[door].outer {
		door = outer
	}
	if s.pieces[door].last != none {
		s.aim(to)
	}
	s.emit(op, s.depth-s.pieces[door].block)
}
