package tariff

import "example.com/rulebook/sdk"

// What a session's request asks for. Each entry gets units or a refusal.

// restatedLasts is the seconds that a grant must outlast to be restated. Half are for its use, and half for its report.
const restatedLasts = 60

// A granting is one request's round of grants.
type granting struct {
	*account
	*quotas
	request *CreditRequest
	reply   *Credit
	aside   *aside
	room    int            // for more reservations
	spent   [services]bool // the account can pay for no more of a service
}

// grantAll answers each entry that wants something.
func (a *account) grantAll(r *CreditRequest, demands []demand, reply *Credit, aside *aside) {
	g := granting{account: a, quotas: a.quotasOf(r), request: r, reply: reply, aside: aside}
	g.room = min(sessionHolds-len(g.all), a.limit()-aside.ofSessions)
	if most := min(g.room, len(demands)); most > cap(a.Reservations)-len(a.Reservations) {
		a.Reservations = append(sdk.Slice[Reservation](len(a.Reservations)+most), a.Reservations...) // or appending would use the heap
	}
	for i := range demands {
		if d := &demands[i]; d.wants() {
			d.refusal = g.grant(d, &reply.Grants[i])
		}
	}
}

// grant gives an entry its quota, unless a later report could not tell that from another.
func (g *granting) grant(d *demand, given *Grant) (refusal error) {
	if d.isList() {
		return errAmbiguousQuota
	}
	own := g.withPart(d.Part)
	rivals := g.group.find(d.Group) & g.inForceLater[d.service%services]
	if d.Part != 0 {
		rivals &= own | g.wholeGroup
	}
	switch {
	case rivals != 0:
		return g.restate((rivals & own).newest(), d, given)
	case g.room <= 0:
		return errTooManyReservations
	case g.spent[d.service%services]:
		return errInsufficientFunds
	}
	label := Reservation{ID: g.request.Session, Session: true, Group: d.Group, Part: d.Part, Number: g.number}
	units, most := g.reserve(d.rating, label, d.whole(d.Want), g.free(d.rating, g.aside), g.aside)
	g.spent[d.service%services] = units == most
	if units == 0 {
		return errInsufficientFunds
	}
	g.add(&g.Reservations[len(g.Reservations)-1])
	g.room--
	given.Units, given.Final = min(d.Want, units*d.size), units == most
	return nil
}

// restate tells an overtaken request of the grant that a later one got under the same name. Any other rival is refused.
func (g *granting) restate(namesake set, d *demand, given *Grant) (refusal error) {
	if namesake == 0 {
		return errAmbiguousQuota
	}
	rival := g.at(namesake)
	if rival.Ended || rival.Number <= g.number {
		return errAmbiguousQuota
	}
	lasts := rival.Expires - g.now
	if lasts <= restatedLasts {
		return errAmbiguousQuota
	}
	given.Units = min(d.Want, rival.cover(d.size))
	g.reply.ValidFor = min(g.reply.ValidFor, lasts/2)
	return nil
}
