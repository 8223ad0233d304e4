package tariff

import (
	"math/bits"

	"example.com/rulebook/sdk"
)

// Which reservations cover a report.
//
// A network may be granted several services together and report on each, or the other way round. A part
// does not tell which services it stands for, so a report may take the wrong grant's cover. A group's
// reservations of one service are therefore a pool, with these rules:
//
//  1. Only a report under a grant's own name ends it. Until then it may claim what it has, and what it has lent. Afterwards, later requests have no claim on it.
//  2. A report draws on the grants that it ends, and then borrows from the oldest, so what is left lasts longest.
//  3. What is left of an ended grant repays the pool's loans, and only the rest is released.
//  4. No grant can claim more than its whole pool has, so a loan that nobody else could have meant is forgiven.
//  5. Nobody pays money while the pool holds bundled units: their holder gets that money as its cover instead.
//  6. An entry that can have meant no grant but its own borrows nothing, unless that grant has lent. What it draws is no loan.
//  7. Any other entry that outruns its own grant may have overshot it. It takes free bundled units first, and then its pool is in doubt:
//     no loan is forgiven, and each lender keeps a margin, the price of what it is owed, which is granted to nobody else.
//
// The gateway of release 1.1.0 filed services with no rating group under other groups. Where that matters,
// a session's groups are joined: they have one pool for each service.
//
//  8. There an entry borrows first from the grants that are near: those of its group, and of the group under which the other release's gateway files it.
//     What they do not cover may have had no grant, so rule 7 holds for it.
//
// The oldest grant may be another single service's, whose terms a single service can never have meant.
//
//  9. A single service that can have meant just one grant beside its own borrows from that first.
//     With two, or if its own has lent, its cover may have moved to any grant, and rule 2 stands.
//
// A session pays for a kilobyte at its first octet, and any of its entries may use the rest. So who pays does not tell whose cover is used.
//
//  10. Reports and loans count cover in octets. A reservation gives up a kilobyte at its first octet, and keeps the rest as its spare.
//     A kilobyte that is given up and not paid for is saved, for as long as the session's own spare falls short of its reservations'.

// coverWidth is how many reservations of one session a set can hold. Only the upgrade from release 1.1.0 gives one over sessionHolds.
const coverWidth = 64

// maxMargin, in millionths, keeps the sum of an account's margins from overflowing.
const maxMargin = 1e13

// oneService is the high half of a part that stands for just one service, and so shares none with another such part.
const oneService = 1

// A set has bit i for the reservation at place i of a cover.
type set = uint64

// first returns the lowest place in a set that is not empty. The mask spares shifts by it their checks.
func first(s set) uint { return uint(bits.TrailingZeros64(s)) & (coverWidth - 1) }

// last returns the highest.
func last(s set) uint { return uint(bits.Len64(s)-1) & (coverWidth - 1) }

// A cover is the reservations of one session, indexed so that the longest request fits in a command's fuel.
type cover struct {
	all       []*Reservation // oldest first
	indexes   []int          // of each in the account's list
	names     *names         // nil if there are no reservations
	ofService [services]set
	early     set         // those that were not granted to a later request, which this one may have overtaken
	ended     set         // by requests with lower numbers: they are kept for those that were overtaken
	lent      set         // before this request
	doubted   set         // at least one of each pool that is in doubt
	spent     set         // some of those that have no units left
	bundled   set         // those that outlast this request, and have bundled units
	keepers   set         // those that keep kilobytes for the session
	saved     Reservation // the kilobytes that were drawn and are not yet paid for
	joined    bool
	free      [services]int64 // the bundled units that nobody holds, and no entry has taken
	aside     aside           // the bundled units that the whole account held before this request
}

// A table finds the reservations that have a 32-bit key. It lists them under each byte of it, so the fuel does not depend on the keys.
type table [256][4]set

func (t *table) add(key uint32, bit set) {
	t[byte(key)][0] |= bit
	t[byte(key>>8)][1] |= bit
	t[byte(key>>16)][2] |= bit
	t[key>>24][3] |= bit
}

func (t *table) find(key uint32) set {
	return t[byte(key)][0] & t[byte(key>>8)][1] & t[byte(key>>16)][2] & t[key>>24][3]
}

// names finds reservations by their group, and by the halves of their part.
type names struct{ group, low, high table }

// find starts each entry's candidates as the reservations of its group, and its own as those with its name.
// It is a loop of its own, to save fuel.
func (n *names) find(demands []demand) {
	group, low, high := &n.group, &n.low, &n.high
	for i := range demands {
		d := &demands[i]
		g, p := uint64(d.Group), d.Part
		ofGroup := group[g&255][0] & group[g>>8&255][1] & group[g>>16&255][2] & group[g>>24&255][3]
		named := ofGroup & low[p&255][0] & low[p>>8&255][1] & low[p>>16&255][2] & low[p>>24&255][3]
		named &= high[p>>32&255][0] & high[p>>40&255][1] & high[p>>48&255][2] & high[p>>56][3]
		d.candidates, d.own = ofGroup, named
	}
}

// index fills c for a request with this number, which may be higher than all that have run.
func (c *cover) index(reservations []Reservation, s *Session, number uint32, latest bool) {
	if c.collect(reservations, s.ID); len(c.all) == 0 {
		return
	}
	n := &sdk.Slice[names](1)[:1][0]
	c.names = n
	bit := set(1)
	for _, r := range c.all {
		n.group.add(r.Group, bit)
		n.low.add(uint32(r.Part), bit)
		n.high.add(uint32(r.Part>>32), bit)
		c.ofService[r.Service%services] |= bit
		if r.Number <= number {
			c.early |= bit
		}
		if r.Ended && (latest || r.EndedBy < number) {
			c.ended |= bit
		}
		if r.Lent > 0 {
			if c.lent |= bit; r.Margin > 0 {
				c.doubted |= bit
			}
		}
		if r.Spare < 0 {
			c.keepers |= bit
		}
		bit <<= 1
	}
}

// collect finds a session's reservations.
func (c *cover) collect(reservations []Reservation, session uint64) {
	all, n := sdk.Slice[*Reservation](coverWidth)[:coverWidth], 0
	indexes := sdk.Slice[int](coverWidth)[:coverWidth]
	for i := range reservations {
		r := &reservations[i]
		if r.Bundled > 0 {
			c.aside.bundled[r.Service%services] += r.Bundled
		}
		if r.ID == session && r.Session {
			all[n], indexes[n] = r, i
			n++
		}
	}
	c.all, c.indexes = all[:n], indexes[:n]
}

// pool returns the reservations that may cover a usage of this service, given those of its group.
func (c *cover) pool(ofGroup set, service uint8) set {
	if c.joined {
		ofGroup = ^set(0)
	}
	return ofGroup & c.ofService[service%services]
}

// fromEarlierGateway reports whether the gateway of release 1.1.0 passed on a session's request. Later ones always name the receipt's life.
func (r *CreditRequest) fromEarlierGateway() bool { return r.Kept == 0 }

// mustJoin reports whether a usage may have its cover in another group: because the two releases' gateways
// may have filed it differently, or because a loan from such a time is still open.
func (a *account) mustJoin(c *cover, demands []demand) bool {
	if c.lent != 0 && c.all[bits.TrailingZeros64(c.lent)].madeBy(a.Joined) {
		return true
	}
	if len(c.all) == 0 || !c.all[0].madeBy(a.Earlier) {
		return false
	}
	for i := range demands {
		if demands[i].Group == 0 {
			return true
		}
	}
	return c.names.group.find(0) != 0
}

func (r *Reservation) madeBy(time uint32) bool { return r.Expires <= int64(time)+reservationLasts }

// match finds each entry's reservations, and ends those that it names. It makes no calls, which would double its fuel.
func (c *cover) match(demands []demand, formers []uint32, number uint32, fromEarlierGateway bool) {
	var ended set
	n, early, lent := c.names, c.early, c.lent
	n.find(demands)
	singles := n.high.find(oneService)
	singlesOfNoGroup := singles & n.group.find(0)
	for i := range demands {
		d := &demands[i]
		group, part := d.Group, d.Part
		ofGroup, named := d.candidates, d.own
		ended |= named & early
		pool := c.pool(ofGroup, d.service)
		own := pool & named & early
		others := pool &^ own
		if group != 0 && !fromEarlierGateway {
			others &= ofGroup
		}
		if part>>32 == oneService {
			others &^= singles
		}
		d.candidates, d.own, d.mayBorrow = pool, own&^c.ended, others|own&lent != 0 // rule 6
		if own != 0 && others&^named == 0 {
			d.mayBorrow = own&lent != 0 // it cannot have meant its next grant
		}
		d.near, d.hasOwn = pool, own != 0
		if pool&^ofGroup != 0 {
			if i < len(formers) && formers[i] != 0 {
				ofGroup |= n.group.find(formers[i])
			} else if fromEarlierGateway {
				ofGroup |= singlesOfNoGroup & n.low.find(group)
			}
			d.near = own | others&ofGroup
		} else if shared := others & early &^ c.ended; part>>32 == oneService && shared&(shared-1) == 0 && own&lent == 0 {
			d.meant = shared // rule 9
		}
	}
	for ; ended != 0; ended &= ended - 1 {
		c.all[first(ended)].end(number)
	}
}

// end notes that no request after this number can report on a reservation.
func (r *Reservation) end(number uint32) {
	if !r.Ended || number < r.EndedBy {
		r.Ended, r.EndedBy = true, number
	}
}

// findFree notes the free bundled units of rule 7.
func (a *account) findFree(c *cover, bundles bool) {
	for service := uint8(voice); service < services; service++ {
		if c.ofService[service] != 0 {
			c.free[service] = a.free(rating{service: service, bundles: bundles}, &c.aside)
		}
	}
}

// drawOwn draws each entry's usage on its own reservations, newest first, and then on the free bundled units.
// It makes no calls, to save fuel.
func (a *account) drawOwn(c *cover, demands []demand) {
	var spent set
	all := (*[coverWidth]*Reservation)(c.all[:coverWidth])
	for i := range demands {
		d := &demands[i]
		u := &d.usage
		for d.own&^spent != 0 && d.lacking > 0 {
			newest := last(d.own &^ spent)
			r := all[newest]
			taken, units := r.claim(d.lacking, d.size)
			if units = u.drawBundled(r, units); units > 0 {
				u.rate = blend(u.bought, u.rate, units, r.Rate)
				u.drawBought(r, units, a.hold(r.Rate, units))
			}
			if !d.mayBorrow {
				r.Lent -= taken // rule 6
			}
			if d.lacking -= taken; d.lacking > 0 {
				spent |= 1 << newest
			}
		}
		if !d.mayBorrow || d.lacking == 0 {
			continue
		}
		if d.hasOwn && !d.takeFree(&c.free[d.service%services]) {
			continue
		}
		if d.hasOwn || d.candidates&^c.early != 0 { // what it takes from a later grant may also have had no grant
			c.doubted |= d.candidates
		}
	}
	c.spent = spent
}

// borrow draws what each entry still lacks on the other reservations of its pool: the one that it meant, then the near ones, and oldest first.
// It makes no calls, to save fuel.
func (a *account) borrow(c *cover, demands []demand) {
	all, unspent := (*[coverWidth]*Reservation)(c.all[:coverWidth]), ^c.spent // at its full width, it needs no bounds checks
	for i := range demands {
		d := &demands[i]
		if !d.mayBorrow {
			continue
		}
		u := &d.usage
		for d.lacking > 0 {
			lenders := d.near & unspent
			if lenders == 0 {
				if d.near == d.candidates || !d.takeFree(&c.free[d.service%services]) { // rule 8
					break
				}
				d.near = d.candidates
				c.doubted |= d.candidates
				if lenders = d.candidates & unspent; lenders == 0 {
					break
				}
			}
			if d.meant&unspent != 0 {
				lenders = d.meant
			}
			r := all[first(lenders)]
			taken, units := r.claim(d.lacking, d.size)
			if units = u.drawBundled(r, units); units > 0 {
				u.rate = blend(u.bought, u.rate, units, r.Rate)
				u.drawBought(r, units, a.hold(r.Rate, units))
			}
			if d.lacking -= taken; d.lacking == 0 {
				break
			}
			unspent &^= lenders & -lenders
		}
	}
}

// takeFree covers an entry with the free bundled units of rule 7, and reports whether it still lacks any.
func (d *demand) takeFree(free *int64) (lacks bool) {
	if *free > 0 {
		units := min(divide(d.lacking+d.size-1, d.size), *free)
		*free -= units
		d.usage.bundled += units
		d.lacking = max(0, d.lacking-units*d.size)
	}
	return d.lacking > 0
}

// save takes from each entry the cover that it drew beyond the units that it pays for, bought units first.
// It makes no calls, to save fuel.
func (a *account) save(saved *Reservation, demands []demand) {
	bought, worth := saved.Bought, saved.Bought*saved.Rate
	for i := range demands {
		u := &demands[i].usage
		over := u.bundled + u.bought - u.uncovered
		if u.uncovered = max(0, -over); over <= 0 {
			continue
		}
		if over > u.bought {
			saved.Bundled += over - u.bought
			u.bundled -= over - u.bought
			over = u.bought
		}
		left := u.bought - over
		money := max(0, u.ceiling-a.hold(u.rate, left))
		bought, worth = bought+over, worth+over*u.rate
		u.bought, u.ceiling = left, u.ceiling-money
		saved.Held += money
	}
	saved.Bought, saved.Rate = bought, divide(worth, max(1, bought))
}

// drawSaved draws on the saved kilobytes for the entries that pay for more than they drew, but not for what had no cover.
// It makes no calls, to save fuel.
func (a *account) drawSaved(saved *Reservation, demands []demand) {
	for i := range demands {
		d := &demands[i]
		u := &d.usage
		if u.uncovered == 0 {
			continue
		}
		units := min(u.uncovered-d.whole(d.lacking), saved.units())
		if units <= 0 {
			continue
		}
		u.uncovered -= units
		if units = u.drawBundled(saved, units); units > 0 {
			u.rate = blend(u.bought, u.rate, units, saved.Rate)
			u.drawBought(saved, units, a.hold(saved.Rate, units))
		}
	}
}

// gather saves the kilobytes that some reservations have beyond the octets that they cover.
func (a *account) gather(c *cover, some set) {
	for ; some != 0; some &= some - 1 {
		if r := c.all[first(some)]; r.Spare < 0 {
			r.Spare += octetsPerKilobyte * a.move(divide(octetsPerKilobyte-1-r.Spare, octetsPerKilobyte), r, &c.saved)
		}
	}
}

// keepSaved keeps as many saved kilobytes as the awaited reservations' spare octets need beside the session's.
// The newest of those holds them, since it lasts longest.
func (a *account) keepSaved(c *cover, awaited set, s *Session) {
	var keeper *Reservation
	owed := -s.Spare
	for ; awaited != 0; awaited &= awaited - 1 {
		if r := c.all[first(awaited)]; r.Spare > 0 {
			keeper, owed = r, owed+r.Spare
		}
	}
	if owed > 0 {
		keeper.Spare -= octetsPerKilobyte * a.move(divide(owed+octetsPerKilobyte-1, octetsPerKilobyte), &c.saved, keeper)
	}
}

// move gives one reservation up to so many units of another's, and returns how many.
func (a *account) move(units int64, from, to *Reservation) int64 {
	var u usage
	units -= a.draw(&u, from, units)
	to.Bundled += u.bundled
	to.addBought(u.bought, u.rate, u.ceiling)
	return units
}

// releaseEnded removes a session's ended reservations, but for those on which a missing request may
// still report. It also removes those that can claim nothing, and returns how many the session then holds.
func (a *account) releaseEnded(t *Tariff, zone string, c *cover, s *Session) (holds int) {
	var awaited, lenders, keepers set
	missing := s.lastMissing()
	for i, r := range c.all {
		if s.Closed {
			r.end(s.Latest)
		}
		if !r.Ended || r.Number < missing {
			if awaited |= 1 << i; r.Lent > 0 {
				lenders |= 1 << i
			}
		}
	}
	var rates [services]int64
	for lenders != 0 {
		lender := c.all[first(lenders)]
		pool := c.pool(c.names.group.find(lender.Group), lender.Service)
		if pool&c.doubted != 0 && rates[lender.Service] == 0 {
			rates[lender.Service] = t.rateOf(lender.Service, zone, a.now)
		}
		keepers |= a.repay(c, pool, lenders&pool, pool&^awaited, rates[lender.Service])
		lenders &^= pool
	}
	a.gather(c, keepers)
	a.keepSaved(c, awaited&c.ofService[data], s)
	return a.keepOnly(c, awaited)
}

// keepOnly removes a session's reservations, but for those awaited that can claim something, and returns how many it kept.
// It moves the rest of the account's in runs, to save fuel.
func (a *account) keepOnly(c *cover, awaited set) (holds int) {
	all, gone, unmoved := a.Reservations, 0, 0
	for place, i := range c.indexes {
		if r := &all[i]; awaited>>place&1 == 0 || r.units()|r.Lent|r.Held|r.Spare == 0 {
			copy(all[unmoved-gone:], all[unmoved:i])
			gone, unmoved = gone+1, i+1
		} else if c.all[place] = &all[i-gone]; r.Bundled > 0 {
			c.bundled |= 1 << place
		}
	}
	copy(all[unmoved-gone:], all[unmoved:])
	a.Reservations = all[:len(all)-gone]
	return len(c.all) - gone
}

func (r *Reservation) units() int64 { return r.Bundled + r.Bought }

// repay gives a pool's lenders what is left of its reservations that are over, both newest first.
// It forgives what the rest of the pool could never repay or, if the pool is in doubt, sets margins at no less than the present rate.
// It returns the lenders that got more kilobytes than their octets need.
func (a *account) repay(c *cover, pool, lenders, over set, rate int64) (keepers set) {
	all := (*[coverWidth]*Reservation)(c.all[:coverWidth])
	total, size := int64(0), int64(1)
	if pool&c.ofService[data] != 0 {
		size = octetsPerKilobyte
	}
	inDoubt := pool&c.doubted != 0
	for ; pool != 0 && !inDoubt; pool &= pool - 1 {
		r := all[first(pool)]
		total += r.units()*size + r.Spare
	}
	for lenders != 0 {
		newest := last(lenders)
		lenders &^= 1 << newest
		r := all[newest]
		if !inDoubt {
			r.Lent = min(r.Lent, total-r.units()*size-r.Spare)
		}
		if over != 0 && r.Lent > 0 {
			var debt usage
			for over != 0 && r.Lent > 0 {
				from := all[last(over)]
				taken, units := from.claim(r.Lent, size)
				r.Spare += taken - units*size
				if units = debt.drawBundled(from, units); units > 0 {
					debt.rate = blend(debt.bought, debt.rate, units, from.Rate)
					debt.drawBought(from, units, a.hold(from.Rate, units))
				}
				if r.Lent -= taken; r.Lent > 0 {
					over &^= 1 << last(over)
				}
			}
			r.Bundled += debt.bundled
			r.addBought(debt.bought, debt.rate, debt.ceiling)
			if r.Spare < 0 {
				keepers |= 1 << newest
			}
		}
		if inDoubt {
			r.Margin = min(a.hold(max(rate, r.Rate), divide(r.Lent+size-1, size)), maxMargin*a.micro)
		}
	}
	return keepers
}

// exchange covers each entry with its service's unreserved units. For the bought units that are left, it takes bundled ones from
// the entry's pool, oldest first, and leaves as many bought ones in their place, at the price that the entry would have paid.
// It returns how many bundled units it found, of both kinds. It makes no calls, to save fuel.
func (a *account) exchange(c *cover, demands []demand, unreserved [services]int64, aside *aside) (covered [services]int64) {
	var taken [services]int64
	var held int64
	all, holders := c.all[:coverWidth], c.bundled
	for i := range demands {
		d := &demands[i]
		u, service := &d.usage, d.service%services
		if !d.bundles || unreserved[service] < 0 {
			continue
		}
		most := u.bought
		if unreserved[service] > 0 {
			d.free = min(u.unbundled(), unreserved[service])
			unreserved[service] -= d.free
			covered[service] += d.free
			most = min(most, u.unbundled()-d.free)
		}
		for most > 0 && d.candidates&holders != 0 {
			oldest := first(d.candidates & holders)
			r := all[oldest]
			units, rate := min(most, r.Bundled), min(u.rate, d.rate)
			money := min(u.ceiling, a.hold(rate, units))
			r.addBought(units, rate, money)
			if r.Bundled -= units; r.Bundled == 0 {
				holders &^= 1 << oldest
			}
			u.bought -= units
			u.ceiling -= money
			taken[service] += units
			held += money
			most -= units
		}
	}
	aside.held += held
	for service, units := range taken {
		aside.bundled[service] -= units
		covered[service] += units
	}
	return covered
}

func (r *Reservation) addBought(units, rate, money int64) {
	if units > 0 {
		r.Rate = blend(r.Bought, r.Rate, units, rate)
		r.Bought += units
		r.Held += money
	}
}
