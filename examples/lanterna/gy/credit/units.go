package credit

import (
	"math"

	"example.com/rulebook/examples/lanterna/gy/diameter"
)

// A Unit is what a service is measured in.
type Unit uint8

// The units.
const (
	Octets Unit = iota
	Events      // CC-Service-Specific-Units
	Seconds
	Money // CC-Money. Its amount says only whether there is any
)

// Units is an amount in any of the units. The zero value names none, and that differs from an amount of 0.
type Units struct {
	amounts [Money + 1]int64
	named   [Money + 1]bool
	unclear bool // its counts of octets may be of the same traffic or not
}

// Amount returns n of one unit.
func Amount(n int64, unit Unit) (u Units) {
	u.add(uint64(n), unit)
	return u
}

// Of returns the amount in one unit.
func (u Units) Of(unit Unit) int64 { return u.amounts[unit] }

// Names reports whether a unit was mentioned at all.
func (u Units) Names(unit Unit) bool { return u.named[unit] }

// NamesOnlyOthersThan reports whether some unit was mentioned, and not this one.
func (u Units) NamesOnlyOthersThan(unit Unit) bool { return u != Units{} && !u.named[unit] }

// IsUnclear reports whether the amount in a unit could be read in two ways.
func (u Units) IsUnclear(unit Unit) bool { return unit == Octets && u.unclear }

// IsZero reports whether every amount is 0, whichever units were mentioned.
func (u Units) IsZero() bool { return u.amounts == Units{}.amounts }

func (u *Units) add(n uint64, unit Unit) {
	u.amounts[unit], u.named[unit] = int64(sum(uint64(u.amounts[unit]), n)), true
}

// sum stops at the largest int64, so that an absurd report stays absurd and does not wrap round.
func sum(a, b uint64) uint64 {
	return min(min(a, math.MaxInt64)+min(b, math.MaxInt64), math.MaxInt64)
}

// readUnits adds up every group of an attribute.
func readUnits(avps diameter.AVPs, a diameter.Attribute) (u Units) {
	var octets traffic
	for v := range avps.All(a) {
		group := v.Members()
		for _, unit := range [...]Unit{Events, Seconds} {
			if counter := group.Find(counters[unit]); counter != nil {
				u.add(counter.Number(), unit)
			}
		}
		if amount := group.Find(money); amount != nil {
			u.add(min(1, amount.Members().Group(unitValue).Number(valueDigits)), Money)
		}
		u.named[Octets] = octets.add(group) || u.named[Octets]
	}
	amount, certain := octets.amount()
	u.amounts[Octets], u.unclear = int64(amount), !certain
	return u
}

// traffic is the octets of several groups. Some clients give a total, some count each direction, and some do both, perhaps in separate groups.
type traffic struct {
	unmarked tally
	sides    [3]tally // of a change of tariff: before, after, and indeterminate
}

// A tally adds up groups by the counters that they have.
type tally struct{ total, directed, both uint64 }

// add reports whether the group has any counter of octets.
func (t *traffic) add(group diameter.AVPs) bool {
	total, in, out := group.Find(counters[Octets]), group.Find(inputOctets), group.Find(outputOctets)
	to := &t.unmarked
	if side := group.Find(tariffChange); side != nil {
		to = &t.sides[min(side.Number(), 2)]
	}
	switch directed := sum(in.Number(), out.Number()); {
	case total.Number() == 0:
		to.directed = sum(to.directed, directed)
	case directed == 0:
		to.total = sum(to.total, total.Number())
	default:
		to.both = sum(to.both, max(total.Number(), directed))
	}
	return total != nil || in != nil || out != nil
}

// amount takes a total and directions that stand apart for the same octets, unless a change of tariff lies between them. That is certain only if they are equal.
func (t *traffic) amount() (octets uint64, certain bool) {
	var marked uint64
	var restated bool
	certain = t.unmarked.agrees()
	for _, side := range t.sides {
		marked, certain = sum(marked, side.amount()), certain && side.agrees()
		restated = restated || t.unmarked.total > 0 && side.directed > 0 || t.unmarked.directed > 0 && side.total > 0
	}
	if restated {
		return max(marked, t.unmarked.amount()), certain && marked == t.unmarked.amount()
	}
	return sum(marked, t.unmarked.amount()), certain
}

func (t tally) amount() uint64 { return sum(t.both, max(t.total, t.directed)) }

func (t tally) agrees() bool { return t.total == t.directed || t.total == 0 || t.directed == 0 }

func (u Units) as(a diameter.Attribute) diameter.AVP {
	members := make(diameter.AVPs, 0, 64)
	for unit, counter := range counters {
		if u.named[unit] {
			members = append(members, counter.Number(uint64(u.amounts[unit]))...)
		}
	}
	return a.GroupOf(members)
}
