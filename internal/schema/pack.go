package schema

import (
	"math/bits"
	"slices"
)

// Pack appends the stored form of the record at an address that the guest chose. It may use
// dst's spare capacity as scratch. The fuel bounds the length of the result, even if the guest's slices overlap.
func (g *Guest) Pack(dst []byte, t *Type, at uint64) ([]byte, error) {
	p := packer{Guest: g, out: dst[:cap(dst)], front: uint32(len(dst)), needed: len(dst) + reach}
	g.runs = g.runs[:0]
	start, fuel := len(dst), g.Fuel
	if err := p.admit(t.shape, at, 1); err != nil {
		return nil, err
	}
	if err := p.values(t.shape, uint32(at), 1); err != nil {
		return nil, err
	}
	dst = append(p.out[:p.front], g.Memory[p.last.from:p.last.to]...)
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
	out    []byte
	front  uint32 // how much of out is written
	needed int    // what front may reach by the end of the values that have been begun
	last   run    // the latest text; the rest is in runs

	lists    uint64 // the arena that its slices and bytes would take
	textFuel int64
}

// A run is text that lies in one piece of the guest's memory. Strings that are still where Unpack left them make a single one.
type run struct{ from, to uint64 }

// admit checks count values at an address that the guest chose, and pays for them.
func (p *packer) admit(s *shape, at, count uint64) error {
	if !p.holds(at, count, uint32(s.size)) {
		return ErrBadPointer
	}
	return p.pay(int64(count) * s.values * fuelPerValue)
}

// open makes room for count values, and sets their first part aside. It returns where that begins.
func (p *packer) open(s *shape, count int) (fixed uint32) {
	if p.needed += count * s.most; p.needed > len(p.out) {
		p.out = slices.Grow(p.out, p.needed-len(p.out))
		p.out = p.out[:cap(p.out)]
	}
	fixed = p.front
	p.front += uint32(count * s.fixed)
	return fixed
}

func (p *packer) values(s *shape, at uint32, count int) error {
	if p.numbers(s, at, p.open(s, count), count); s.flat {
		if len(s.words) > 0 {
			p.front = packWords(s, p.Memory, p.out, at, p.front, count)
		}
		return nil
	}
	for ; count > 0; count, at = count-1, at+uint32(s.size) {
		if len(s.strings) > 0 {
			if err := p.text(s.strings, at); err != nil {
				return err
			}
		}
		if err := p.others(s.others, at); err != nil {
			return err
		}
	}
	return nil
}

// numbers writes the first two parts of count values at an address. Their first part begins at fixed.
func (p *packer) numbers(s *shape, at, fixed uint32, count int) {
	memory, out, front := whole(p.Memory), whole(p.out), p.front
	for ; count > 0; count, at = count-1, at+uint32(s.size) {
		for pairs := s.pairs; len(pairs) > 0; pairs = pairs[1:] {
			w := (*[reach]byte)(bytesAt(out, front, reach))
			x := zigzag(int64(get64(memory, at+pairs[0].first)))
			le.PutUint64(w[:], x)
			a := uint32(bits.Len64(x)+7) >> 3
			y := zigzag(int64(get64(memory, at+pairs[0].second))) & pairs[0].mask
			le.PutUint64(w[a&15:], y)
			b := uint32(bits.Len64(y)+7) >> 3
			out[fixed] = byte(a | b<<4)
			fixed, front = fixed+1, front+a+b
		}
		for _, f := range s.small {
			out[fixed] = memory[at+f.offset] & f.mask
			fixed++
		}
	}
	p.front = front
}

// packWords writes the third part of count flat values, and returns the new front.
func packWords(s *shape, memory, out []byte, at, front uint32, count int) uint32 {
	memory, out = whole(memory), whole(out)
	for ; count > 0; count, at = count-1, at+uint32(s.size) {
		for _, f := range s.words {
			var v int32
			if f.short {
				v = int32(le.Uint16(bytesAt(memory, at+f.offset, 2)))
				if f.signed {
					v = int32(int16(v))
				}
			} else {
				v = int32(le.Uint32(bytesAt(memory, at+f.offset, 4)))
			}
			if f.signed {
				v = v<<1 ^ v>>31
			}
			if u := uint64(uint32(v)); u < 0x80 {
				out[front] = byte(u)
				front++
			} else {
				word, size := makeWord(u)
				put64(out, front, word)
				front += uint32(size)
			}
		}
	}
	return front
}

// putVarint returns where the varint ends.
func putVarint(out []byte, at uint32, u uint64) uint32 {
	for ; u >= 0x80; at, u = at+1, u>>7 {
		out[at] = byte(u) | 0x80
	}
	out[at] = byte(u)
	return at + 1
}

// text packs the sizes of some strings or bytes, and notes where their text lies.
func (p *packer) text(offsets []uint32, at uint32) error {
	var sum uint64
	for _, offset := range offsets {
		header := bytesAt(p.Memory, at+offset, 16)
		from, size := le.Uint64(header), le.Uint64(header[8:])
		if size > 0 && !p.last.follows(from, size) {
			if !p.holds(from, size, 1) {
				return ErrBadPointer
			}
			if p.last.from != p.last.to {
				p.runs = append(p.runs, p.last)
			}
			p.last = run{from + size, from + size}
		}
		p.last.from -= size
		p.front = putVarint(p.out, p.front, size)
		sum += size
	}
	p.textFuel += int64(sum / bytesPerFuel)
	return p.pay(int64(sum / bytesPerFuel))
}

// follows reports whether the run begins where some text ends.
func (r run) follows(from, size uint64) bool { return size <= r.from && from == r.from-size }

// others packs the remaining fields of the value at an address.
func (p *packer) others(others []other, value uint32) (err error) {
	for i := range others {
		o := &others[i]
		switch at := value + o.offset; o.kind {
		case Slice:
			count := get64(p.Memory, at+8)
			if p.front = putVarint(p.out, p.front, count); count > 0 {
				err = p.elements(o, get64(p.Memory, at), count)
			}
		case Array:
			err = p.values(o.elem, at, o.length)
		case Bytes:
			p.lists += aligned(get64(p.Memory, at+8))
			err = p.text([]uint32{0}, at)
		default:
			p.front = putVarint(p.out, p.front, o.load(p.Memory[at:]))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// elements packs those of a slice, at an address that the guest chose.
func (p *packer) elements(o *other, at, count uint64) error {
	p.lists += aligned(count * uint64(o.elemSize))
	if err := p.admit(o.elem, at, count); err != nil {
		return err
	}
	if p.recalls(o.elem, int(count)) {
		return p.recallValues(o.elem, uint32(at), int(count))
	}
	return p.values(o.elem, uint32(at), int(count))
}

func get64(b []byte, at uint32) uint64 { return le.Uint64(bytesAt(b, at, 8)) }
