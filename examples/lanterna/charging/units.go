package charging

import "math"

// A Unit is what a service is measured in.
type Unit uint8

// The units.
const (
	Octets Unit = iota
	Events      // service-specific units
	Seconds
	Money // its amount says only whether there is any
)

// Units is an amount in any of the units. The zero value names none, and that differs from an amount of 0.
type Units struct {
	amounts [Money + 1]int64
	named   [Money + 1]bool
	// Unclear is set if its counts of octets may be of the same traffic or not.
	Unclear bool
}

// Amount returns n of one unit.
func Amount(n int64, unit Unit) (u Units) {
	u.Add(uint64(n), unit)
	return u
}

// Of returns the amount in one unit.
func (u Units) Of(unit Unit) int64 { return u.amounts[unit] }

// Names reports whether a unit was mentioned at all.
func (u Units) Names(unit Unit) bool { return u.named[unit] }

// NamesOnlyOthersThan reports whether some unit was mentioned, and not this one.
func (u Units) NamesOnlyOthersThan(unit Unit) bool { return u != Units{} && !u.named[unit] }

// IsUnclear reports whether the amount in a unit could be read in two ways.
func (u Units) IsUnclear(unit Unit) bool { return unit == Octets && u.Unclear }

// IsZero reports whether every amount is 0, whichever units were mentioned.
func (u Units) IsZero() bool { return u.amounts == Units{}.amounts }

// Add counts more of one unit.
func (u *Units) Add(n uint64, unit Unit) {
	u.amounts[unit], u.named[unit] = int64(Sum(uint64(u.amounts[unit]), n)), true
}

// AddAll counts more of each unit that is named.
func (u *Units) AddAll(more Units) {
	for unit, named := range more.named {
		if named {
			u.Add(uint64(more.amounts[unit]), Unit(unit))
		}
	}
}

// Take subtracts as much of an amount as there is, and returns the rest of that.
func (u *Units) Take(amount Units) (rest Units) {
	for unit, n := range amount.amounts {
		taken := min(n, u.amounts[unit])
		if u.amounts[unit] -= taken; n > taken {
			rest.Add(uint64(n-taken), Unit(unit))
		}
	}
	return rest
}

// Sum stops at the largest int64, so that an absurd report stays absurd and does not wrap round.
func Sum(a, b uint64) uint64 {
	return min(min(a, math.MaxInt64)+min(b, math.MaxInt64), math.MaxInt64)
}
