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

// coverWidth is how many reservations of one session a set can hold. Only in the upgrade from release 1.1.0 does one have over sessionHolds.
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
	early     set // those that were not granted to a later request, which this one may have overtaken
	ended     set // by requests with lower numbers, as far as that is known: they are kept for those that were overtaken
	lent      set // before this request
	doubted   set // at least one of each pool that is in doubt
	spent     set // some of those that have no units left
	bundled   set // those that outlast this request, and have bundled units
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
		if r.Ended {
			c.ended |= bit
		}
		if r.Lent > 0 {
			if c.lent |= bit; r.Margin > 0 {
				c.doubted |= bit
			}
		}
		bit <<= 1
	}
	if !latest {
		c.ended = c.replaced(c.ended & c.early)
	}
}

// replaced returns those of some reservations whose name has a newer early grant with a higher number. The request for that grant ended them.
func (c *cover) replaced(some set) (replaced set) {
	for n := c.names; some != 0; {
		r := c.all[first(some)]
		named := c.early & n.group.find(r.Group) & n.low.find(uint32(r.Part)) & n.high.find(uint32(r.Part>>32))
		var highest uint32
		for s := named; s != 0; s &^= 1 << last(s) {
			if number := c.all[last(s)].Number; number < highest {
				replaced |= some & (1 << last(s))
			} else {
				highest = number
			}
		}
		some &^= named
	}
	return replaced
}

// collect finds a session's reservations.
func (c *cover) collect(reservations []Reservation, session uint64) {
	all, n := sdk.Slice[*Reservation](coverWidth)[:coverWidth], 0
	indexes := sdk.Slice[int](coverWidth)[:coverWidth]
	for i := range reservations {
		r := &reservations[i]
		c.aside.bundled[r.Service%services] += r.Bundled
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
func (c *cover) match(demands []demand, formers []uint32, fromEarlierGateway bool) {
	var ended set
	n, early, lent := c.names, c.early, c.lent
	singles := n.high.find(oneService)
	singlesOfNoGroup := singles & n.group.find(0)
	for i := range demands {
		d := &demands[i]
		group, part := d.Group, d.Part
		ofGroup := n.group.find(group)
		named := ofGroup & n.low.find(uint32(part)) & n.high.find(uint32(part>>32))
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
		c.all[first(ended)].Ended = true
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
	for i := range demands {
		d := &demands[i]
		u := &d.usage
		for d.own&^spent != 0 && u.uncovered > 0 {
			newest := last(d.own &^ spent)
			r := c.all[newest]
			lent := r.Lent
			u.drawBundled(r)
			if bought := min(u.uncovered, r.Bought); bought > 0 {
				u.rate = blend(u.bought, u.rate, bought, r.Rate)
				u.drawBought(r, bought, a.hold(r.Rate, bought))
			}
			if !d.mayBorrow {
				r.Lent = lent // rule 6
			}
			if u.uncovered > 0 {
				spent |= 1 << newest
			}
		}
		if !d.mayBorrow || u.uncovered == 0 {
			continue
		}
		if d.hasOwn && !u.takeFree(&c.free[d.service%services]) {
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
	all, spent := c.all[:coverWidth], c.spent // at its full width, it needs no bounds checks
	for i := range demands {
		d := &demands[i]
		if !d.mayBorrow {
			continue
		}
		u := &d.usage
		for from := d.near; u.uncovered > 0; {
			if from&^spent == 0 {
				if from == d.candidates {
					break
				}
				if from = d.candidates; !u.takeFree(&c.free[d.service%services]) { // rule 8
					break
				}
				if c.doubted |= from; from&^spent == 0 {
					break
				}
			}
			lenders := from &^ spent
			if d.meant&^spent != 0 {
				lenders = d.meant
			}
			r := all[first(lenders)]
			u.drawBundled(r)
			if bought := min(u.uncovered, r.Bought); bought > 0 {
				u.rate = blend(u.bought, u.rate, bought, r.Rate)
				u.drawBought(r, bought, a.hold(r.Rate, bought))
			}
			if u.uncovered == 0 {
				break
			}
			spent |= lenders & -lenders
		}
	}
}

// takeFree covers a usage with the free bundled units of rule 7, and reports whether it still lacks any.
func (u *usage) takeFree(free *int64) (lacks bool) {
	units := min(u.uncovered, *free)
	*free -= units
	u.bundled += units
	u.uncovered -= units
	return u.uncovered > 0
}

// releaseEnded removes a session's ended reservations, but for those on which a missing request may
// still report. It also removes those that can claim nothing, and returns how many the session then holds.
func (a *account) releaseEnded(t *Tariff, zone string, c *cover, s *Session) (holds int) {
	var awaited, lenders set
	missing := s.lastMissing()
	for i, r := range c.all {
		if r.Ended = r.Ended || s.Closed; !r.Ended || r.Number < missing {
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
		a.repay(c, pool, lenders&pool, pool&^awaited, rates[lender.Service])
		lenders &^= pool
	}
	return a.keepOnly(c, awaited)
}

// keepOnly removes a session's reservations, but for those awaited that can claim something, and returns how many it kept.
// It moves the rest of the account's in runs, to save fuel.
func (a *account) keepOnly(c *cover, awaited set) (holds int) {
	all, gone, unmoved := a.Reservations, 0, 0
	for place, i := range c.indexes {
		if r := &all[i]; awaited>>place&1 == 0 || r.units()+r.Lent+r.Held == 0 {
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
func (a *account) repay(c *cover, pool, lenders, over set, rate int64) {
	var total int64
	inDoubt := pool&c.doubted != 0
	for ; pool != 0 && !inDoubt; pool &= pool - 1 {
		total += c.all[first(pool)].units()
	}
	for lenders != 0 {
		newest := last(lenders)
		lenders &^= 1 << newest
		r := c.all[newest]
		debt := usage{uncovered: r.Lent}
		if !inDoubt {
			debt.uncovered = min(r.Lent, total-r.units())
		}
		for over != 0 && debt.uncovered > 0 {
			from := bits.Len64(over) - 1
			if a.draw(&debt, c.all[from]); debt.uncovered > 0 {
				over &^= 1 << from
			}
		}
		r.Lent = debt.uncovered
		r.Bundled += debt.bundled
		r.addBought(debt.bought, debt.rate, debt.ceiling)
		if inDoubt {
			r.Margin = min(a.hold(max(rate, r.Rate), r.Lent), maxMargin*a.micro)
		}
	}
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
