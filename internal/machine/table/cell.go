package table

import (
	"bytes"
	"encoding/binary"
	"math/bits"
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
	parity     = 1 << 14 // makes the ones in such a size and those six bytes even, lest a flipped bit send a write elsewhere
	tailBits   = 10      // for its units
	mostTail   = (1<<tailBits - 1) * unit
)

const _ = uint((parity-1)*unit - (cellHeader + bodyHeader + MaxKey + MaxValue)) // a cell's size must fit below its marks

const _ = uint64(1<<(48-tailBits) - pages.MaxBytes/unit) // and a tail's address beside its size

func padded(n int) int { return (n + unit - 1) &^ (unit - 1) }

// pad lengthens b to whole units, with any bytes.
func pad(b []byte) []byte { return slices.Grow(b, unit)[:padded(len(b))] }

func cellSize(bodySize int) int { return padded(cellHeader + bodySize) }

// A head is the first unit of a cell, which never lies across pages.
type head [unit]byte

// cellAt returns a slot's cell, to the end of its page. If a damaged slot leads nowhere, that is a head which holds no body.
func cellAt(pool *pages.Pool, s pages.Slot) []byte {
	if cell := pool.PeekIfThere(cellOf(s)); cell != nil {
		return cell
	}
	return make([]byte, unit)
}

func headOf(pool *pages.Pool, s pages.Slot) *head { return (*head)(cellAt(pool, s)) }

func (h *head) size() uint16 { return binary.LittleEndian.Uint16(h[:]) }

func (h *head) room() int { return int(h.size()&^(continued|parity)) * unit }

func (h *head) continued() bool { return h.size()&continued != 0 }

func (h *head) header() body { return h[cellHeader : cellHeader+bodyHeader] }

func odd(size uint16, link uint64) bool { return bits.OnesCount64(link<<16|uint64(size))%2 == 1 }

// tail returns no room if there is none, or if the way to it is damaged.
func (h *head) tail(pool *pages.Pool) (at pages.Addr, room int) {
	if !h.continued() {
		return 0, 0
	}
	link := binary.LittleEndian.Uint64(h[8:]) >> 16
	at, room = pages.Addr(link>>tailBits)*unit, int(link&(1<<tailBits-1))*unit
	if odd(h.size(), link) || room > h.room()/2 || !pool.Has(at, room) {
		return 0, 0
	}
	return at, room
}

// setTail spoils the body, which must be written afresh.
func (h *head) setTail(at pages.Addr, room int) {
	size, link := uint16(h.room()/unit)|continued, uint64(at/unit)<<tailBits|uint64(room/unit)
	if odd(size, link) {
		size |= parity
	}
	binary.LittleEndian.PutUint16(h[:], size)
	binary.LittleEndian.PutUint64(h[8:], link<<16)
}

// holdsBody reports whether the body's length is one that the cell and its tail can hold. Only damage makes it false.
func (h *head) holdsBody(pool *pages.Pool) bool {
	if !h.continued() {
		return cellSize(h.header().size()) <= h.room()
	}
	_, tailRoom := h.tail(pool)
	return tailRoom > 0 && h.header().size()-bodyHeader <= h.room()-unit+tailRoom
}

// peek returns the size of a slot's cell, and the header of its body.
func peek(pool *pages.Pool, s pages.Slot) (room int, header body) {
	h := headOf(pool, s)
	return h.room(), h.header()
}

// read returns a slot's body, in place or in *scratch.
func read(pool *pages.Pool, s pages.Slot, scratch *[]byte) body {
	cell := cellAt(pool, s)
	if b := inPlace(cell); b != nil {
		return b
	}
	*scratch = (*head)(cell).appendBody((*scratch)[:0], pool, cellOf(s))
	return *scratch
}

// inPlace returns the body of a cell, given its bytes to the end of their page, or nil if it is not in one piece.
func inPlace(cell []byte) body {
	h := (*head)(cell)
	if end := cellHeader + h.header().size(); !h.continued() && end <= len(cell) {
		return cell[cellHeader:end:end]
	}
	return nil
}

// appendStored appends a slot's body. It reports false, and appends nothing, if a damaged length would lead off the chain.
func appendStored(dst []byte, pool *pages.Pool, s pages.Slot) ([]byte, bool) {
	h := headOf(pool, s)
	if !h.holdsBody(pool) {
		return dst, false
	}
	return h.appendBody(dst, pool, cellOf(s)), true
}

// reachable reports whether the body has a length that a record can have, and its part in the cell lies on a chain.
func (h *head) reachable(pool *pages.Pool, at pages.Addr) bool {
	inCell := cellHeader + h.header().size()
	if h.continued() {
		inCell = max(h.room(), unit+1)
	}
	return h.header().valueLen() <= MaxValue && pool.Has(at, inCell)
}

// appendBody needs the head's own address. What damage has put out of reach reads as zeros, which spoils the sum like any other.
func (h *head) appendBody(dst []byte, pool *pages.Pool, at pages.Addr) []byte {
	size := h.header().size()
	if !h.reachable(pool, at) {
		return append(dst, make([]byte, bodyHeader)...)
	}
	if !h.continued() {
		return pool.Copy(dst, at+cellHeader, size)
	}
	content := size - bodyHeader
	inCell := min(content, max(h.room()-unit, 0))
	dst = pool.Copy(append(dst, h.header()...), pool.Skip(at, unit), inCell)
	rest := content - inCell
	if tail, room := h.tail(pool); room >= max(rest, 1) {
		return pool.Copy(dst, tail, rest)
	}
	return append(dst, make([]byte, rest)...)
}

// appendPieces is appendBody, with a shorter way for a sound cell and tail that each lie within a page.
func appendPieces(dst []byte, pool *pages.Pool, cell []byte, at pages.Addr) []byte {
	h := (*head)(cell)
	inCell, inTail := piecesOf(pool, cell)
	content := h.header().size() - bodyHeader
	if len(inTail) == 0 || len(inCell) != h.room() || content > len(inCell)-unit+len(inTail) || h.header().valueLen() > MaxValue {
		return h.appendBody(dst, pool, at)
	}
	first := min(content, len(inCell)-unit)
	return append(append(append(dst, h.header()...), inCell[unit:][:first]...), inTail[:content-first]...)
}

// hasKey reports whether a slot's record has a key.
func hasKey(pool *pages.Pool, s pages.Slot, key []byte, scratch *[]byte) bool {
	cell := cellAt(pool, s)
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
	cell := appendBody(binary.LittleEndian.AppendUint16(slices.Grow(buf[:0], size), uint16(size/unit)), r.Key, r.Value, r.Layout)
	return cell[:size], cell[cellHeader:]
}

// appendCell appends the smallest cell that holds b to some whole units.
func appendCell(dst []byte, b body) []byte {
	dst = binary.LittleEndian.AppendUint16(dst, uint16(cellSize(len(b))/unit))
	return pad(append(dst, b...))
}
