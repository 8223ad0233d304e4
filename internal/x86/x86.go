// Package x86 assembles the few amd64 instructions that our compilers need.
package x86

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// Reg is a register, or the extension of an opcode.
type Reg = int8

// The registers.
const (
	AX Reg = iota
	CX
	DX
	BX
	SP
	BP
	SI
	DI
	R8
	R9
	R10
	R11
	R12
	R13
	R14
	R15
)

// Conditions. The low bit negates one.
const (
	O, B, AE, E, NE, BE, A, S, L, GE, LE, G, Always = 0, 2, 3, 4, 5, 6, 7, 8, 12, 13, 14, 15, 16
)

// Operations of Alu and AluI, and then of Shift.
const (
	Add, Or, And, Sub, Xor, Cmp = 0, 1, 4, 5, 6, 7
	Rol, Ror, Shl, Shr, Sar     = 0, 1, 4, 5, 7
)

// Op is a register or a place in memory.
type Op struct {
	mem         bool
	base, index Reg
	scale       byte
	disp        int32
}

// R is a register, M is memory at a register, and MX adds a scaled index.
func R(r Reg) Op                              { return Op{base: r, index: SP} }
func M(base Reg, disp int) Op                 { return Op{true, base, SP, 0, int32(disp)} }
func MX(base, x Reg, scale byte, disp int) Op { return Op{true, base, x, scale, int32(disp)} }

// Label is a place in the code.
type Label int32

// Asm is code in the making.
type Asm struct {
	Code   []byte
	places []int32
	uses   []use
}

type use struct {
	at       int32
	to, from Label // from is -1 for the end of the use
}

// I emits an opcode of up to two bytes with its operands. A third, highest byte is a prefix; 0x40 there asks for a byte register.
func (a *Asm) I(wide bool, opcode uint32, reg Reg, rm Op) {
	rex := byte(reg>>3<<2 | rm.index>>3<<1 | rm.base>>3)
	if wide {
		rex |= 8
	}
	if prefix := byte(opcode >> 16); prefix == 0x40 {
		rex |= 0x40
	} else if prefix != 0 {
		a.Bytes(prefix)
	}
	if rex != 0 {
		a.Bytes(0x40 | rex)
	}
	if byte(opcode>>8) != 0 {
		a.Bytes(byte(opcode >> 8))
	}
	a.Bytes(byte(opcode))
	modrm := byte(reg&7) << 3
	switch {
	case !rm.mem:
		a.Bytes(0xc0 | modrm | byte(rm.base&7))
		return
	case rm.disp != int32(int8(rm.disp)):
		modrm |= 0x80
	case rm.disp != 0 || rm.base&7 == BP:
		modrm |= 0x40
	}
	if rm.index != SP || rm.base&7 == SP {
		a.Bytes(modrm|4, rm.scale<<6|byte(rm.index&7)<<3|byte(rm.base&7))
	} else {
		a.Bytes(modrm | byte(rm.base&7))
	}
	if modrm&0x80 != 0 {
		a.Int32(rm.disp)
	} else if modrm&0x40 != 0 {
		a.Bytes(byte(rm.disp))
	}
}

func (a *Asm) Bytes(b ...byte)                        { a.Code = append(a.Code, b...) }
func (a *Asm) Int32(v int32)                          { a.Code = binary.LittleEndian.AppendUint32(a.Code, uint32(v)) }
func (a *Asm) Load(wide bool, r Reg, from Op)         { a.I(wide, 0x8b, r, from) }
func (a *Asm) Store(to Op, r Reg)                     { a.I(true, 0x89, r, to) }
func (a *Asm) Lea(wide bool, r Reg, of Op)            { a.I(wide, 0x8d, r, of) }
func (a *Asm) Alu(wide bool, op int, r Reg, other Op) { a.I(wide, uint32(op<<3|3), r, other) }
func (a *Asm) Test(wide bool, r Reg)                  { a.I(wide, 0x85, r, R(r)) }
func (a *Asm) Push(r Reg)                             { a.I(false, 0xff, 6, R(r)) }
func (a *Asm) Pop(r Reg)                              { a.I(false, 0x8f, 0, R(r)) }
func (a *Asm) Ret()                                   { a.Bytes(0xc3) }

func (a *Asm) AluI(wide bool, op int, to Op, v int) {
	if v == int(int8(v)) {
		a.I(wide, 0x83, Reg(op), to)
		a.Bytes(byte(v))
	} else {
		a.I(wide, 0x81, Reg(op), to)
		a.Int32(int32(v))
	}
}

func (a *Asm) Shift(wide bool, op int, r Reg, by byte) {
	a.I(wide, 0xc1, Reg(op), R(r))
	a.Bytes(by)
}

// Const leaves the flags alone.
func (a *Asm) Const(r Reg, v int64) {
	switch {
	case v == int64(uint32(v)):
		if r >= R8 {
			a.Bytes(0x41)
		}
		a.Bytes(0xb8 | byte(r&7))
		a.Int32(int32(v))
	case v == int64(int32(v)):
		a.I(true, 0xc7, 0, R(r))
		a.Int32(int32(v))
	default:
		a.Code = binary.LittleEndian.AppendUint64(append(a.Code, 0x48|byte(r>>3), 0xb8|byte(r&7)), uint64(v))
	}
}

func (a *Asm) Label() Label {
	a.places = append(a.places, -1)
	return Label(len(a.places) - 1)
}

func (a *Asm) Bind(l Label)      { a.places[l] = int32(len(a.Code)) }
func (a *Asm) Place(l Label) int { return int(a.places[l]) }

// Here returns a new label for the next instruction.
func (a *Asm) Here() Label {
	l := a.Label()
	a.Bind(l)
	return l
}

// Distance emits that from one label to another.
func (a *Asm) Distance(from, to Label) {
	a.uses = append(a.uses, use{int32(len(a.Code)), to, from})
	a.Int32(0)
}

func (a *Asm) Jump(condition int, l Label) {
	if condition == Always {
		a.Bytes(0xe9)
	} else {
		a.Bytes(0x0f, 0x80|byte(condition))
	}
	a.Distance(-1, l)
}

func (a *Asm) Call(l Label) {
	a.Bytes(0xe8)
	a.Distance(-1, l)
}

func (a *Asm) Address(r Reg, l Label) {
	a.Bytes(0x48|byte(r>>3<<2), 0x8d, byte(r&7)<<3|5)
	a.Distance(-1, l)
}

func (a *Asm) Align() {
	for len(a.Code)%16 != 0 {
		a.Bytes(0xcc)
	}
}

// Finish returns the code in executable memory, to be freed with Munmap.
func (a *Asm) Finish() ([]byte, error) {
	for _, u := range a.uses {
		from := u.at + 4
		if u.from >= 0 {
			from = a.places[u.from]
		}
		if a.places[u.to] < 0 {
			panic("x86: a label was never bound")
		}
		binary.LittleEndian.PutUint32(a.Code[u.at:], uint32(a.places[u.to]-from))
	}
	code, err := unix.Mmap(-1, 0, len(a.Code), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, err
	}
	copy(code, a.Code)
	return code, unix.Mprotect(code, unix.PROT_READ|unix.PROT_EXEC)
}
