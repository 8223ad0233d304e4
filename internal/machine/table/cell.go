package table

import (
	"bytes"
	"encoding/binary"
	"slices"

	"example.com/rulebook/internal/machine/pages"
)

// In memory a body lies in a cell: a whole number of units, the first two bytes
// of which say how many. A record that shrinks keeps its cell, and may grow back.
//
// One that outgrows its cell keeps it too, and continues in a tail, further on in the same chain. Moving it would leave
// the whole cell as garbage, for a few more bytes. Such a cell has six bytes between the body's header and its key,
// which hold the tail's address and size. Compacting or sweeping makes the record one piece again.
const (
	unit       = pages.Unit
	cellHeader = 2
	continued  = 1 << 15 // marks the size of a cell that has a tail
	tailBits   = 12      // for its units
)

func padded(n int) int { return (n + unit - 1) &^ (unit - 1) }

// pad lengthens b to whole units, with any bytes.
func pad(b []byte) []byte { return slices.Grow(b, unit)[:padded(len(b))] }

func cellSize(bodySize int) int { return padded(cellHeader + bodySize) }

// A head is the first unit of a cell, which never lies across pages.
type head [unit]byte

func headOf(pool *pages.Pool, s pages.Slot) *head { return (*head)(pool.Peek(cellOf(s))) }

func (h *head) room() int { return int(binary.LittleEndian.Uint16(h[:])&^continued) * unit }

func (h *head) continued() bool { return binary.LittleEndian.Uint16(h[:])&continued != 0 }

func (h *head) header() body { return h[cellHeader : cellHeader+bodyHeader] }

// tail returns no room if there is none.
func (h *head) tail() (at pages.Addr, room int) {
	if !h.continued() {
		return 0, 0
	}
	link := binary.LittleEndian.Uint64(h[8:]) >> 16
	return pages.Addr(link>>tailBits) * unit, int(link&(1<<tailBits-1)) * unit
}

// setTail spoils the body, which must be written afresh.
func (h *head) setTail(at pages.Addr, room int) {
	link := uint64(at/unit)<<tailBits | uint64(room/unit)
	binary.LittleEndian.PutUint16(h[:], uint16(h.room()/unit)|continued)
	binary.LittleEndian.PutUint64(h[8:], link<<16)
}

// holdsBody reports whether the body's length is one that the cell and its tail can hold. Only damage makes it false.
func (h *head) holdsBody() bool {
	if !h.continued() {
		return cellSize(h.header().size()) <= h.room()
	}
	_, tailRoom := h.tail()
	return tailRoom <= h.room()/2 && h.header().size()-bodyHeader <= h.room()-unit+tailRoom
}

// peek returns the size of a slot's cell, and the header of its body.
func peek(pool *pages.Pool, s pages.Slot) (room int, header body) {
	h := headOf(pool, s)
	return h.room(), h.header()
}

// read returns a slot's body, in place or in *scratch.
func read(pool *pages.Pool, s pages.Slot, scratch *[]byte) body {
	cell := pool.Peek(cellOf(s))
	h := (*head)(cell)
	if end := cellHeader + h.header().size(); !h.continued() && end <= len(cell) {
		return cell[cellHeader:end:end]
	}
	*scratch = h.appendBody((*scratch)[:0], pool, cellOf(s))
	return *scratch
}

// appendStored appends a slot's body. It reports false, and appends nothing, if a damaged length would lead off the chain.
func appendStored(dst []byte, pool *pages.Pool, s pages.Slot) ([]byte, bool) {
	h := headOf(pool, s)
	if !h.holdsBody() {
		return dst, false
	}
	return h.appendBody(dst, pool, cellOf(s)), true
}

// appendBody needs the head's own address.
func (h *head) appendBody(dst []byte, pool *pages.Pool, at pages.Addr) []byte {
	size := h.header().size()
	if !h.continued() {
		return pool.Copy(dst, at+cellHeader, size)
	}
	content := size - bodyHeader
	inCell := min(content, h.room()-unit)
	dst = pool.Copy(append(dst, h.header()...), pool.Skip(at, unit), inCell)
	tail, _ := h.tail()
	return pool.Copy(dst, tail, content-inCell)
}

// hasKey reports whether a slot's record has a key.
func hasKey(pool *pages.Pool, s pages.Slot, key []byte, scratch *[]byte) bool {
	cell := pool.Peek(cellOf(s))
	h, start := (*head)(cell), cellHeader+bodyHeader
	if h.continued() {
		start = unit
	}
	if end := start + h.header().keyLen(); end <= min(h.room(), len(cell)) {
		return bytes.Equal(cell[start:end], key)
	}
	return bytes.Equal(read(pool, s, scratch).key(), key)
}

// makeCell returns the smallest cell that holds r, in buf's memory, and the body within it.
func makeCell(buf []byte, r Record) ([]byte, body) {
	length := bodyHeader + len(r.Key) + len(r.Value)
	size := cellSize(length)
	cell := appendBody(binary.LittleEndian.AppendUint16(slices.Grow(buf[:0], size), uint16(size/unit)), r)
	return cell[:size], cell[cellHeader:]
}

// appendCell appends the smallest cell that holds b to some whole units.
func appendCell(dst []byte, b body) []byte {
	dst = binary.LittleEndian.AppendUint16(dst, uint16(cellSize(len(b))/unit))
	return pad(append(dst, b...))
}
