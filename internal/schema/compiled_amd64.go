package schema

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	x "example.com/rulebook/internal/x86"
)

// This file turns a shape into machine code that packs and unpacks it, with the same bytes and fuel as the Go code.
// On any trouble it gives up, and the Go code starts again. It is a prototype, and needs LZCNT.

type compiled struct{ pack, unpack *byte }

const mostDepth, mostCompiledFields, compiledRuns, compiledBytes = 8, 400, 64, 16 << 10

// machineState is what the code takes and leaves. The first words are registers while it runs.
type machineState struct {
	memory      unsafe.Pointer // R15
	fuel        int64          // R14
	at          uint64         // BX
	si, di      uint64         // front and back; or the latest text's start, and the output
	r8, r9      uint64         // the arena's next and end; or R9 is the output's end
	r12, r13    uint64         // the latest text's end, and the next run; or R13 is lowBytes
	size, runs  uint64         // of the memory, and the end of the room for runs
	lists, text uint64
	saved       [mostDepth][2]uint64
}

var stateRegs = [...]x.Reg{x.R15, x.R14, x.BX, x.SI, x.DI, x.R8, x.R9, x.R12, x.R13}

const stateSize, stateRuns, stateLists, stateText, stateSaved = 72, 80, 88, 96, 104

//go:noescape
func runCompiled(code *byte, s *machineState) (ok bool)

type generator struct {
	x.Asm
	fail x.Label
	cold []func()
}

func (s *shape) measure() (depth, fields int) {
	fields = s.fixed + len(s.strings) + len(s.others)
	for _, o := range s.others {
		if o.elem != nil {
			d, f := o.elem.measure()
			depth, fields = max(depth, d), fields+f
		}
	}
	return depth + 2, fields
}

// Compile makes Pack and Unpack faster for a record's type. Nothing else may be using the type.
func (t *Type) Compile() {
	if t == nil {
		return
	}
	if depth, fields := t.shape.measure(); depth > mostDepth || fields > mostCompiledFields {
		return
	}
	g := new(generator)
	g.fail = g.Here()
	g.Const(x.AX, 0)
	g.Ret()
	whole := func(body func(*shape, int, bool)) int {
		g.Align()
		start := len(g.Code)
		for i, r := range stateRegs {
			g.Load(true, r, x.M(x.BP, 8*i))
		}
		body(t.shape, 0, false)
		for i, r := range stateRegs[1:] {
			g.Store(x.M(x.BP, 8*i+8), r)
		}
		g.Const(x.AX, 1)
		g.Ret()
		return start
	}
	pack, unpack := whole(g.pack), whole(g.unpack)
	for _, emit := range g.cold {
		emit()
	}
	if code, err := g.Finish(); err == nil {
		t.shape.code = &compiled{&code[pack], &code[unpack]}
		runtime.AddCleanup(t.shape.code, func(code []byte) { _ = unix.Munmap(code) }, code)
	}
}

func guest(r x.Reg, offset int) x.Op { return x.MX(x.R15, r, 0, offset) }

// rarely emits some code out of line, for when a condition holds.
func (g *generator) rarely(condition int, body func()) {
	there := g.Label()
	g.Jump(condition, there)
	back := g.Here()
	g.cold = append(g.cold, func() {
		g.Bind(there)
		body()
		g.Jump(x.Always, back)
	})
}

func (g *generator) failIfAbove(r x.Reg, limit x.Op) {
	g.Alu(true, x.Cmp, r, limit)
	g.Jump(x.A, g.fail)
}

// keeping restores BX and R11 after body.
func (g *generator) keeping(depth int, body func()) {
	g.Store(x.M(x.BP, stateSaved+16*depth), x.BX)
	g.Store(x.M(x.BP, stateSaved+16*depth+8), x.R11)
	body()
	g.Load(true, x.BX, x.M(x.BP, stateSaved+16*depth))
	g.Load(true, x.R11, x.M(x.BP, stateSaved+16*depth+8))
}

// each runs body on the value at BX, or on each of R11 of them.
func (g *generator) each(s *shape, depth int, many bool, body func()) {
	if !many {
		body()
		return
	}
	g.keeping(depth, func() {
		again := g.Here()
		body()
		g.AluI(true, x.Add, x.R(x.BX), s.size)
		g.AluI(true, x.Sub, x.R(x.R11), 1)
		g.Jump(x.NE, again)
	})
}

func (g *generator) times(to, from x.Reg, by int) {
	g.I(true, 0x69, to, x.R(from))
	g.Int32(int32(by))
}

func (g *generator) pay(r x.Reg) {
	g.Alu(true, x.Sub, x.R14, x.R(r))
	g.Jump(x.S, g.fail)
}

func (g *generator) align(r x.Reg, size int) {
	if size%8 != 0 {
		g.AluI(true, x.Add, x.R(r), 7)
		g.AluI(true, x.And, x.R(r), -8)
	}
}

func (g *generator) unpack(s *shape, depth int, many bool) {
	const front, back, next, end, fixed = x.SI, x.DI, x.R8, x.R9, x.R10
	unzigzag := func(r x.Reg) {
		g.Shift(true, x.Shr, r, 1)
		g.Alu(true, 3, x.DX, x.R(x.DX)) // sbb
		g.Alu(true, x.Xor, r, x.R(x.DX))
	}
	varint := func() { // into CX
		g.I(false, 0x0fb6, x.CX, guest(front, 0))
		g.AluI(true, x.Add, x.R(front), 1)
		g.AluI(false, x.Cmp, x.R(x.CX), 0x7f)
		g.rarely(x.A, func() {
			done := g.Label()
			g.AluI(false, x.And, x.R(x.CX), 0x7f)
			for shift := byte(7); shift < 32; shift += 7 {
				g.I(false, 0x0fb6, x.AX, guest(front, 0))
				g.AluI(true, x.Add, x.R(front), 1)
				g.Load(false, x.DX, x.R(x.AX))
				g.AluI(false, x.And, x.R(x.DX), 0x7f)
				g.Shift(true, x.Shl, x.DX, shift)
				g.Alu(true, x.Or, x.CX, x.R(x.DX))
				g.AluI(false, x.Cmp, x.R(x.AX), 0x7f)
				g.Jump(x.BE, done)
			}
			g.Jump(x.Always, g.fail)
			g.Bind(done)
		})
	}
	if g.Load(true, fixed, x.R(front)); many {
		g.times(x.AX, x.R11, s.fixed)
		g.Alu(true, x.Add, front, x.R(x.AX))
	} else {
		g.AluI(true, x.Add, x.R(front), s.fixed)
	}
	g.failIfAbove(front, x.R(back))
	g.each(s, depth, many, func() {
		number := func(length x.Reg, offset uint32) {
			g.Load(true, x.AX, guest(front, 0))
			g.Alu(true, x.And, x.AX, x.MX(x.R13, length, 3, 0))
			g.Alu(true, x.Add, front, x.R(length))
			unzigzag(x.AX)
			g.Store(guest(x.BX, int(offset)), x.AX)
		}
		for i, p := range s.pairs {
			g.I(false, 0x0fb6, x.CX, guest(fixed, i))
			g.Load(false, x.DX, x.R(x.CX))
			g.AluI(false, x.And, x.R(x.DX), 15)
			g.Shift(false, x.Shr, x.CX, 4)
			if number(x.DX, p.first); p.mask != 0 {
				number(x.CX, p.second)
			} else {
				g.Alu(true, x.Add, front, x.R(x.CX))
			}
			g.failIfAbove(front, x.R(back))
		}
		for i, f := range s.small {
			if g.I(false, 0x0fb6, x.AX, guest(fixed, len(s.pairs)+i)); f.mask != 0xff {
				g.AluI(false, x.And, x.R(x.AX), int(f.mask))
			}
			g.I(false, 0x88, x.AX, guest(x.BX, int(f.offset)))
		}
		g.AluI(true, x.Add, x.R(fixed), s.fixed)
	})
	if s.plain {
		return
	}
	g.each(s, depth, many, func() {
		for _, offset := range s.strings {
			varint()
			g.Alu(true, x.Sub, back, x.R(x.CX))
			g.Alu(true, x.Cmp, back, x.R(front))
			g.Jump(x.L, g.fail)
			g.Store(guest(x.BX, int(offset)), back)
			g.Store(guest(x.BX, int(offset)+8), x.CX)
		}
		for _, o := range s.others {
			if o.kind == Array {
				g.array(o, depth, g.unpack)
				continue
			}
			if varint(); o.kind.scalar() {
				if g.failIfAbove(front, x.R(back)); o.sign != 0 {
					unzigzag(x.CX)
				}
				g.I(false, map[uint8]uint32{2: 0x660089, 4: 0x89}[o.width], x.CX, guest(x.BX, o.offset))
				continue
			}
			g.Lea(true, x.AX, x.MX(front, x.CX, 0, 0))
			g.failIfAbove(x.AX, x.R(back))
			g.Lea(true, x.DX, x.M(x.CX, o.spare))
			g.times(x.AX, x.DX, o.elemSize)
			g.align(x.AX, o.elemSize)
			g.Load(true, x.R12, x.R(next))
			g.Alu(true, x.Add, next, x.R(x.AX))
			g.failIfAbove(next, x.R(end))
			g.Shift(true, x.Shr, x.AX, 4) // arenaBytesPerFuel
			g.pay(x.AX)
			for i, r := range []x.Reg{x.R12, x.CX, x.DX} {
				g.Store(guest(x.BX, o.offset+8*i), r)
			}
			empty := g.Label()
			g.Test(true, x.CX)
			g.Jump(x.E, empty)
			if o.kind == Bytes {
				g.Alu(true, x.Sub, back, x.R(x.CX))
				g.copyBytes(back, empty)
			} else {
				g.times(x.AX, x.CX, int(o.elem.values*fuelPerValue))
				g.pay(x.AX)
				g.keeping(depth+1, func() {
					g.Load(true, x.BX, x.R(x.R12))
					g.Load(true, x.R11, x.R(x.CX))
					g.unpack(o.elem, depth+2, true)
				})
			}
			g.Bind(empty)
		}
	})
}

// copyBytes copies CX bytes to R12.
func (g *generator) copyBytes(from x.Reg, done x.Label) {
	g.Lea(true, x.DX, guest(from, 0))
	g.Alu(true, x.Add, x.R12, x.R(x.R15))
	single, again := g.Label(), g.Here()
	g.AluI(true, x.Cmp, x.R(x.CX), 8)
	g.Jump(x.B, single)
	g.Load(true, x.AX, x.MX(x.DX, x.CX, 0, -8))
	g.Store(x.MX(x.R12, x.CX, 0, -8), x.AX)
	g.AluI(true, x.Sub, x.R(x.CX), 8)
	g.Jump(x.NE, again)
	g.Jump(x.Always, done)
	g.Bind(single)
	g.I(false, 0x0fb6, x.AX, x.MX(x.DX, x.CX, 0, -1))
	g.I(false, 0x88, x.AX, x.MX(x.R12, x.CX, 0, -1))
	g.AluI(true, x.Sub, x.R(x.CX), 1)
	g.Jump(x.NE, single)
}

func (g *generator) array(o other, depth int, values func(*shape, int, bool)) {
	if o.Len > 0 {
		g.keeping(depth+1, func() {
			g.AluI(true, x.Add, x.R(x.BX), o.offset)
			g.Const(x.R11, int64(o.Len))
			values(o.elem, depth+2, true)
		})
	}
}

func (g *generator) pack(s *shape, depth int, many bool) {
	const from, out, sum, end, fixed, to, runs = x.SI, x.DI, x.R8, x.R9, x.R10, x.R12, x.R13
	size := x.M(x.BP, stateSize)
	zigzag := func() {
		g.Bytes(0x48, 0x99) // cqo
		g.Alu(true, x.Add, x.AX, x.R(x.AX))
		g.Alu(true, x.Xor, x.AX, x.R(x.DX))
	}
	varint := func() { // from AX
		g.AluI(true, x.Cmp, x.R(x.AX), 0x7f)
		g.rarely(x.A, func() {
			again := g.Here()
			g.I(false, 0x88, x.AX, x.M(out, 0))
			g.I(false, 0x80, x.Or, x.M(out, 0))
			g.Bytes(0x80)
			g.AluI(true, x.Add, x.R(out), 1)
			g.Shift(true, x.Shr, x.AX, 7)
			g.AluI(true, x.Cmp, x.R(x.AX), 0x7f)
			g.Jump(x.A, again)
		})
		g.I(false, 0x88, x.AX, x.M(out, 0))
		g.AluI(true, x.Add, x.R(out), 1)
	}
	text := func(offsets ...uint32) {
		g.Const(sum, 0)
		for _, offset := range offsets {
			empty := g.Label()
			g.Load(true, x.AX, guest(x.BX, int(offset)+8))
			g.Test(true, x.AX)
			g.Jump(x.E, empty)
			g.Load(true, x.CX, guest(x.BX, int(offset)))
			g.Load(true, x.DX, x.R(x.CX))
			g.Alu(true, x.Add, x.DX, x.R(x.AX))
			g.Jump(x.B, g.fail)
			g.failIfAbove(x.DX, size)
			g.Alu(true, x.Cmp, x.DX, x.R(from))
			g.rarely(x.NE, func() {
				g.AluI(true, x.Add, x.R(runs), 16)
				g.failIfAbove(runs, x.M(x.BP, stateRuns))
				g.Store(x.M(runs, -16), from)
				g.Store(x.M(runs, -8), to)
				g.Load(true, to, x.R(x.DX))
			})
			g.Load(true, from, x.R(x.CX))
			g.Alu(true, x.Add, sum, x.R(x.AX))
			g.Bind(empty)
			varint()
		}
		g.Shift(true, x.Shr, sum, 2) // bytesPerFuel
		g.I(true, 0x01, sum, x.M(x.BP, stateText))
		g.pay(sum)
	}
	if g.Load(true, fixed, x.R(out)); !many {
		g.Const(x.R11, 1)
	}
	g.times(x.AX, x.R11, s.fixed+16*len(s.pairs))
	g.Alu(true, x.Add, x.AX, x.R(out))
	g.failIfAbove(x.AX, x.R(end))
	g.times(x.AX, x.R11, s.fixed)
	g.Alu(true, x.Add, out, x.R(x.AX))
	g.each(s, depth, many, func() {
		number := func(length x.Reg, offset uint32) { // leaves 8 less its length
			g.Load(true, x.AX, guest(x.BX, int(offset)))
			zigzag()
			g.Store(x.M(out, 0), x.AX)
			g.I(true, 0xf30fbd, length, x.R(x.AX))
			g.Shift(false, x.Shr, length, 3)
			g.Alu(true, x.Sub, out, x.R(length))
			g.AluI(true, x.Add, x.R(out), 8)
		}
		for i, p := range s.pairs {
			number(x.CX, p.first)
			if g.Const(x.AX, 0x08); p.mask != 0 {
				number(x.DX, p.second)
				g.Shift(false, x.Shl, x.DX, 4)
				g.Const(x.AX, 0x88)
				g.Alu(false, x.Sub, x.AX, x.R(x.DX))
			}
			g.Alu(false, x.Sub, x.AX, x.R(x.CX))
			g.I(false, 0x88, x.AX, x.M(fixed, i))
		}
		for i, f := range s.small {
			if g.I(false, 0x0fb6, x.AX, guest(x.BX, int(f.offset))); f.mask != 0xff {
				g.AluI(false, x.And, x.R(x.AX), int(f.mask))
			}
			g.I(false, 0x88, x.AX, x.M(fixed, len(s.pairs)+i))
		}
		g.AluI(true, x.Add, x.R(fixed), s.fixed)
	})
	if s.plain {
		return
	}
	g.each(s, depth, many, func() {
		if g.failIfAbove(out, x.R(end)); len(s.strings) > 0 {
			text(s.strings...)
		}
		for _, o := range s.others {
			count := guest(x.BX, o.offset+8)
			addList := func() {
				g.times(x.AX, x.CX, o.elemSize)
				g.align(x.AX, o.elemSize)
				g.I(true, 0x01, x.AX, x.M(x.BP, stateLists))
			}
			switch o.kind {
			case Array:
				g.array(o, depth, g.pack)
			case Bytes:
				g.Load(true, x.CX, count)
				addList()
				text(uint32(o.offset))
			case Slice:
				empty := g.Label()
				g.Load(true, x.CX, count)
				g.Load(true, x.AX, x.R(x.CX))
				varint()
				g.Test(true, x.CX)
				g.Jump(x.E, empty)
				g.failIfAbove(x.CX, size)
				addList()
				g.keeping(depth+1, func() {
					g.Load(true, x.BX, guest(x.BX, o.offset))
					g.failIfAbove(x.BX, size)
					g.times(x.AX, x.CX, o.elemSize)
					g.Alu(true, x.Add, x.AX, x.R(x.BX))
					g.failIfAbove(x.AX, size)
					g.times(x.AX, x.CX, int(o.elem.values*fuelPerValue))
					g.pay(x.AX)
					g.Load(true, x.R11, x.R(x.CX))
					g.pack(o.elem, depth+2, true)
				})
				g.Bind(empty)
			default:
				if o.sign != 0 {
					g.I(true, map[uint8]uint32{2: 0x0fbf, 4: 0x63}[o.width], x.AX, guest(x.BX, o.offset))
					zigzag()
				} else {
					g.I(false, map[uint8]uint32{2: 0x0fb7, 4: 0x8b}[o.width], x.AX, guest(x.BX, o.offset))
				}
				varint()
			}
		}
	})
}

func address[T any](s []T) uint64 { return uint64(uintptr(unsafe.Pointer(unsafe.SliceData(s)))) }

// compiled is values, for a whole record. If it reports false, it has written only what values will.
func (u *unpacker) compiled(s *shape, at uint32) bool {
	if s.code == nil || u.spares == 0 {
		return false
	}
	m := &u.state
	m.memory, m.fuel, m.at = unsafe.Pointer(unsafe.SliceData(u.Memory)), u.Fuel, uint64(at)
	m.si, m.di, m.r8, m.r9, m.r13 = uint64(u.front), uint64(u.back), uint64(u.Next), uint64(u.End), address(lowBytes[:])
	if !runCompiled(s.code.unpack, m) {
		return false
	}
	runtime.KeepAlive(s)
	u.Fuel, u.front, u.back, u.Next = m.fuel, int(m.si), int(m.di), uint32(m.r8)
	return true
}

// compiled is valuesAt, for a whole record. If it reports false, it has changed nothing.
func (p *packer) compiled(s *shape, at uint64) bool {
	const slack = 10*mostCompiledFields + reach // the most that is written between two checks
	fuel := p.Fuel - s.values*fuelPerValue
	if _, err := p.span(at, 1, uint32(s.size)); s.code == nil || err != nil || fuel < 0 {
		return false
	}
	if cap(p.front)-len(p.front) < compiledBytes || cap(p.runs) < compiledRuns {
		p.front, p.runs = append(make([]byte, 0, len(p.front)+compiledBytes), p.front...), make([]run, 0, compiledRuns)
	}
	m, start := &p.state, address(p.front)
	m.memory, m.fuel, m.at, m.size = unsafe.Pointer(unsafe.SliceData(p.Memory)), fuel, at, uint64(len(p.Memory))
	m.di, m.r9 = start+uint64(len(p.front)), start+uint64(cap(p.front)-slack)
	m.si, m.r12, m.r13, m.runs, m.lists, m.text = 0, 0, address(p.runs), address(p.runs)+16*compiledRuns, 0, 0
	if !runCompiled(s.code.pack, m) {
		return false
	}
	runtime.KeepAlive(s)
	p.Fuel, p.front, p.last, p.lists, p.textFuel = m.fuel, p.front[:m.di-start], run{m.si, m.r12}, m.lists, int64(m.text)
	p.runs = p.runs[:(m.r13-address(p.runs))/16]
	return true
}
