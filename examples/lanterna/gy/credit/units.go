package credit

import (
	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/diameter"
)

// readUnits adds up every group of an attribute.
func readUnits(avps diameter.AVPs, a diameter.Attribute) (u charging.Units) {
	var octets traffic
	var named bool
	for v := range avps.All(a) {
		group := v.Members()
		for _, unit := range [...]charging.Unit{charging.Events, charging.Seconds} {
			if counter := group.Find(counters[unit]); counter != nil {
				u.Add(counter.Number(), unit)
			}
		}
		if amount := group.Find(money); amount != nil {
			u.Add(min(1, amount.Members().Group(unitValue).Number(valueDigits)), charging.Money)
		}
		named = octets.add(group) || named
	}
	if amount, certain := octets.amount(); named {
		u.Add(amount, charging.Octets)
		u.Unclear = !certain
	}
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
	total, in, out := group.Find(counters[charging.Octets]), group.Find(inputOctets), group.Find(outputOctets)
	to := &t.unmarked
	if side := group.Find(tariffChange); side != nil {
		to = &t.sides[min(side.Number(), 2)]
	}
	switch directed := charging.Sum(in.Number(), out.Number()); {
	case total.Number() == 0:
		to.directed = charging.Sum(to.directed, directed)
	case directed == 0:
		to.total = charging.Sum(to.total, total.Number())
	default:
		to.both = charging.Sum(to.both, max(total.Number(), directed))
	}
	return total != nil || in != nil || out != nil
}

// amount takes a total and directions that stand apart for the same octets, unless a change of tariff lies between them. That is certain only if they are equal.
func (t *traffic) amount() (octets uint64, certain bool) {
	var marked uint64
	var restated bool
	certain = t.unmarked.agrees()
	for _, side := range t.sides {
		marked, certain = charging.Sum(marked, side.amount()), certain && side.agrees()
		restated = restated || t.unmarked.total > 0 && side.directed > 0 || t.unmarked.directed > 0 && side.total > 0
	}
	if restated {
		return max(marked, t.unmarked.amount()), certain && marked == t.unmarked.amount()
	}
	return charging.Sum(marked, t.unmarked.amount()), certain
}

func (t tally) amount() uint64 { return charging.Sum(t.both, max(t.total, t.directed)) }

func (t tally) agrees() bool { return t.total == t.directed || t.total == 0 || t.directed == 0 }

func unitsAs(a diameter.Attribute, u charging.Units) diameter.AVP {
	members := make(diameter.AVPs, 0, 64)
	for unit, counter := range counters {
		if unit := charging.Unit(unit); u.Names(unit) {
			members = append(members, counter.Number(uint64(u.Of(unit)))...)
		}
	}
	return a.GroupOf(members)
}
