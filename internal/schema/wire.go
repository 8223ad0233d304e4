package schema

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// Protobuf's wire types.
const (
	wireVarint  = 0
	wireFixed64 = 1
	wireChunk   = 2
)

var (
	errCutShort = errors.New("is cut short or malformed")
	errRange    = errors.New("is out of range")
	errTooLong  = errors.New("has more elements than its array")
)

// A tag is the one or two bytes that introduce a field, the first in the low half.
type tag uint16

func newTag(number int, kind Kind) tag {
	v := number << 3
	switch {
	case kind == Float64:
		v |= wireFixed64
	case kind.scalar():
		v |= wireVarint
	default:
		v |= wireChunk
	}
	if v < 0x80 {
		return tag(v)
	}
	return tag(v&0x7f | 0x80 | v>>7<<8)
}

func (t tag) append(dst []byte) []byte {
	if t < 0x80 {
		return append(dst, byte(t))
	}
	return append(dst, byte(t), byte(t>>8))
}

// cut removes the tag from the start of wire, if it is there.
func (t tag) cut(wire []byte) (rest []byte, ok bool) {
	if t < 0x80 {
		if len(wire) > 0 && wire[0] == byte(t) {
			return wire[1:], true
		}
	} else if len(wire) > 1 && tag(le.Uint16(wire)) == t {
		return wire[2:], true
	}
	return wire, false
}

// Signed integers travel as zigzag, which keeps small negative ones short and never widens a value.
func zigzag(v int64) uint64   { return uint64(v<<1 ^ v>>63) }
func unzigzag(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }

// appendScalar appends the wire value u of a scalar.
func (t *Type) appendScalar(dst []byte, u uint64) []byte {
	if t.Kind == Float64 {
		return le.AppendUint64(dst, u)
	}
	return binary.AppendUvarint(dst, u)
}

// cutScalar removes the wire value of a scalar from the start of wire.
func (t *Type) cutScalar(wire []byte) (u uint64, rest []byte, err error) {
	if t.Kind == Float64 {
		if len(wire) < 8 {
			return 0, nil, errCutShort
		}
		return le.Uint64(wire), wire[8:], nil
	}
	u, n := binary.Uvarint(wire)
	switch {
	case n <= 0:
		return 0, nil, errCutShort
	case u > t.limit:
		return 0, nil, errRange
	}
	return u, wire[n:], nil
}

// cutChunk removes a length, and that many bytes, from the start of wire.
func cutChunk(wire []byte) (chunk, rest []byte, err error) {
	size, n := binary.Uvarint(wire)
	if n <= 0 || size > uint64(len(wire)-n) {
		return nil, nil, errCutShort
	}
	return wire[n:][:size], wire[n:][size:], nil
}

// openChunk starts a chunk whose length is not yet known. Its bytes begin at len of the result.
func (t tag) openChunk(dst []byte) []byte { return append(t.append(dst), 0) }

// closeChunk writes the length of the chunk dst[start:], moving it if one byte is not enough.
func closeChunk(dst []byte, start int) []byte {
	if len(dst)-start >= 0x80 {
		return closeLongChunk(dst, start)
	}
	dst[start-1] = byte(len(dst) - start)
	return dst
}

func closeLongChunk(dst []byte, start int) []byte {
	var length [binary.MaxVarintLen64]byte
	n := binary.PutUvarint(length[:], uint64(len(dst)-start))
	dst[start-1] = length[0]
	return slices.Insert(dst, start, length[1:n]...)
}

// leftOver explains the bytes that remain once every field of a struct has had its turn.
func (t *Type) leftOver(wire []byte) error {
	v, n := binary.Uvarint(wire)
	switch number := v >> 3; {
	case len(wire) == 0:
		return nil
	case n <= 0:
		return inField("a tag", errCutShort)
	case number == 0 || number > uint64(len(t.Fields)):
		return inField(fmt.Sprint("field ", number), errors.New("is unknown to this version of the rules"))
	default:
		return inField(t.Fields[number-1].Name, errors.New("is out of order, repeated or of the wrong kind"))
	}
}

// An item is a field's value, or one element of a list: a scalar's wire value, or else a chunk.
type item struct {
	scalar uint64
	chunk  []byte
}

// appendItems appends a field of count items in canonical form. A field that is no list has one.
// The function body appends the bare bytes of item i, with no tag or length.
func (f *Field) appendItems(dst []byte, count int, body func(dst []byte, i int) ([]byte, error)) ([]byte, error) {
	if f.Type.Kind == Array && count > int(f.Type.Len) {
		return nil, inField(f.Name, errTooLong)
	}
	scalar, packed := f.Type.item().Kind.scalar(), f.Type.packed()
	before := len(dst)
	if packed {
		dst = f.tag.openChunk(dst)
	}
	first, keep := len(dst), len(dst)
	for i := range count {
		if !scalar {
			dst = f.tag.openChunk(dst)
		} else if !packed {
			dst = f.tag.append(dst)
		}
		start := len(dst)
		var err error
		if dst, err = body(dst, i); err != nil {
			return nil, f.inItem(i, err)
		}
		zero := len(dst) == start || scalar && slices.Max(dst[start:]) == 0
		if !scalar {
			dst = closeChunk(dst, start)
		}
		if !zero || f.Type.Kind == Slice { // only a slice needs its trailing zeros, for its length
			keep = len(dst)
		}
	}
	switch {
	case keep == first:
		return dst[:before], nil
	case packed:
		return closeChunk(dst[:keep], first), nil
	}
	return dst[:keep], nil
}

// cutItems removes a field from the start of wire, if it is there, and visits each of its items.
func (f *Field) cutItems(wire []byte, visit func(i int, it item) error) (count int, rest []byte, err error) {
	t := f.Type.item()
	wire, more := f.tag.cut(wire)
	if more && f.Type.packed() {
		if wire, rest, err = cutChunk(wire); err != nil {
			return 0, nil, inField(f.Name, err)
		}
		more = len(wire) > 0
	} else if !more {
		return 0, wire, nil
	}
	for ; more; count++ {
		var it item
		switch {
		case f.Type.Kind == Array && count == int(f.Type.Len):
			return 0, nil, inField(f.Name, errTooLong)
		case t.Kind.scalar():
			it.scalar, wire, err = t.cutScalar(wire)
		default:
			it.chunk, wire, err = cutChunk(wire)
		}
		if err == nil {
			err = visit(count, it)
		}
		switch {
		case err != nil:
			return 0, nil, f.inItem(count, err)
		case f.Type.packed():
			more = len(wire) > 0
		case f.Type.Kind.list():
			rest, more = f.tag.cut(wire)
			wire = rest
		default:
			rest, more = wire, false
		}
	}
	return count, rest, nil
}

func (f *Field) inItem(i int, err error) error {
	if f.Type.Kind.list() {
		err = inElement(i, err)
	}
	return inField(f.Name, err)
}
