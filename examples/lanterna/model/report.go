package model

import "slices"

// A report is what one request of a session has used, on its way through steps 4 to 6.
type report struct {
	*account
	session   *Session
	number    uint32
	kept      uint32
	entries   []entry
	joined    bool
	newest    bool
	bills     []bill      // one for each entry
	savings   reservation // whole kilobytes that were drawn, and that no entry must pay for
	inDoubt   map[pool]bool
	prices    [data + 1]int64 // of this moment in the command's zone, by service
	allowance [data + 1]int64 // the free units that entries may use before they borrow, by service
}

// A bill is one entry's draw, and what it has yet to find cover for.
type bill struct {
	draw
	lack  int64 // the usage that nothing has covered, in octets if it is data
	count int64 // the units that the entry must pay for
	left  int64 // those of them that the draw does not have, once it is rounded
}

// A pool names the reservations of a session that cover each other.
type pool struct {
	group   uint32
	service uint8
}

// newReport decides whether a request is joined, and notes in the account if it is.
func (c *command) newReport(a *account, s *Session, args *CreditControlArgs, entries []entry, newest bool) *report {
	var old, lent bool
	groupless := slices.ContainsFunc(entries, func(e entry) bool { return e.group == 0 })
	for _, i := range a.find(s.owns) {
		r := a.reservations[i]
		groupless = groupless || r.Group == 0
		old = old || r.Expires <= int64(a.earlier)+reservationLife
		lent = lent || r.Lent > 0 && r.Expires <= int64(a.joined)+reservationLife
	}
	joined := old && groupless || lent
	if joined {
		a.joined = uint32(c.now)
	}
	p := &report{
		account: a, session: s, number: args.Number, kept: args.Kept, entries: entries, joined: joined, newest: newest,
		bills: make([]bill, len(entries)), savings: reservation{Service: data}, inDoubt: map[pool]bool{},
	}
	for service := voice; service <= data; service++ {
		t, _ := termsOf(c.version, c.now, serviceNames[service], args.Zone) // the zone has been checked
		p.prices[service], p.allowance[service] = t.rate, a.free(t)
	}
	for _, r := range a.reservations {
		if s.owns(r) && r.Margin > 0 {
			p.inDoubt[p.poolOf(r.Group, r.Service)] = true
		}
	}
	return p
}

// run does steps 4 to 6, and returns how many reservations it removed.
func (p *report) run() (removed int) {
	p.reservations = slices.Clone(p.reservations) // the steps change this copy in place
	borrows, meant := make([]bool, len(p.entries)), make([][]int, len(p.entries))
	for i, e := range p.entries {
		borrows[i], meant[i] = p.mayBorrow(e), p.meant(e)
	}
	p.gather(p.find(p.session.owns))
	for i, e := range p.entries {
		p.drawOwn(e, &p.bills[i], borrows[i])
		if borrows[i] {
			p.overshoot(e, &p.bills[i])
		}
	}
	for i, e := range p.entries {
		if borrows[i] {
			p.borrow(e, &p.bills[i], meant[i])
		}
	}
	p.round()
	p.end()
	repaid := map[pool]bool{}
	for _, i := range p.find(p.session.owns) {
		if id := p.poolOf(p.reservations[i].Group, p.reservations[i].Service); !repaid[id] {
			repaid[id] = true
			p.repay(id)
		}
	}
	p.backSpares()
	before := len(p.reservations)
	p.removeSpent()
	for i, e := range p.entries {
		b := &p.bills[i]
		p.exchange(e, b)
		p.settle(e.terms, b.draw, b.left)
	}
	return before - len(p.reservations)
}

func (p *report) poolOf(group uint32, service uint8) pool {
	if p.joined {
		return pool{service: service}
	}
	return pool{group, service}
}

// members returns the places of a pool's reservations, oldest first.
func (p *report) members(id pool) []int {
	return p.find(func(r reservation) bool { return p.session.owns(r) && p.poolOf(r.Group, r.Service) == id })
}

func (p *report) early(r reservation) bool { return r.Number <= p.number }

// names reports whether an entry reports on a reservation, whatever their services.
func (p *report) names(e entry, r reservation) bool {
	return p.session.owns(r) && p.early(r) && r.Group == e.group && r.Part == e.part
}

// own returns the places of an entry's own reservations, oldest first.
func (p *report) own(e entry) []int {
	return p.find(func(r reservation) bool { return p.names(e, r) && r.Service == e.service })
}

// past reports whether the reservation at a place has ended, and the request cannot have been reporting on it. It is asked before step 5.
func (p *report) past(i int) bool {
	r := p.reservations[i]
	return r.Ended && (p.newest || r.EndedBy < p.number)
}

// gather moves to the savings the whole kilobytes that the reservations at these places have beyond their cover.
func (p *report) gather(places []int) {
	for _, i := range places {
		if r := &p.reservations[i]; r.Spare < 0 {
			moved := r.moveTo(&p.savings, whole(data, -r.Spare))
			r.Spare += moved * size(data)
		}
	}
}

// drawOn claims what an entry lacks from the reservation at a place.
func (p *report) drawOn(i int, b *bill) {
	gave, _ := b.claim(&p.reservations[i], b.lack)
	b.lack -= gave
}

func (p *report) drawOwn(e entry, b *bill, mayBorrow bool) {
	b.lack, b.count = e.used, e.used
	if e.service == data {
		b.count = p.session.kilobytes(e.used)
	}
	for _, i := range slices.Backward(p.own(e)) {
		if p.past(i) {
			continue
		}
		lent := p.reservations[i].Lent
		p.drawOn(i, b)
		if !mayBorrow {
			p.reservations[i].Lent = lent
		}
	}
}

// single reports whether a part stands for just one service.
func single(part uint64) bool { return 1<<32 <= part && part < 1<<33 }

// other reports whether a reservation of an entry's pool, which is not its own, is one of its others.
func (p *report) other(e entry, r reservation) bool {
	otherGroup := e.group != 0 && p.kept > 0 && r.Group != e.group
	return !otherGroup && !(single(e.part) && single(r.Part))
}

// others returns the places of an entry's others, oldest first.
func (p *report) others(e entry) []int {
	return slices.DeleteFunc(p.members(p.poolOf(e.group, e.service)), func(i int) bool {
		return p.names(e, p.reservations[i]) || !p.other(e, p.reservations[i])
	})
}

// hasLent reports whether one of an entry's own has lent.
func (p *report) hasLent(e entry) bool {
	return slices.ContainsFunc(p.own(e), func(i int) bool { return p.reservations[i].Lent > 0 })
}

// inOneGroup reports whether every reservation of an entry's pool has the entry's group.
func (p *report) inOneGroup(e entry) bool {
	return !slices.ContainsFunc(p.members(p.poolOf(e.group, e.service)), func(i int) bool { return p.reservations[i].Group != e.group })
}

// mayBorrow reports whether an entry has others beside its later grants, or one of its own has lent. It is asked before any draw.
func (p *report) mayBorrow(e entry) bool {
	hasOwn := len(p.own(e)) > 0
	return p.hasLent(e) || slices.ContainsFunc(p.others(e), func(i int) bool {
		r := p.reservations[i]
		laterGrant := hasOwn && r.Group == e.group && r.Part == e.part
		return !laterGrant
	})
}

// meant returns the place of the shared grant that an entry meant, or none. It is asked before any draw.
func (p *report) meant(e entry) []int {
	if !single(e.part) || !p.inOneGroup(e) || p.hasLent(e) {
		return nil
	}
	shared := slices.DeleteFunc(p.others(e), func(i int) bool { return !p.early(p.reservations[i]) || p.past(i) })
	if len(shared) != 1 {
		return nil
	}
	return shared
}

// near returns the places of the reservations that are near an entry, oldest first.
func (p *report) near(e entry) []int {
	members := p.members(p.poolOf(e.group, e.service))
	if p.inOneGroup(e) {
		return members
	}
	return slices.DeleteFunc(members, func(i int) bool {
		r := p.reservations[i]
		refiled := r.Group == e.former
		if e.former == 0 {
			refiled = p.kept == 0 && r.Group == 0 && r.Part == 1<<32+uint64(e.group)
		}
		isNear := p.names(e, r) || p.other(e, r) && (r.Group == e.group || refiled)
		return !isNear
	})
}

// spendAllowance covers as much of what an entry lacks as the allowance can.
func (p *report) spendAllowance(e entry, b *bill) {
	k := min(whole(e.service, b.lack), p.allowance[e.service])
	p.allowance[e.service] -= k
	b.bundled += k
	b.lack = max(0, b.lack-k*size(e.service))
}

// overshoot spends the allowance on what an entry's own did not cover, and puts its pool in doubt if that is too little.
func (p *report) overshoot(e entry, b *bill) {
	hasOwn := len(p.own(e)) > 0
	if hasOwn {
		p.spendAllowance(e, b)
	}
	id := p.poolOf(e.group, e.service)
	hasLater := slices.ContainsFunc(p.members(id), func(i int) bool { return !p.early(p.reservations[i]) })
	if b.lack > 0 && (hasOwn || hasLater) {
		p.inDoubt[id] = true
	}
}

// borrow continues an entry's draw on the grant that it meant, and then on what is near it.
// If its pool has more, it goes on to the allowance, and then the whole pool.
func (p *report) borrow(e entry, b *bill, meant []int) {
	id := p.poolOf(e.group, e.service)
	near, members := p.near(e), p.members(id)
	for _, i := range slices.Concat(meant, near) {
		p.drawOn(i, b)
	}
	if len(near) == len(members) {
		return
	}
	if p.spendAllowance(e, b); b.lack > 0 {
		p.inDoubt[id] = true
		for _, i := range members {
			p.drawOn(i, b)
		}
	}
}

// round moves to the savings the units that draws have beyond their counts, makes up from there
// those that have cover but too few units, and counts every draw.
func (p *report) round() {
	s := &p.savings
	worth := s.Bought * s.Rate
	for i := range p.bills {
		b := &p.bills[i]
		over := b.units() - b.count
		b.left = max(0, -over)
		if over <= 0 {
			continue
		}
		m := min(over, b.bought)
		b.bought, s.Bought = b.bought-m, s.Bought+m
		b.bundled, s.Bundled = b.bundled-(over-m), s.Bundled+(over-m)
		worth += m * b.price
		c := max(0, b.ceiling-up(b.bought*b.price)*micro)
		b.ceiling, s.Held = b.ceiling-c, s.Held+c
	}
	s.Rate = worth / max(1, s.Bought)
	for i, e := range p.entries {
		b := &p.bills[i]
		taken := b.take(s, max(0, b.left-whole(e.service, b.lack)))
		b.left -= taken
	}
	for i, e := range p.entries {
		p.count(e.service, p.bills[i].draw)
	}
}

// end marks the reservations that the request has reported on.
func (p *report) end() {
	for _, i := range p.find(p.session.owns) {
		r := &p.reservations[i]
		if slices.ContainsFunc(p.entries, func(e entry) bool { return p.names(e, *r) }) {
			r.end(p.number)
		}
		if p.session.Closed {
			r.end(p.session.Latest)
		}
	}
}

func (p *report) over(r reservation) bool { return r.Ended && !p.session.awaitsOneAfter(r.Number) }

// repay moves cover from a pool's reservations that are over to the awaited ones that have lent.
func (p *report) repay(id pool) {
	members := p.members(id)
	var total int64
	for _, i := range members {
		total += p.reservations[i].cover()
	}
	for _, i := range slices.Backward(members) {
		r := &p.reservations[i]
		if p.over(*r) {
			continue
		}
		if !p.inDoubt[id] {
			r.Lent = min(r.Lent, total-r.cover())
		}
		var d draw
		for _, j := range slices.Backward(members) {
			if p.over(p.reservations[j]) {
				gave, n := d.claim(&p.reservations[j], r.Lent)
				r.Lent -= gave
				r.Spare += gave - n*size(r.Service)
			}
		}
		r.receive(d)
		if p.inDoubt[id] {
			r.Margin = min(up(whole(r.Service, r.Lent)*max(r.Rate, p.prices[r.Service]))*micro, maxMargin)
		}
	}
}

// backSpares puts kilobytes of the savings behind the spare octets of the awaited reservations, as far as the session has not paid for those.
func (p *report) backSpares() {
	awaited := p.find(func(r reservation) bool { return p.session.owns(r) && !p.over(r) })
	p.gather(awaited)
	short := -p.session.Spare
	for _, i := range awaited {
		short += p.reservations[i].Spare
	}
	if short <= 0 {
		return
	}
	for _, i := range slices.Backward(awaited) {
		if r := &p.reservations[i]; r.Spare > 0 {
			moved := p.savings.moveTo(r, whole(data, short))
			r.Spare -= moved * size(data)
			return
		}
	}
}

// removeSpent removes the session's reservations that are over, or neither hold nor are owed anything.
func (p *report) removeSpent() {
	p.release(func(r reservation) bool {
		return p.session.owns(r) && (p.over(r) || r.units() == 0 && r.Held == 0 && r.Lent == 0 && r.Spare == 0)
	})
}

// exchange frees bundled units of an entry's pool, and leaves their reservations the draw's money in their place.
func (p *report) exchange(e entry, b *bill) {
	if !e.bundles || p.unreserved(e.service) < 0 {
		return
	}
	rest := b.left + b.bought
	x := min(rest-min(rest, p.free(e.terms)), b.bought)
	q := min(b.price, e.rate)
	for _, i := range p.members(p.poolOf(e.group, e.service)) {
		r := &p.reservations[i]
		k := min(x, r.Bundled)
		c := min(b.ceiling, up(k*q)*micro)
		x, r.Bundled, b.ceiling = x-k, r.Bundled-k, b.ceiling-c
		r.give(k, q, c)
	}
}
