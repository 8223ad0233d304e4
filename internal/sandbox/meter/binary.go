package meter

import (
	"encoding/binary"
	"unicode/utf8"
)

// A reader consumes the binary format, and refuses what is malformed.
type reader struct {
	b   []byte
	pos int
}

func (r *reader) more() bool { return r.pos < len(r.b) }

func (r *reader) byte() byte {
	if r.pos >= len(r.b) {
		refuse("it ends too soon")
	}
	r.pos++
	return r.b[r.pos-1]
}

func (r *reader) take(n uint32) []byte {
	if uint64(n) > uint64(len(r.b)-r.pos) {
		refuse("it ends too soon")
	}
	r.pos += int(n)
	return r.b[r.pos-int(n) : r.pos]
}

func (r *reader) u32() uint32 {
	v, n := binary.Uvarint(r.b[r.pos:])
	if n <= 0 || n > 5 || v>>32 != 0 {
		refuse("malformed integer")
	}
	r.pos += n
	return uint32(v)
}

// signed reads an integer of the given width.
func (r *reader) signed(bits int) (v int64) {
	for shift := 0; shift < bits; shift += 7 {
		b := r.byte()
		v |= int64(b&0x7f) << shift
		if b >= 0x80 {
			continue
		}
		if used := bits - shift; used < 7 { // the spare bits must repeat the sign
			if spare := int8(b<<1) >> used; spare != 0 && spare != -1 {
				break
			}
		}
		if b&0x40 != 0 {
			v |= -1 << (shift + 7)
		}
		return v
	}
	refuse("malformed integer")
	return 0
}

// constant reads the bits that follow one of the four const instructions.
func (r *reader) constant(op byte) int64 {
	switch op {
	case opI32Const:
		return r.signed(32)
	case opI64Const:
		return r.signed(64)
	case opF32Const:
		return int64(binary.LittleEndian.Uint32(r.take(4)))
	}
	return int64(binary.LittleEndian.Uint64(r.take(8)))
}

// count reads the number of something that has a limit.
func (r *reader) count(what string, limit uint32) uint32 {
	n := r.u32()
	if n > limit {
		refuse("too many %s: %d, and the limit is %d", what, n, limit)
	}
	return n
}

// index reads a reference to one of n things.
func (r *reader) index(what string, n int) uint32 {
	i := r.u32()
	if uint64(i) >= uint64(n) {
		refuse("unknown %s %d", what, i)
	}
	return i
}

func (r *reader) name() string {
	b := r.take(r.u32())
	if !utf8.Valid(b) {
		refuse("a name is not UTF-8")
	}
	return string(b)
}

func (r *reader) valueType() byte {
	t := r.byte()
	if t < f64 || t > i32 {
		refuse("unsupported value type %#x: only numbers are allowed", t)
	}
	return t
}

// A buf builds the binary format.
type buf []byte

func (b *buf) u32(v uint32) *buf          { *b = binary.AppendUvarint(*b, uint64(v)); return b }
func (b *buf) sized(p []byte) *buf        { *b = append(*b.u32(uint32(len(p))), p...); return b }
func (b *buf) idx(op byte, i uint32) *buf { return b.op(op).u32(i) }
func (b *buf) get(local uint32) *buf      { return b.idx(opLocalGet, local) }
func (b *buf) i32(v uint32) *buf          { return b.op(opI32Const).signed(int64(int32(v))) }
func (b *buf) i64(v int64) *buf           { return b.op(opI64Const).signed(v) }
func (b *buf) trapIf() *buf               { return b.op(opIf, void, opUnreachable, opEnd) }

func (b *buf) op(ops ...byte) *buf {
	for _, op := range ops { // for a byte or two, this is quicker than a call to memmove
		*b = append(*b, op)
	}
	return b
}

// access emits a load or a store.
func (b *buf) access(op byte, offset uint32) *buf { return b.op(op, 0).u32(offset) }

func (b *buf) signed(v int64) *buf {
	for v < -64 || v > 63 {
		b.op(byte(v) | 0x80)
		v >>= 7
	}
	return b.op(byte(v) & 0x7f)
}

// A vector builds a section that is a counted list.
type vector struct {
	n       uint32
	entries buf
}

// add counts one more entry, and returns where to write it.
func (v *vector) add() *buf     { v.n++; return &v.entries }
func (v *vector) bytes() []byte { return append(*new(buf).u32(v.n), v.entries...) }
