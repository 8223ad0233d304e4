package meter

import (
	"math"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file runs what compile_amd64.go makes. It is a prototype.

// Native is a module as machine code, which counts the same fuel and stack as the rewritten module.
type Native struct {
	code          []byte
	start, resume int
	exports       map[string]int
	globals       []int64
	mutable       []int
}

// The words of an instance's context, counted down from the start of the guest's memory.
const (
	wordSize = 1 + iota
	wordLimit
	wordGlobals
	wordFuel = iota + maxGlobals
	wordExit
	wordTarget
	wordGoSP
	wordGoBP
	wordSP
	wordStack
	wordDenied
	wordArgs     = wordDenied + maxArity // the first, and they go up
	ContextBytes = 8 * wordArgs
)

// Why the code returns to Go.
const (
	exitDone = iota
	exitTrap
	exitOverflow
	exitOp     = 0x100 // and an opcode
	exitImport = 0x200 // and its number
)

const slotBytes, stackMargin = 16, 4096 // of the processor's stack: for each unit of ours, and for helpers

func enter(code *byte, guest unsafe.Pointer)

//go:linkname memmove runtime.memmove
func memmove(_, _ unsafe.Pointer, _ uintptr)

// Close frees the code.
func (n *Native) Close() { _ = unix.Munmap(n.code) }

// Export returns what Call takes.
func (n *Native) Export(name string) int { return n.exports[name] }

// Host is what an instance calls.
type Host interface {
	Import(number int, stack []uint64)
	Resize(guestBytes int)
}

// Running is an instance of a Native.
type Running struct {
	*Native
	host     Host
	guest    unsafe.Pointer
	maxPages uint64
	stack    []byte
}

// Instantiate takes all of an instance's memory, and the guest's present size.
func (m *Module) Instantiate(all []byte, size int, host Host) (r *Running, err error) {
	r = &Running{Native: m.Native, host: host, guest: unsafe.Add(unsafe.Pointer(&all[0]), m.Base), maxPages: uint64(m.MaxPages)}
	if r.stack, err = unix.Mmap(-1, 0, stackMargin+slotBytes*StackLimit, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
		return nil, err
	}
	*r.word(wordLimit) = uint64(uintptr(unsafe.Pointer(&r.stack[stackMargin])))
	for i, v := range r.globals {
		*r.word(wordGlobals + i) = uint64(v)
	}
	r.SetSize(size)
	return r, nil
}

// Close frees the instance's stack.
func (r *Running) Close() {
	_ = unix.Munmap(r.stack)
	r.stack = nil
}

func (r *Running) word(n int) *uint64 { return (*uint64)(unsafe.Add(r.guest, -8*n)) }

// SetSize sets that of the guest's memory.
func (r *Running) SetSize(bytes int) { *r.word(wordSize) = uint64(bytes) }

// Counters returns where those lie.
func (r *Running) Counters() (fuel, stack, denied *uint64) {
	return r.word(wordFuel), r.word(wordStack), r.word(wordDenied)
}

// Global returns where one of Module.Globals lies.
func (r *Running) Global(i int) *uint64 { return r.word(wordGlobals + r.mutable[i]) }

// Call does what a gate does, and reports false for a trap.
func (r *Running) Call(export, params, results int, stack []uint64) bool {
	args := unsafe.Slice(r.word(wordArgs), maxArity)
	for i, v := range stack[:params] {
		args[i] = v
	}
	for i, g := range r.mutable {
		*r.word(wordGlobals + g) = stack[params+1+i]
	}
	*r.word(wordFuel), *r.word(wordStack), *r.word(wordDenied) = stack[params], StackLimit, 0
	*r.word(wordTarget) = uint64(uintptr(unsafe.Pointer(&r.code[export])))
	for at := r.start; ; at = r.resume {
		enter(&r.code[at], r.guest)
		switch exit := *r.word(wordExit); {
		case exit >= exitImport:
			r.host.Import(int(exit-exitImport), args)
		case exit == exitDone:
			for i, v := range args[:results] {
				stack[i] = v
			}
			stack[results] = *r.word(wordFuel)
			return true
		case exit == exitOp+opMemoryGrow:
			if !r.grow(&args[0]) {
				return false
			}
		case exit >= exitOp:
			var ok bool
			if args[0], ok = float(byte(exit), args[0], args[1]); !ok {
				return false
			}
		case exit == exitOverflow:
			*r.word(wordStack) = math.MaxUint64
			return false
		default:
			return false
		}
	}
}

func (r *Running) grow(arg *uint64) bool {
	pages, have := uint64(uint32(*arg)), *r.word(wordSize)/PageSize
	if pages > r.maxPages-have {
		*r.word(wordDenied), *arg = 1, math.MaxUint32
		return true
	}
	if *r.word(wordFuel) -= pages * pagePrice; int64(*r.word(wordFuel)) < 0 {
		*r.word(wordDenied) = 1
		return false
	}
	r.SetSize(int(have+pages) * PageSize)
	r.host.Resize(int(have+pages) * PageSize)
	*arg = have
	return true
}

// float does in Go whatever involves floating point. That is slow, and rules about money have none.
func float(op byte, a, b uint64) (result uint64, ok bool) {
	kind := arithmetics[op]
	x, y, sign := math.Float64frombits(a), math.Float64frombits(b), uint64(1)<<63
	if kind.from == f32 {
		a, b = uint64(uint32(a)), uint64(uint32(b))
		x, y, sign = float64(math.Float32frombits(uint32(a))), float64(math.Float32frombits(uint32(b))), 1<<31
	}
	var z float64
	switch {
	case op <= 0x66:
		if [...]bool{x == y, x != y, x < y, x > y, x <= y, x >= y}[(op-0x5b)%6] {
			result = 1
		}
		return result, true
	case op <= 0xa6:
		switch n := (op - 0x8b) % 14; n {
		case 0:
			return a &^ sign, true
		case 1:
			return a ^ sign, true
		case 13:
			return a&^sign | b&sign, true
		default:
			z = [...]float64{math.Ceil(x), math.Floor(x), math.Trunc(x), math.RoundToEven(x), math.Sqrt(x), x + y, x - y, x * y, x / y, min(x, y), max(x, y)}[n-2]
		}
	case kind.to >= i64:
		signed, bits := op&1 == 0, 32<<(i32-kind.to)
		low, high, least, most := 0.0, math.Ldexp(1, bits), uint64(0), uint64(math.MaxUint64)>>(64-bits)
		mask := most
		if signed {
			low, high, least, most = -high/2, high/2, most/2+1, most/2
		}
		switch x = math.Trunc(x); {
		case x != x:
			return 0, op >= prefixed
		case x < low:
			return least, op >= prefixed
		case x >= high:
			return most, op >= prefixed
		case signed:
			return uint64(int64(x)) & mask, true
		}
		return uint64(x), true
	case op == 0xb6 || op == 0xbb:
		z = x
	case kind.to == f32:
		z = float64([...]float32{float32(int32(a)), float32(uint32(a)), float32(int64(a)), float32(a)}[op-0xb2])
	default:
		z = [...]float64{float64(int32(a)), float64(uint32(a)), float64(int64(a)), float64(a)}[op-0xb7]
	}
	switch {
	case kind.to == f32 && z != z:
		return 0x7fc00000, true
	case kind.to == f32:
		return uint64(math.Float32bits(float32(z))), true
	case z != z:
		return 0x7ff8 << 48, true
	}
	return math.Float64bits(z), true
}
