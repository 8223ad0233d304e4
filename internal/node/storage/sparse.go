package storage

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A prototype: an encoder for s2's block format that looks for matches at every fourth byte only, and without branches.
const (
	probeStride, probeBytes, probeRun = 4, 6, 512
	probeBits                         = 13
)

type prober struct {
	seen [1 << probeBits]uint32 // a position, plus more bits of its hash
	hits [probeRun]uint32       // a place in the run, and in the high half a distance
}

func (p *prober) probe(run *[probeRun*probeStride + 8]byte, base uint32) []uint32 {
	n := uint(0)
	for i := 0; i < probeRun*probeStride; i += probeStride {
		hash := word(run[:], i) * (0xcf1bbcdcb7a56463 << (64 - 8*probeBytes) & (1<<64 - 1))
		seen := &p.seen[hash>>(64-probeBits)]
		now := uint32(hash>>(32-probeBits)) + base + uint32(i)
		distance := now - *seen
		*seen = now
		p.hits[n%probeRun] = uint32(i) | distance<<16
		n += uint((uint64(distance-1) - 65535) >> 63)
	}
	return p.hits[:n]
}

func word(b []byte, i int) uint64 { return binary.LittleEndian.Uint64(b[i : i+8 : i+8]) }

// AppendSparse appends a block that s2.Decode expands to src, which has at most blockSize bytes.
func AppendSparse(dst, src []byte) []byte {
	dst = binary.AppendUvarint(slices.Grow(dst, len(src)+len(src)/8+128), uint64(len(src)))
	var p prober
	done := 0
	for base := 8; base+probeRun*probeStride+64 <= len(src); base += probeRun * probeStride {
		for _, hit := range p.probe((*[probeRun*probeStride + 8]byte)(src[base:]), uint32(base)) {
			at, distance := base+int(hit&0xffff), int(hit>>16)
			if at < done || at-distance < 8 {
				continue
			}
			back := min(bits.LeadingZeros64(word(src, at-8)^word(src, at-distance-8))/8, at-done)
			a, b := (*[64]byte)(src[at:]), (*[64]byte)(src[at-distance:])
			n := bits.TrailingZeros64(word(a[:], 0)^word(b[:], 0)) / 8
			n += n / 8 * (bits.TrailingZeros64(word(a[:], 8)^word(b[:], 8)) / 8)
			for k := 16; n == k && k < 56; k += 8 {
				n += bits.TrailingZeros64(word(a[:], k)^word(b[:], k)) / 8
			}
			if n+back < 4 {
				continue
			}
			if length := at - back - done; length <= 60 {
				out := (*[68]byte)(dst[len(dst) : len(dst)+68])
				out[0] = byte(length-1) << 2
				literal := *(*[64]byte)(src[done:])
				*(*[64]byte)(out[1:]) = literal
				dst = dst[:len(dst)+length+min(length, 1)]
			} else {
				dst = appendLiteral(dst, src[done:at-back])
			}
			dst = append(dst, byte(n+back-1)<<2|2, byte(distance), byte(distance>>8))
			done = at + n
		}
	}
	return appendLiteral(dst, src[done:])
}

func appendLiteral(dst, b []byte) []byte {
	switch n := len(b) - 1; {
	case n < 0:
	case n < 256:
		dst = append(dst, 60<<2, byte(n))
	default:
		dst = append(dst, 62<<2, byte(n), byte(n>>8), byte(n>>16))
	}
	return append(dst, b...)
}
