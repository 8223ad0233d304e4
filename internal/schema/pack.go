package schema

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Pack appends the stored form of the record at an address that the guest chose. It may use
// dst's spare capacity as scratch. The fuel bounds the length of the result, even if the guest's slices overlap.
func (g *Guest) Pack(dst []byte, t *Type, at uint64) ([]byte, error) {
	p := packer{Guest: g, front: dst}
	g.runs = g.runs[:0]
	start, fuel := len(dst), g.Fuel
	if err := p.valuesAt(t.shape, at, 1); err != nil {
		return nil, err
	}
	dst = append(p.front, g.Memory[p.last.from:p.last.to]...)
	for _, r := range slices.Backward(g.runs) {
		dst = append(dst, g.Memory[r.from:r.to]...)
	}
	size := len(dst) - start
	arena := int64(p.lists + aligned(uint64(t.shape.size+size+reach)))
	// Unpacking pays for the same values, and for all bytes where packing paid only for the text.
	g.Packed = Cost{arena, fuel - g.Fuel - p.textFuel + int64(size/bytesPerFuel) + arena/arenaBytesPerFuel}
	return dst, nil
}

// A packer writes the front of a record, and only notes where its text lies.
type packer struct {
	*Guest
	front []byte
	last  run // the latest text; the rest is in runs

	lists    uint64 // the arena that its slices and bytes would take
	textFuel int64
}

// A run is text that lies in one piece of the guest's memory. Strings that are still where Unpack left them make a single one.
type run struct{ from, to uint64 }

// valuesAt pays for count values at an address that the guest chose, and packs them.
func (p *packer) valuesAt(s *shape, at, count uint64) error {
	values, err := p.span(at, count, uint32(s.size))
	if err != nil {
		return err
	}
	if err := p.pay(int64(count) * s.values * fuelPerValue); err != nil {
		return err
	}
	return p.values(s, values, int(count))
}

func (p *packer) values(s *shape, values []byte, count int) error {
	p.front = packNumbers(s, slices.Grow(p.front, count*(s.fixed+16*len(s.pairs))+reach), values, count)
	for ; count > 0 && !s.plain; count, values = count-1, values[s.size:] {
		if err := p.text(s.strings, values); err != nil {
			return err
		}
		for i := range s.others {
			if err := p.other(&s.others[i], values[s.others[i].offset:]); err != nil {
				return err
			}
		}
	}
	return nil
}

// packNumbers appends the first two parts of count values. dst has room for them, and reach bytes more.
func packNumbers(s *shape, dst, values []byte, count int) []byte {
	fixed, front := len(dst), len(dst)+count*s.fixed
	for dst = dst[:cap(dst)]; count > 0; count, values = count-1, values[s.size:] {
		for _, p := range s.pairs {
			x, y := zigzag(int64(get64(values, p.first))), zigzag(int64(get64(values, p.second)))&p.mask
			a, b := (bits.Len64(x)+7)>>3, (bits.Len64(y)+7)>>3
			w := (*[reach]byte)(dst[front : front+reach])
			le.PutUint64(w[:], x)
			le.PutUint64(w[a&15:], y)
			dst[fixed] = byte(a | b<<4)
			fixed, front = fixed+1, front+a+b
		}
		for _, f := range s.small {
			dst[fixed] = values[f.offset] & f.mask
			fixed++
		}
	}
	return dst[:front]
}

// text packs the sizes of some strings or bytes, and notes where their text lies.
func (p *packer) text(offsets []uint32, value []byte) error {
	front, memory, sum := p.front, uint64(len(p.Memory)), uint64(0)
	for _, offset := range offsets {
		header := (*[16]byte)(value[offset : int(offset)+16])
		at, size := le.Uint64(header[:]), le.Uint64(header[8:])
		if size > 0 {
			if at > memory || size > memory-at {
				return ErrBadPointer
			}
			if at+size != p.last.from {
				p.runs, p.last.to = append(p.runs, p.last), at+size
			}
			p.last.from, sum = at, sum+size
		}
		front = binary.AppendUvarint(front, size)
	}
	p.front, p.textFuel = front, p.textFuel+int64(sum/bytesPerFuel)
	return p.pay(int64(sum / bytesPerFuel))
}

// other packs the field at the start of memory.
func (p *packer) other(o *other, memory []byte) error {
	switch o.Kind {
	case Array:
		return p.values(o.elem, memory, int(o.Len))
	case Slice:
		count := get64(memory, 8)
		if p.front = binary.AppendUvarint(p.front, count); count == 0 {
			return nil
		}
		p.lists += aligned(count * uint64(o.elemSize))
		return p.valuesAt(o.elem, get64(memory, 0), count)
	case Bytes:
		p.lists += aligned(get64(memory, 8))
		return p.text([]uint32{0}, memory)
	}
	p.front = binary.AppendUvarint(p.front, o.load(memory))
	return nil
}

func get64(b []byte, at uint32) uint64 { return le.Uint64(b[at : int(at)+8]) }
