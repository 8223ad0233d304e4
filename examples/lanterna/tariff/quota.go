package tariff

import (
	"math/bits"

	"example.com/rulebook/sdk"
)

// A session has one quota for each name: a whole rating group, or one service of it. Voice, SMS and data each have
// their own names, since a report says which of them it counts. This file finds a name's grants.

// isList reports whether an entry names several services. They may overlap any others, so they are granted nothing.
func (s *ServiceUse) isList() bool { return s.Part != 0 && s.Part>>32 != 1 }

// namesOneService reports whether a part is that of a service's grant, or of an interim report on it.
func namesOneService(part uint64) bool { return part>>32|4 == InterimPart>>32 }

// cover is how much a grant has left, in the caller's units.
func (r *Reservation) cover(size int64) int64 { return (r.Bundled+r.Bought)*size + r.Spare }

// end notes that no request with a higher number reports on a grant.
func (r *Reservation) end(number uint32) {
	if !r.Ended || number < r.EndedBy {
		r.Ended, r.EndedBy = true, number
	}
}

// A set has bit i for grant i of a session. These rules let a session hold 32, and no stored one has over 64.
type set uint64

// oldest and newest return a set of one, or an empty set if s is empty.
func (s set) oldest() set { return s & -s }
func (s set) newest() set { return set(uint64(1) << 63 >> bits.LeadingZeros64(uint64(s))) }

// A table finds the grants that have a 32-bit key. It lists them under each byte of it, so the fuel does not depend on the keys.
// Searching the grants for each entry would take more fuel than the longest request has.
type table [256][4]set

func (t *table) add(key uint32, grant set) {
	t[byte(key)][0] |= grant
	t[byte(key>>8)][1] |= grant
	t[byte(key>>16)][2] |= grant
	t[key>>24][3] |= grant
}

func (t *table) find(key uint32) set {
	return t[byte(key)][0] & t[byte(key>>8)][1] & t[byte(key>>16)][2] & t[key>>24][3]
}

// quotas are the grants of one session, as one request sees them.
type quotas struct {
	all    []*Reservation // oldest first
	number uint32         // of the request

	group, part        table
	wholeGroup, single set           // those of a whole group, and those of one service
	noGroup            set           // those of group 0
	inForce            [services]set // when the network made the request
	inForceLater       [services]set // for some request with a higher number
}

func (a *account) quotasOf(r *CreditRequest) *quotas {
	q := &sdk.Slice[quotas](1)[:1][0]
	q.all, q.number = sdk.Slice[*Reservation](2*sessionHolds), r.Number
	all := a.Reservations
	for i := range all {
		if g := &all[i]; g.ID == r.Session && g.Session {
			q.add(g)
		}
	}
	return q
}

func (q *quotas) add(g *Reservation) {
	grant := set(1) << len(q.all)
	q.all = append(q.all, g)
	q.group.add(g.Group, grant)
	if g.Group == 0 {
		q.noGroup |= grant
	}
	switch {
	case g.Part == 0:
		q.wholeGroup |= grant
	case g.Part>>32 == 1:
		q.single |= grant
		q.part.add(uint32(g.Part), grant)
	}
	if g.Number <= q.number && (!g.Ended || q.number <= g.EndedBy) {
		q.inForce[g.Service%services] |= grant
	}
	if !g.Ended || q.number < g.EndedBy {
		q.inForceLater[g.Service%services] |= grant
	}
}

// withPart returns the grants that have this part, of any rating group.
func (q *quotas) withPart(part uint64) set {
	switch {
	case part == 0:
		return q.wholeGroup
	case namesOneService(part):
		return q.part.find(uint32(part))
	}
	return 0 // A list is granted nothing.
}

// meantBy returns the grants that an entry may mean, given those of its group and those with its part.
// A network may leave the rating group or the service out of a name.
func (q *quotas) meantBy(use *ServiceUse, ofGroup, withPart set) set {
	meant := ^set(0)
	if use.Group != 0 {
		meant = ofGroup | q.noGroup
	}
	if namesOneService(use.Part) {
		meant &= withPart | ^q.single
	}
	return meant
}

// at returns the grant in a set of one.
func (q *quotas) at(one set) *Reservation { return q.all[bits.TrailingZeros64(uint64(one))] }
