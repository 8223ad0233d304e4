package consensus

import (
	"iter"
	"math/bits"
)

// MostVoters is the highest number that a voter can have.
const MostVoters = 63

// Set is a set of voters, with a bit for each one's number.
type Set uint64

// With returns the set with one more voter in it.
func (s Set) With(voter int) Set { return s | 1<<voter }

// Without returns the set with a voter taken out.
func (s Set) Without(voter int) Set { return s &^ (1 << voter) }

// Has reports whether a voter is in the set.
func (s Set) Has(voter int) bool { return s>>voter&1 != 0 }

// Len returns how many voters there are.
func (s Set) Len() int { return bits.OnesCount64(uint64(s)) }

// Majority returns how many of them make one.
func (s Set) Majority() int { return s.Len()/2 + 1 }

// All yields the voters in rising order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := s; rest != 0 && yield(bits.TrailingZeros64(uint64(rest))); {
			rest &= rest - 1
		}
	}
}
