package schema

import (
	"encoding/binary"
	"math"
	"math/bits"
)

var le = binary.LittleEndian

// An integer says how a scalar lies in guest memory. A float64 passes as the uint64 of its bits.
type integer struct {
	limit  uint64 // the largest wire value
	width  uint8  // in bytes
	signed bool   // it travels as zigzag
}

func newInteger(kind Kind) integer {
	width := uint8(kindSizes[kind])
	n := integer{limit: math.MaxUint64 >> (64 - 8*width), width: width, signed: kind.signed()}
	if kind == Bool {
		n.limit = 1
	}
	return n
}

// load returns the wire value of the scalar at the start of memory. Of a bool, only the low bit counts.
func (n *integer) load(memory []byte) uint64 {
	var v int64
	switch n.width {
	case 8:
		v = int64(le.Uint64(memory))
	case 4:
		v = int64(int32(le.Uint32(memory)))
	case 1:
		v = int64(int8(memory[0]))
	default:
		v = int64(int16(le.Uint16(memory)))
	}
	return n.toWire(v)
}

func (n *integer) toWire(v int64) uint64 {
	if n.signed {
		return zigzag(v) & n.limit
	}
	return uint64(v) & n.limit
}

func (n *integer) fromWire(u uint64) uint64 {
	if n.signed {
		return uint64(unzigzag(u))
	}
	return u
}

// store sets the scalar at the start of memory to the wire value u.
func (n *integer) store(memory []byte, u uint64) {
	u = n.fromWire(u)
	switch n.width {
	case 8:
		le.PutUint64(memory, u)
	case 4:
		le.PutUint32(memory, uint32(u))
	case 1:
		memory[0] = byte(u)
	default:
		le.PutUint16(memory, uint16(u))
	}
}

// A varint of up to 8 bytes fits in one word, and converts with no branch. A loop over its bytes
// would mispredict on nearly every field, since their lengths differ from record to record.
const (
	wordLimit = 1 << 56
	moreBits  = 0x8080808080808080
	window    = 16 // bytes that hold a tag and a word
)

// readWord returns the varint at the low end of word, and its size, which is 9 if it does not end there.
func readWord(word uint64) (u uint64, size int) {
	last := ^word & moreBits
	u = word & (last ^ (last - 1))
	u = u&0x007f007f007f007f | u&0x7f007f007f007f00>>1
	u = u&0x00003fff00003fff | u&0x3fff00003fff0000>>2
	return u&0x000000000fffffff | u&0x0fffffff00000000>>4, bits.TrailingZeros64(last)>>3 + 1
}

// makeWord returns the varint of u, which is below wordLimit, and its size.
func makeWord(u uint64) (word uint64, size int) {
	word = u&0x000000000fffffff | u&0x00fffffff0000000<<4
	word = word&0x00003fff00003fff | word&0x0fffc0000fffc000<<2
	word = word&0x007f007f007f007f | word&0x3f803f803f803f80<<1
	top := uint(bits.Len64(word|1)-1) & 56
	return word | moreBits&(1<<top-1), int(top>>3) + 1
}
