package table

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// Sum is a 128-bit hash, or the sum of several. A set's sum does not depend on
// its order, and follows a change at the cost of hashing only what changed. It
// guards against accidents, not against someone who crafts collisions.
type Sum struct{ Hi, Lo uint64 }

// SumBytes is the length of a Sum's encoding.
const SumBytes = 16

// Hash returns the seeded hash of b.
func Hash(b []byte, seed uint64) Sum {
	// Past this length xxh3 derives a table from the seed on every call. Seeding a hash of the hash is quicker.
	const short = 240
	if len(b) <= short {
		return Sum(xxh3.Hash128Seed(b, seed))
	}
	var inner [SumBytes]byte
	return Sum(xxh3.Hash128Seed(Sum(xxh3.Hash128(b)).Append(inner[:0]), seed))
}

// Plus returns s + t.
func (s Sum) Plus(t Sum) Sum {
	lo, carry := bits.Add64(s.Lo, t.Lo, 0)
	return Sum{s.Hi + t.Hi + carry, lo}
}

// Minus returns s - t.
func (s Sum) Minus(t Sum) Sum {
	lo, borrow := bits.Sub64(s.Lo, t.Lo, 0)
	return Sum{s.Hi - t.Hi - borrow, lo}
}

// Append appends the sum's encoding to dst.
func (s Sum) Append(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, s.Hi), s.Lo)
}

// ParseSum reads what Append wrote.
func ParseSum(b []byte) Sum { return Sum{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])} }
