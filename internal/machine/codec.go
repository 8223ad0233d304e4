package machine

import (
	"encoding/binary"
	"math"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/table"
)

// decoder reads fields from bytes that it does not trust. After a bad field
// it returns zeros, so that callers need check only once, with done.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) require(ok bool) {
	if !ok {
		d.rest, d.bad = nil, true
	}
}

// done reports whether every field was good and nothing is left over.
func (d *decoder) done() bool { return !d.bad && len(d.rest) == 0 }

func (d *decoder) take(n int) []byte {
	if d.require(n <= len(d.rest)); d.bad || n == 0 {
		return nil
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) all() []byte { return d.take(len(d.rest)) }

func (d *decoder) uint64() uint64 {
	v, n := binary.Uvarint(d.rest)
	if d.require(n > 0); d.bad {
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) uint32() uint32 {
	v := d.uint64()
	d.require(v <= math.MaxUint32)
	return uint32(v)
}

// count reads the number of items that follow, each at least a byte long.
func (d *decoder) count() int {
	n := d.uint64()
	if d.require(n <= uint64(len(d.rest))); d.bad {
		return 0
	}
	return int(n)
}

func (d *decoder) bytes() []byte { return d.take(d.count()) }

func (d *decoder) byte() byte {
	if b := d.take(1); b != nil {
		return b[0]
	}
	return 0
}

func (d *decoder) flag() bool {
	b := d.byte()
	d.require(b <= 1)
	return b == 1
}

func (d *decoder) hash() (h protocol.Hash) {
	copy(h[:], d.take(len(h)))
	return h
}

func flag(b bool) byte {
	if b {
		return 1
	}
	return 0
}

func (d *decoder) int64() int64 { return int64(d.uint64()) }

func (d *decoder) string() string { return string(d.bytes()) }

func (d *decoder) sum() table.Sum {
	if b := d.take(table.SumBytes); b != nil {
		return table.ParseSum(b)
	}
	return table.Sum{}
}

// encoder writes the fields that a decoder reads.
type encoder []byte

func (e *encoder) uint64(v uint64)      { *e = binary.AppendUvarint(*e, v) }
func (e *encoder) uint32(v uint32)      { e.uint64(uint64(v)) }
func (e *encoder) int64(v int64)        { e.uint64(uint64(v)) }
func (e *encoder) count(n int)          { e.uint64(uint64(n)) }
func (e *encoder) flag(b bool)          { *e = append(*e, flag(b)) }
func (e *encoder) hash(h protocol.Hash) { *e = append(*e, h[:]...) }
func (e *encoder) sum(s table.Sum)      { *e = s.Append(*e) }
func (e *encoder) string(s string)      { e.count(len(s)); *e = append(*e, s...) }

func bytesOf(s table.Sum) (b [table.SumBytes]byte) {
	s.Append(b[:0])
	return b
}
