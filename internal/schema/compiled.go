package schema

import "encoding/binary"

// Compiled runs WebAssembly that was generated for some records. Whatever is unusual, it leaves to the loops in Go.
type Compiled struct {
	Run     func(function int, stack []uint64) bool
	Scratch []byte
	stack   [8]uint64
}

// ScratchBytes is the memory in which compiled code packs.
const (
	ScratchBytes = 64 << 10
	runsBytes    = 4 << 10
)

func (u *unpacker) compiled(s *shape, at int) bool {
	c := u.Compiled
	if c == nil || s.function == 0 || u.spares == 0 {
		return false
	}
	c.stack = [8]uint64{uint64(at), uint64(u.front), uint64(u.back), uint64(u.Next), uint64(u.End), uint64(min(u.Fuel, 1<<30))}
	if !c.Run(s.function, c.stack[:]) || int32(c.stack[1]) < 0 {
		return false
	}
	u.Next, u.Fuel = uint32(c.stack[0]), u.Fuel-min(u.Fuel, 1<<30)+int64(int32(c.stack[1]))
	return true
}

func (g *Guest) packCompiled(dst []byte, s *shape, at uint64) ([]byte, bool) {
	c := g.Compiled
	if c == nil || s.function == 0 || !g.holds(at, 1, uint32(s.size)) {
		return nil, false
	}
	c.stack[0], c.stack[1] = at, uint64(len(g.Memory))
	if !c.Run(s.function+1, c.stack[:]) || int32(c.stack[0]) < 0 {
		return nil, false
	}
	front, runs, fuel, textFuel, lists := uint32(c.stack[0]), uint32(c.stack[1]), int64(c.stack[2])+s.values*fuelPerValue, int64(c.stack[3]), c.stack[4]
	if fuel+textFuel > g.Fuel {
		return nil, false
	}
	start := len(dst)
	dst = append(dst, c.Scratch[runsBytes:runsBytes+front]...)
	for ; runs > 0; runs -= 16 {
		from, to := get64(c.Scratch, runs-16), get64(c.Scratch, runs-8)
		if from > to || to > uint64(len(g.Memory)) {
			return nil, false
		}
		dst = append(dst, g.Memory[from:to]...)
	}
	size := len(dst) - start
	arena := int64(lists + aligned(uint64(s.size+size+reach)))
	g.Fuel -= fuel + textFuel
	g.Packed = Cost{arena, fuel + int64(size/bytesPerFuel) + arena/arenaBytesPerFuel}
	return dst, true
}

type asm struct {
	b             []byte
	locals        []byte
	depth         int
	base, scratch uint32
}

const (
	i32, i64 = 0x7f, 0x7e

	add, sub, mul, and, or, shl, shrU, eqz, eq, ne, ltS, ltU, gtS, gtU, geU = 0x6a, 0x6b, 0x6c, 0x71, 0x72, 0x74, 0x76, 0x45, 0x46, 0x47, 0x48, 0x49, 0x4a, 0x4b, 0x4f

	add64, sub64, mul64, and64, or64, xor64, shl64, shrS64, shrU64, clz64 = 0x7c, 0x7d, 0x7e, 0x83, 0x84, 0x85, 0x86, 0x87, 0x88, 0x79
	eqz64, ne64, ltU64, gtU64, geU64, wrap, extend                        = 0x50, 0x52, 0x54, 0x56, 0x5a, 0xa7, 0xad

	load64, load8, load8to64, store8, store64, store8of64 = 0x29, 0x2d, 0x31, 0x3a, 0x37, 0x3c
)

func (a *asm) op(ops ...byte) *asm { a.b = append(a.b, ops...); return a }
func (a *asm) u(v int) *asm        { a.b = binary.AppendUvarint(a.b, uint64(v)); return a }
func (a *asm) s(v int64) *asm {
	for ; v < -64 || v > 63; v >>= 7 {
		a.op(byte(v) | 0x80)
	}
	return a.op(byte(v) & 0x7f)
}
func (a *asm) get(l int) *asm               { return a.op(0x20).u(l) }
func (a *asm) set(l int) *asm               { return a.op(0x21).u(l) }
func (a *asm) tee(l int) *asm               { return a.op(0x22).u(l) }
func (a *asm) n(v int) *asm                 { return a.op(0x41).s(int64(int32(v))) }
func (a *asm) n64(v int64) *asm             { return a.op(0x42).s(v) }
func (a *asm) mem(op byte, offset int) *asm { return a.op(op, 0).u(int(a.base) + offset) }
func (a *asm) out(op byte, offset int) *asm {
	return a.op(op, 0).u(int(a.scratch) + runsBytes + offset)
}
func (a *asm) inc(l, by int) *asm     { return a.get(l).n(by).op(add).set(l) }
func (a *asm) local(t byte) int       { a.locals = append(a.locals, t); return len(a.locals) - 1 }
func (a *asm) open(op byte) *asm      { a.depth++; return a.op(op, 0x40) }
func (a *asm) end() *asm              { a.depth--; return a.op(0x0b) }
func (a *asm) giveUpIf() *asm         { return a.op(0x0d).u(a.depth - 1) }
func (a *asm) probe(l, size int) *asm { return a.get(l).mem(load8, size-1).op(0x1a) }
func (a *asm) unzigzag(l int) *asm {
	return a.tee(l).n64(1).op(shrU64).n64(0).get(l).n64(1).op(and64, sub64, xor64)
}
func (a *asm) zigzag(l int) *asm { return a.tee(l).n64(1).op(shl64).get(l).n64(63).op(shrS64, xor64) }

// each emits a body for each of some values. A count of -1 is one.
func (a *asm) each(s *shape, at, count int, body func(value int)) {
	if count < 0 {
		a.probe(at, s.size)
		body(at)
		return
	}
	value, last := a.local(i32), a.local(i32)
	a.get(at).tee(value).get(count).n(s.size).op(mul, add).set(last).open(0x03).probe(value, s.size)
	body(value)
	a.get(value).n(s.size).op(add).tee(value).get(last).op(ne, 0x0d, 0).end()
}

func (a *asm) times(count, n int) *asm {
	if count < 0 {
		return a.n(n)
	}
	return a.get(count).n(n).op(mul)
}

const uAt, uFront, uBack, uNext, uEnd, uFuel, uX, uL, uN, uBad = 0, 1, 2, 3, 4, 5, 6, 7, 8, 9

func (a *asm) readVarint() {
	a.get(uFront).mem(load8to64, 0).tee(uX).n64(0x80).op(ltU64).open(0x04).inc(uFront, 1).op(0x05)
	a.get(uFront).op(0x10, 0).set(uFront).set(uX).end()
}

var stores = map[uint8]byte{2: 0x3d, 4: 0x3e}

func (a *asm) unpack(s *shape, at, count int) {
	fixed := a.local(i32)
	a.get(uFront).tee(fixed).times(count, s.fixed).op(add).tee(uFront).get(uBack).op(gtS).giveUpIf()
	if s.fixed > 0 {
		a.each(s, at, count, func(value int) {
			a.probe(fixed, s.fixed)
			number := func(offset uint32) {
				a.tee(uN).get(uFront).op(add).set(uFront).n(32).get(uN).n(2).op(shl, sub).tee(uN).get(uBad).op(or).set(uBad)
				a.get(value).get(uFront).mem(load64, -8).get(uN).op(extend).tee(uX).op(shrU64).get(uX).op(shrU64).unzigzag(uX).mem(store64, int(offset))
			}
			for i, p := range s.pairs {
				a.get(fixed).mem(load8, i)
				if p.mask != 0 {
					a.tee(uL).n(15).op(and)
					number(p.first)
					a.get(uL).n(4).op(shrU)
				}
				number(p.second)
			}
			for i, f := range s.small {
				if a.get(value).get(fixed).mem(load8, len(s.pairs)+i); f.mask != 0xff {
					a.n(int(f.mask)).op(and)
				}
				a.mem(store8, int(f.offset))
			}
			a.inc(fixed, s.fixed).get(uBack).get(uFront).op(sub).get(uBad).op(or).n(0).op(ltS).giveUpIf()
		})
	}
	if len(s.strings)+len(s.others) == 0 {
		return
	}
	a.each(s, at, count, func(value int) {
		for _, offset := range s.strings {
			a.readVarint()
			a.get(value).get(uBack).get(uX).op(wrap, sub).tee(uBack).op(extend).mem(store64, int(offset))
			a.get(value).get(uX).mem(store64, int(offset)+8)
		}
		for _, o := range s.others {
			if o.kind == Array {
				first, n := a.local(i32), a.local(i32)
				a.get(value).n(int(o.offset)).op(add).set(first).n(o.length).set(n)
				a.unpack(o.elem, first, n)
				continue
			}
			if a.readVarint(); o.width > 0 {
				if a.get(value).get(uX); o.signed {
					a.unzigzag(uX)
				}
				a.mem(stores[o.width], int(o.offset))
				continue
			}
			first, n := a.local(i32), a.local(i32)
			a.get(uX).op(wrap).tee(n).get(uBack).get(uFront).op(sub, gtS).giveUpIf()
			a.get(n).n(o.spare).op(add).tee(uL).n(o.elemSize).op(mul).n(7).op(add).n(-8).op(and).tee(uN)
			a.get(uNext).tee(first).op(add).set(uNext).get(uFuel).get(uN).n(4).op(shrU, sub).tee(uFuel)
			a.get(uEnd).get(uNext).op(sub, or).n(0).op(ltS).giveUpIf()
			a.get(value).get(first).op(extend).mem(store64, int(o.offset))
			a.get(value).get(uX).mem(store64, int(o.offset)+8)
			a.get(value).get(uL).op(extend).mem(store64, int(o.offset)+16)
			if a.get(n).open(0x04); o.kind == Bytes {
				a.get(first).n(int(a.base)).op(add).get(uBack).get(n).op(sub).tee(uBack).n(int(a.base)).op(add).get(n).op(0xfc, 10, 0, 0)
			} else {
				a.get(n).n(shortestRecalled).op(geU).giveUpIf()
				a.get(uFuel).get(n).n(int(o.elem.values*fuelPerValue)).op(mul, sub).tee(uFuel).n(0).op(ltS).giveUpIf()
				a.unpack(o.elem, first, n)
			}
			a.end()
		}
	})
}

const pAt, pLimit, pFront, pRuns, pNeeded, pN, pL, pFuel, pText, pLists, pX, pFrom, pTo, pSum = 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13

func (a *asm) writeVarint() {
	a.tee(pX).n64(0x80).op(ltU64).open(0x04).get(pFront).get(pX).out(store8of64, 0).inc(pFront, 1).op(0x05)
	a.get(pFront).get(pX).op(0x10, 1).set(pFront).end()
}

func (a *asm) endRun() {
	a.get(pRuns).get(pTo).out(store64, 8-runsBytes).get(pRuns).get(pFrom).out(store64, -runsBytes).inc(pRuns, 16)
}

func (a *asm) text(value int, offsets []uint32) {
	a.n64(0).set(pSum)
	for _, offset := range offsets {
		a.get(value).mem(load64, int(offset)+8).writeVarint()
		a.get(value).mem(load64, int(offset)).get(pX).op(add64).get(pFrom).op(ne64).open(0x04).get(pX).n64(0).op(ne64).open(0x04)
		a.endRun()
		a.get(value).mem(load64, int(offset)).get(pX).op(add64).tee(pTo).set(pFrom).get(pRuns).n(runsBytes - 32).op(gtU).giveUpIf().end().end()
		a.get(pFrom).get(pX).op(sub64).set(pFrom).get(pSum).get(pX).op(add64).set(pSum)
	}
	a.get(pText).get(pSum).n64(2).op(shrU64, add64).set(pText)
}

var loads = map[[2]int]byte{{2, 0}: 0x33, {2, 1}: 0x32, {4, 0}: 0x35, {4, 1}: 0x34}

func (a *asm) pack(s *shape, at, count int) {
	fixed := a.local(i32)
	a.get(pNeeded).times(count, s.most).op(add).tee(pNeeded).n(ScratchBytes - runsBytes - reach).op(gtU).giveUpIf()
	a.get(pFront).tee(fixed).times(count, s.fixed).op(add).set(pFront)
	if s.fixed > 0 {
		a.each(s, at, count, func(value int) {
			a.get(fixed).out(load8, s.fixed-1).op(0x1a)
			number := func(offset uint32) {
				a.get(pFront).get(value).mem(load64, int(offset)).zigzag(pX).tee(pX).out(store64, 0)
				a.n(70).get(pX).n64(1).op(shl64).get(pX).op(or64).n64(1).op(or64, clz64, wrap, sub).n(3).op(shrU).tee(pN).get(pFront).op(add).set(pFront)
			}
			for i, p := range s.pairs {
				number(p.first)
				if a.get(fixed).get(pN); p.mask != 0 {
					number(p.second)
					a.get(pN).n(4).op(shl, or)
				}
				a.out(store8, i)
			}
			for i, f := range s.small {
				if a.get(fixed).get(value).mem(load8, int(f.offset)); f.mask != 0xff {
					a.n(int(f.mask)).op(and)
				}
				a.out(store8, len(s.pairs)+i)
			}
			a.inc(fixed, s.fixed)
		})
	}
	if len(s.strings)+len(s.others) == 0 {
		return
	}
	a.each(s, at, count, func(value int) {
		if len(s.strings) > 0 {
			a.text(value, s.strings)
		}
		for _, o := range s.others {
			switch first, n := a.local(i32), a.local(i32); o.kind {
			case Array:
				a.get(value).n(int(o.offset)).op(add).set(first).n(o.length).set(n)
				a.pack(o.elem, first, n)
			case Bytes:
				a.text(value, []uint32{o.offset})
				a.get(pLists).get(pX).n64(7).op(add64).n64(-8).op(and64, add64).set(pLists)
			case Slice:
				a.get(value).mem(load64, int(o.offset)+8).tee(pX).n64(shortestRecalled).op(geU64).giveUpIf()
				a.get(pFront).get(pX).out(store8of64, 0).inc(pFront, 1).get(pX).op(wrap).tee(n).open(0x04)
				a.get(pFuel).get(pX).n64(o.elem.values*fuelPerValue).op(mul64, add64).set(pFuel)
				a.get(pX).n64(int64(o.elemSize)).op(mul64).tee(pX).n64(7).op(add64).n64(-8).op(and64).get(pLists).op(add64).set(pLists)
				a.get(value).mem(load64, int(o.offset)).tee(pSum).get(pLimit).op(extend, gtU64).giveUpIf()
				a.get(pSum).get(pX).op(add64).get(pLimit).op(extend, gtU64).giveUpIf().get(pSum).op(wrap).set(first)
				a.pack(o.elem, first, n)
				a.end()
			default:
				if a.get(value).mem(loads[[2]int{int(o.width), int(boolScalar(o.signed))}], int(o.offset)); o.signed {
					a.zigzag(pX)
				}
				a.writeVarint()
			}
		}
	})
}

// Compile returns a module with a function to unpack and one to pack each of some records, and the names of its functions.
// This is a prototype: it does not bound the sizes of text and of arenas as hostile input needs.
func Compile(types []*Type, base, scratch uint32) (wasm []byte, functions int) {
	var code, kinds, exports asm
	define := func(kind byte, params int, locals []byte, body func(a *asm)) {
		a := &asm{locals: locals, base: base, scratch: scratch}
		body(a)
		var f asm
		f.u(len(a.locals) - params)
		for _, t := range a.locals[params:] {
			f.op(1, t)
		}
		f.op(a.b...).op(0x0b)
		code.u(len(f.b)).op(f.b...)
		kinds.op(kind)
		exports.op(1, byte('0'+functions), 0).u(functions)
		functions++
	}
	define(0, 1, []byte{i32, i64, i64, i64}, func(a *asm) {
		a.open(0x03).get(0).mem(load8to64, 0).tee(3).n64(0x7f).op(and64).get(2).op(shl64).get(1).op(or64).set(1).inc(0, 1)
		a.get(2).n64(7).op(add64).set(2).get(3).n64(0x80).op(geU64, 0x0d, 0).end().get(1).get(0)
	})
	define(1, 2, []byte{i32, i64}, func(a *asm) {
		a.open(0x03).get(0).get(1).n64(0x80).op(or64).out(store8of64, 0).inc(0, 1).get(1).n64(7).op(shrU64).tee(1).n64(0x80).op(geU64, 0x0d, 0).end()
		a.get(0).get(1).out(store8of64, 0).get(0).n(1).op(add)
	})
	for _, t := range types {
		t.shape.function = functions
		define(2, 6, []byte{i32, i32, i32, i32, i32, i32, i64, i32, i32, i32}, func(a *asm) {
			a.open(0x02).unpack(t.shape, uAt, -1)
			a.get(uFront).get(uBack).op(ne).giveUpIf().get(uNext).get(uFuel).op(0x0f).end().n(0).n(-1)
		})
		define(3, 2, []byte{i32, i32, i32, i32, i32, i32, i32, i64, i64, i64, i64, i64, i64, i64}, func(a *asm) {
			a.open(0x02).pack(t.shape, pAt, -1)
			a.endRun()
			a.get(pFront).get(pRuns).get(pFuel).get(pText).get(pLists).op(0x0f).end().n(-1).n(0).n64(0).n64(0).n64(0)
		})
	}
	m := new(asm).op(0, 'a', 's', 'm', 1, 0, 0, 0)
	section := func(id byte, count int, b []byte) {
		s := new(asm).u(count).op(b...)
		m.op(id).u(len(s.b)).op(s.b...)
	}
	section(1, 4, []byte{0x60, 1, i32, 2, i64, i32, 0x60, 2, i32, i64, 1, i32, 0x60, 6, i32, i32, i32, i32, i32, i32, 2, i32, i32, 0x60, 2, i32, i32, 5, i32, i32, i64, i64, i64})
	section(3, functions, kinds.b)
	pages := int(scratch+ScratchBytes) >> 16
	section(5, 1, new(asm).op(1).u(pages).u(pages).b)
	section(7, functions, exports.b)
	section(10, functions, code.b)
	return m.b, functions
}
