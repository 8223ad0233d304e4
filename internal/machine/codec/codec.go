// Package codec writes and reads the fields of which commands, digests and snapshots' headers are made.
// Numbers are varints, and texts and lists follow their lengths. Stored data depends on every byte of this.
package codec

import (
	"encoding/binary"
	"math"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/table"
)

// A Decoder reads fields from bytes that it does not trust. After a bad field
// it returns zeros, so that callers need check only once, with Done.
type Decoder struct {
	Rest []byte // yet to be read
	Bad  bool   // some field was malformed
}

// Require marks the input as bad unless ok is true.
func (d *Decoder) Require(ok bool) {
	if !ok {
		d.Rest, d.Bad = nil, true
	}
}

// Done reports whether every field was good and nothing is left over.
func (d *Decoder) Done() bool { return !d.Bad && len(d.Rest) == 0 }

// Take reads n bytes, which share memory with the input.
func (d *Decoder) Take(n int) []byte {
	if d.Require(n <= len(d.Rest)); d.Bad || n == 0 {
		return nil
	}
	b := d.Rest[:n:n]
	d.Rest = d.Rest[n:]
	return b
}

// All takes all that is left.
func (d *Decoder) All() []byte { return d.Take(len(d.Rest)) }

func (d *Decoder) Uint64() uint64 {
	v, n := binary.Uvarint(d.Rest)
	if d.Require(n > 0); d.Bad {
		return 0
	}
	d.Rest = d.Rest[n:]
	return v
}

func (d *Decoder) Uint32() uint32 {
	v := d.Uint64()
	d.Require(v <= math.MaxUint32)
	return uint32(v)
}

// Count reads the number of items that follow, each at least a byte long.
func (d *Decoder) Count() int {
	n := d.Uint64()
	if d.Require(n <= uint64(len(d.Rest))); d.Bad {
		return 0
	}
	return int(n)
}

func (d *Decoder) Bytes() []byte {
	if b := d.Rest; len(b) > 1 && b[0] > 0 && b[0] < 0x80 && int(b[0]) < len(b) { // as nearly all are
		end := 1 + int(b[0])
		d.Rest = b[end:]
		return b[1:end:end]
	}
	return d.Take(d.Count())
}

func (d *Decoder) Byte() byte {
	if b := d.Take(1); b != nil {
		return b[0]
	}
	return 0
}

func (d *Decoder) Flag() bool {
	b := d.Byte()
	d.Require(b <= 1)
	return b == 1
}

func (d *Decoder) Hash() (h protocol.Hash) {
	copy(h[:], d.Take(len(h)))
	return h
}

// Flag returns 1 for true, and 0 for false.
func Flag(b bool) byte {
	if b {
		return 1
	}
	return 0
}

func (d *Decoder) Int64() int64 { return int64(d.Uint64()) }

func (d *Decoder) String() string { return string(d.Bytes()) }

func (d *Decoder) Sum() table.Sum {
	if b := d.Take(table.SumBytes); b != nil {
		return table.ParseSum(b)
	}
	return table.Sum{}
}

// An Encoder writes the fields that a Decoder reads, by methods of the same names.
type Encoder []byte

func (e *Encoder) Uint64(v uint64)      { *e = binary.AppendUvarint(*e, v) }
func (e *Encoder) Uint32(v uint32)      { e.Uint64(uint64(v)) }
func (e *Encoder) Int64(v int64)        { e.Uint64(uint64(v)) }
func (e *Encoder) Count(n int)          { e.Uint64(uint64(n)) }
func (e *Encoder) Flag(b bool)          { *e = append(*e, Flag(b)) }
func (e *Encoder) Hash(h protocol.Hash) { *e = append(*e, h[:]...) }
func (e *Encoder) Sum(s table.Sum)      { *e = s.Append(*e) }
func (e *Encoder) String(s string)      { e.Count(len(s)); *e = append(*e, s...) }
