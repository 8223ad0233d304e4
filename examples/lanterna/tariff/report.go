package tariff

import (
	"math/bits"

	"example.com/rulebook/sdk"
)

// What a session's request reports: it is drawn from the grants, those that it ends are released, and then it is paid.

// A bill is what a request has reported, in the tariff's units.
type bill struct {
	bundled, bought [services]int64 // within the grants
	owed            int64           // stored money for the bought units, at their grants' prices
	excess          [services]int64 // beyond the grants
}

// draw takes what each entry has used from the one grant that can cover it, and ends the grants that the entries name.
func (a *account) draw(q *quotas, demands []demand, b *bill) {
	spare := a.spare()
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
		ofGroup, own := q.named(d.ServiceUse)
		sources := own & q.inForce[service]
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
	a.setSpare(spare)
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

// spareID names the entry of Remainders. It is arbitrary, so that after a rollback the rules of release 1.2.0 take it for no real session's.
const spareID = 0x9E3779B97F4A7C15

// spare is the octets that the account has paid for and not used, beside those of its grants.
func (a *account) spare() (octets int64) {
	for i := range a.Remainders {
		octets += a.Remainders[i].Spare
	}
	return octets
}

func (a *account) setSpare(octets int64) {
	a.Remainders = nil
	if octets > 0 {
		a.Remainders = append(sdk.Slice[Session](1), Session{ID: spareID, Spare: octets})
	}
}

func (a *account) addSpare(octets int64) {
	if octets > 0 {
		a.setSpare(a.spare() + octets)
	}
}
