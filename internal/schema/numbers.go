package schema

import "math/bits"

// This file has the loops over the numbers of a record, or of a list's elements, which are half of all packing and unpacking.
// Go keeps a loop's variables in registers only if it is alone in its function and calls nothing. So a shape lists
// the fields of several values in a row, and one such loop takes them all.

// mostInRow is the number of values whose fields a shape lists, unless they are large.
const mostInRow = 8

// repeat lists the fields of more values after those of the first, and gives each the place of its byte in the first part.
func (s *shape) repeat() {
	s.inRow = min(mostInRow, maxTypeSize/max(s.size, 1))
	for n := range s.inRow {
		at, fixed := uint16(n*s.size), uint16(n*s.fixed)
		for i, p := range s.pairs {
			s.rowPairs = append(s.rowPairs, pair{at + p.first, at + p.second, fixed + uint16(i), p.mask})
		}
		for i, f := range s.small {
			s.rowSmall = append(s.rowSmall, small{at + f.offset, fixed + uint16(len(s.pairs)+i), f.mask})
		}
		for _, f := range s.words {
			s.rowWords = append(s.rowWords, word{at + f.offset, f.signed, f.short})
		}
	}
}

// unpackNumbers reads the first two parts of count values from the start of packed, and returns their length.
// For a damaged record, that may be the length of packed, which must end in reach spare bytes.
func (s *shape) unpackNumbers(values, packed []byte, count int) (front int) {
	front = count * s.fixed
	for first := 0; first < count; first += s.inRow {
		n, fixed := min(count-first, s.inRow), first*s.fixed
		values, packed := values[first*s.size:], packed[fixed:]
		front = fixed + unpackPairs(s.rowPairs[:n*len(s.pairs)], values, packed, front-fixed)
		unpackSmall(s.rowSmall[:n*len(s.small)], values, packed)
	}
	return front
}

// lowBytes has a mask for each length. Those above 8 occur only in a damaged record.
var lowBytes = [16]uint64{0, 1<<8 - 1, 1<<16 - 1, 1<<24 - 1, 1<<32 - 1, 1<<40 - 1, 1<<48 - 1, 1<<56 - 1, 1<<64 - 1}

//go:noinline
func unpackPairs(pairs []pair, values, packed []byte, from int) int {
	values, packed = whole(values), whole(packed)
	front := uint32(from)
	for i := range pairs {
		if int(front)+reach > len(packed) {
			return len(packed)
		}
		w, lengths := (*[reach]byte)(bytesAt(packed, front, reach)), uint32(packed[pairs[i].lengths])
		a, b := lengths&15, lengths>>4
		front += a + b
		// An odd number is paired with itself, so the first is stored last.
		put64(values, uint32(pairs[i].second), uint64(unzigzag(le.Uint64(w[a:])&lowBytes[b])))
		put64(values, uint32(pairs[i].first), uint64(unzigzag(le.Uint64(w[:])&lowBytes[a])))
	}
	return int(front)
}

func unpackSmall(fields []small, values, packed []byte) {
	for i := range fields {
		values[fields[i].offset] = packed[fields[i].packed] & fields[i].mask
	}
}

// unpackWords is like unpackNumbers, for the third part of flat values.
func (s *shape) unpackWords(values, packed []byte, count int) (front int) {
	for first := 0; first < count; first += s.inRow {
		front = unpackWords(s.rowWords[:min(count-first, s.inRow)*len(s.words)], values[first*s.size:], packed, front)
	}
	return front
}

//go:noinline
func unpackWords(words []word, values, packed []byte, from int) int {
	values, packed = whole(values), whole(packed)
	front := uint32(from)
	for i := range words {
		if int(front)+8 > len(packed) {
			return len(packed)
		}
		u, size := get64(packed, front), 1
		if u&0x80 == 0 {
			u &= 0x7f
		} else if u, size = readWord(u); size > 5 {
			return len(packed)
		}
		if front += uint32(size); words[i].signed {
			u = uint64(unzigzag(u))
		}
		if at := uint32(words[i].offset); words[i].short {
			le.PutUint16(bytesAt(values, at, 2), uint16(u))
		} else {
			le.PutUint32(bytesAt(values, at, 4), uint32(u))
		}
	}
	return int(front)
}

// packNumbers writes the first part of count values at the start of out, and their second at front. It returns where that ends.
func (s *shape) packNumbers(values, out []byte, front, count int) int {
	for first := 0; first < count; first += s.inRow {
		n, fixed := min(count-first, s.inRow), first*s.fixed
		values, out := values[first*s.size:], out[fixed:]
		front = fixed + packPairs(s.rowPairs[:n*len(s.pairs)], values, out, front-fixed)
		packSmall(s.rowSmall[:n*len(s.small)], values, out)
	}
	return front
}

//go:noinline
func packPairs(pairs []pair, values, out []byte, from int) int {
	values, out = whole(values), whole(out)
	front := uint32(from)
	for i := range pairs {
		w := (*[reach]byte)(bytesAt(out, front, reach))
		x := zigzag(int64(get64(values, uint32(pairs[i].first))))
		le.PutUint64(w[:], x)
		a := uint32(bits.Len64(x)+7) >> 3
		y := zigzag(int64(get64(values, uint32(pairs[i].second))) & int64(pairs[i].mask))
		le.PutUint64(w[a&15:], y)
		b := uint32(bits.Len64(y)+7) >> 3
		out[pairs[i].lengths] = byte(a | b<<4)
		front += a + b
	}
	return int(front)
}

func packSmall(fields []small, values, out []byte) {
	for i := range fields {
		out[fields[i].packed] = values[fields[i].offset] & fields[i].mask
	}
}

// packWords writes the third part of count flat values at front, and returns where it ends.
func (s *shape) packWords(values, out []byte, front, count int) int {
	for first := 0; first < count; first += s.inRow {
		front = packWords(s.rowWords[:min(count-first, s.inRow)*len(s.words)], values[first*s.size:], out, front)
	}
	return front
}

//go:noinline
func packWords(words []word, values, out []byte, from int) int {
	values, out = whole(values), whole(out)
	front := uint32(from)
	for i := range words {
		var v int32
		if at := uint32(words[i].offset); !words[i].short {
			v = int32(le.Uint32(bytesAt(values, at, 4)))
		} else if v = int32(le.Uint16(bytesAt(values, at, 2))); words[i].signed {
			v = int32(int16(v))
		}
		if words[i].signed {
			v = v<<1 ^ v>>31
		}
		word, size := uint64(uint32(v)), 1
		if word >= 0x80 {
			word, size = makeWord(word)
		}
		put64(out, front, word)
		front += uint32(size)
	}
	return int(front)
}
