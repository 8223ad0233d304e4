package voters

import (
	"fmt"
	"iter"
	"math/big"
	"math/bits"
)

// Set is a set of members, with a bit for each one's number. The lowest numbers are in the first word.
type Set [(Most + 1) / 64]uint64

// SetOf returns the set of some members.
func SetOf(members ...int) (s Set) {
	for _, member := range members {
		s = s.With(member)
	}
	return s
}

// Everyone returns the set that has every number.
func Everyone() (s Set) {
	for i := range s {
		s[i] = ^uint64(0)
	}
	return s
}

// With returns the set with one more member in it. No set holds a number that no member can have.
func (s Set) With(member int) Set {
	if uint(member) <= Most {
		s[member/64] |= 1 << (member % 64)
	}
	return s
}

// Without returns the set with a member taken out.
func (s Set) Without(member int) Set { return s.Except(SetOf(member)) }

// Has reports whether a member is in the set.
func (s Set) Has(member int) bool { return uint(member) <= Most && s[member/64]>>(member%64)&1 != 0 }

// Or returns the members that are in either set.
func (s Set) Or(other Set) Set {
	for i := range s {
		s[i] |= other[i]
	}
	return s
}

// And returns those that are in both.
func (s Set) And(other Set) Set { return s.Except(s.Except(other)) }

// Except returns those that are not in the other.
func (s Set) Except(other Set) Set {
	for i := range s {
		s[i] &^= other[i]
	}
	return s
}

// Xor returns those that are in just one.
func (s Set) Xor(other Set) Set { return s.Except(other).Or(other.Except(s)) }

// Empty reports whether the set has no member.
func (s Set) Empty() bool { return s == Set{} }

// Len returns how many members there are.
func (s Set) Len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// Majority returns how many of them make one.
func (s Set) Majority() int { return s.Len()/2 + 1 }

// All yields the members in rising order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, rest := range s {
			for ; rest != 0; rest &= rest - 1 {
				if !yield(64*i + bits.TrailingZeros64(rest)) {
					return
				}
			}
		}
	}
}

// MarshalJSON writes the bits as one number.
func (s Set) MarshalJSON() ([]byte, error) {
	var number big.Int
	for member := range s.All() {
		number.SetBit(&number, member, 1)
	}
	return number.MarshalJSON()
}

// UnmarshalJSON undoes MarshalJSON.
func (s *Set) UnmarshalJSON(text []byte) error {
	var number big.Int
	if len(text) > Most || number.UnmarshalJSON(text) != nil || number.Sign() < 0 || number.BitLen() > Most+1 {
		return fmt.Errorf("%.40q is no set of members", text)
	}
	*s = Set{}
	for member := range number.BitLen() {
		if number.Bit(member) != 0 {
			*s = s.With(member)
		}
	}
	return nil
}
