package tariff

import "math/bits"

// What a session's request reports: it is drawn from the grants, those that it ends are released, and then it is paid.

// A bill is what a request has reported, in the tariff's units.
type bill struct {
	bundled, bought [services]int64 // within the grants
	owed            int64           // stored money for the bought units, at their grants' prices
	excess          [services]int64 // beyond the grants
}

// reports returns the entries as they are to be charged. One that only another service's grant covers is recounted in the unit of that,
// since its rating group may have been given a new service meanwhile.
func (q *quotas) reports(demands []demand, grants []Grant) ([]demand, error) {
	inForce := q.inForce[voice] | q.inForce[sms] | q.inForce[data]
	reports := demands
	for i := range demands {
		d := &demands[i]
		if d.Part != SumPart && (len(d.Others) == 0 || q.inForce[d.service%services] == inForce) || d.void {
			continue
		}
		ofGroup := q.group.find(d.Group)
		if d.Part == SumPart && ofGroup&inForce&^q.wholeGroup != 0 {
			return nil, errBadServices
		}
		if service, used := q.recount(d, ofGroup&(q.withPart(d.Part)|q.wholeGroup)); service != 0 {
			if &reports[0] == &demands[0] {
				reports = clone(demands)
			}
			reports[i].service, reports[i].size, reports[i].used = service, sizeOf(service), used
			grants[i].Recounted = true
		}
	}
	return reports, nil
}

// recount returns what an entry has counted in the unit of one of these grants, unless one has its own unit. Otherwise it returns zeros.
func (q *quotas) recount(d *demand, grants set) (service uint8, used int64) {
	if grants&q.inForce[d.service%services] != 0 {
		return 0, 0
	}
	for _, other := range d.others() {
		if code := serviceCode(other.Service); grants&q.inForce[code%services] != 0 && uint64(other.Used) <= uint64(maxUnits*sizeOf(code)) {
			return code, other.Used
		}
	}
	return 0, 0
}

// draw takes what each entry has used from the one grant that can cover it, and ends the grants that the entries name.
func (a *account) draw(q *quotas, demands []demand, b *bill) {
	spare := *a.spare()
	var ending set
	for i := range demands {
		d := &demands[i]
		if d.void {
			continue
		}
		service, lack := d.service%services, d.used
		if service == data {
			prepaid := min(lack, spare)
			lack -= prepaid
			spare -= prepaid
		}
		ofGroup := q.group.find(d.Group)
		sources := ofGroup & q.withPart(d.Part) & q.inForce[service]
		ending |= sources
		if sources == 0 {
			sources = ofGroup & q.wholeGroup & q.inForce[service]
		}
		if sources != 0 && lack > 0 {
			lack -= a.drawFrom(q.newest(sources), lack, d.size, b)
		}
		excess := d.whole(lack)
		b.excess[service] += excess
		spare += excess*d.size - lack
	}
	*a.spare() = spare
	for ; ending != 0; ending &= ending - 1 {
		q.all[bits.TrailingZeros64(uint64(ending))].end(q.number)
	}
}

// drawFrom bills as much of a usage as a grant covers, and returns that much. A kilobyte is paid for at its first octet, and the grant keeps its rest.
func (a *account) drawFrom(g *Reservation, used, size int64, b *bill) (covered int64) {
	covered = min(used, g.cover(size))
	units := divide(max(0, covered-g.Spare)+size-1, size)
	g.Spare += units*size - covered
	bundled, bought := g.take(units)
	cost := min(g.Held, a.cost(g.Rate, bought))
	g.Held -= cost
	b.bundled[g.Service%services] += bundled
	b.bought[g.Service%services] += bought
	b.owed += cost
	return covered
}

// releaseOver removes a session's grants that are over. It moves the account's others in runs, to save fuel.
func (a *account) releaseOver(s *Session, stray bool) {
	all, gone, unmoved, spare := a.Reservations, 0, 0, int64(0)
	for i := range all {
		g := &all[i]
		if g.ID != s.ID || !g.Session {
			continue
		}
		if s.Closed {
			g.end(s.Latest)
		}
		usedUp := g.Bundled+g.Bought+g.Spare == 0
		awaited := !g.Ended || stray || s.awaits(g.Number, g.EndedBy) // nothing tells which requests a forgotten session lacks
		if usedUp || !awaited {
			spare += g.Spare
			copy(all[unmoved-gone:], all[unmoved:i])
			gone, unmoved = gone+1, i+1
		}
	}
	if gone > 0 {
		copy(all[unmoved-gone:], all[unmoved:])
		a.Reservations = all[:len(all)-gone]
		a.addSpare(spare)
	}
}

// ruinous is a debt, in billionths, that empties any balance and fills the overrun. A greater one could overflow.
const ruinous = 3 * maxTotal * 1000

// payBill charges the grants' own prices, and for the excess the free bundles and then the price of the moment.
func (a *account) payBill(b *bill, ratings *[services]rating, aside *aside) {
	a.collect(b.owed)
	for service := uint8(voice); service < services; service++ {
		if granted := b.bundled[service] + b.bought[service]; granted > 0 {
			a.use(service, granted, b.bundled[service])
		}
		if excess := b.excess[service]; excess > 0 {
			r := ratings[service]
			free := min(excess, a.free(r, aside))
			a.use(service, excess, free)
			a.collect(a.cost(r.rate, min(excess-free, divide(ruinous, r.rate))))
		}
	}
}
