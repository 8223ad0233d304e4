package table

import (
	"encoding/binary"
	"slices"

	"example.com/rulebook/internal/machine/pages"
)

// The largest key and value that a table holds.
const (
	MaxKey   = 255
	MaxValue = 64 << 10
)

// Record is a value under a key that is not empty, with the number of its layout.
type Record struct {
	Key, Value []byte
	Layout     uint32
}

func (r *Record) check() {
	if len(r.Key) == 0 || len(r.Key) > MaxKey || len(r.Value) > MaxValue {
		panic("table: a key or value is out of bounds")
	}
}

// body is a record as it is hashed, logged for undo and written out: four bytes
// of layout, one of key length, three of value length, the key and the value.
type body []byte

const bodyHeader = 8

func appendBody(dst []byte, r Record) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, r.Layout)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(r.Key)|len(r.Value)<<8))
	return append(append(dst, r.Key...), r.Value...)
}

// These three need only the header.
func (b body) layout() uint32 { return binary.LittleEndian.Uint32(b) }
func (b body) valueLen() int  { return int(binary.LittleEndian.Uint32(b[4:]) >> 8) }
func (b body) size() int      { return bodyHeader + int(b[4]) + b.valueLen() }

func (b body) key() []byte {
	end := bodyHeader + int(b[4])
	return b[bodyHeader:end:end]
}

func (b body) record() Record {
	return Record{Key: b.key(), Value: b[bodyHeader+int(b[4]):], Layout: b.layout()}
}

// In memory a body lies in a cell: a whole number of units, the first two bytes
// of which say how many. A record that shrinks keeps its cell, and may grow back.
const (
	unit       = 16
	cellHeader = 2
)

func cellSize(bodySize int) int { return (cellHeader + bodySize + unit - 1) &^ (unit - 1) }

func cellOf(s pages.Slot) pages.Addr { return pages.Addr(s.Ref()) * unit }

func slotOf(hash uint32, cell pages.Addr) pages.Slot { return pages.NewSlot(hash, uint32(cell/unit)) }

// peek returns the size of a slot's cell, and at least the header of its body.
func peek(pool *pages.Pool, s pages.Slot) (room int, header body) {
	b := pool.Peek(cellOf(s))
	return int(binary.LittleEndian.Uint16(b)) * unit, b[cellHeader:]
}

// read returns a slot's body, in place or in *scratch.
func read(pool *pages.Pool, s pages.Slot, scratch *[]byte) body {
	_, header := peek(pool, s)
	return pool.Read(cellOf(s)+cellHeader, header.size(), scratch)
}

// makeCell returns the smallest cell that holds r, in buf's memory, and the body within it.
func makeCell(buf []byte, r Record) ([]byte, body) {
	length := bodyHeader + len(r.Key) + len(r.Value)
	size := cellSize(length)
	cell := appendBody(binary.LittleEndian.AppendUint16(slices.Grow(buf[:0], size), uint16(size/unit)), r)
	return cell[:size], cell[cellHeader:]
}

// appendCell appends the smallest cell that holds b.
func appendCell(dst []byte, b body) []byte {
	size := cellSize(len(b))
	dst = binary.LittleEndian.AppendUint16(dst, uint16(size/unit))
	return append(append(dst, b...), make([]byte, size-cellHeader-len(b))...)
}
