package tariff

import (
	"math"

	"example.com/rulebook/sdk"
)

// What a session's request reports: it is drawn from the grants, those that it ends are released, and then it is paid.

// A bill is what a request has reported, in the tariff's units.
type bill struct {
	bundled, bought [services]int64 // within the grants
	owed            int64           // stored money for the bought units, at their grants' prices
	excess          [services]int64 // beyond the grants
}

// A drawing is one request's round of reports.
type drawing struct {
	*account
	*quotas
	bill
	prepaid, covering set // the grants that have bundled units or spare octets left, and those that have anything
	shared            set
}

// draw takes what each entry has used from the grants that cover it, and ends the grants that the entries name.
// It voids an entry that reports more than a session of that age can have used, or offline usage of a group that has a grant.
// A repeat keeps those verdicts, and is charged nothing.
func (a *account) draw(r *CreditRequest, demands []demand, grants []Grant, s *Session, p place) *bill {
	repeat := p == repeatsTheLast
	q := a.quotasOf(r)
	w := &append(sdk.Slice[drawing](1), drawing{account: a, quotas: q})[0]
	most := w.survey(s.age(r, p, a.now))
	var ending set
	var refused uint32
	for i := range demands {
		d := &demands[i]
		if d.void {
			continue
		}
		ofGroup, withPart := q.group.find(d.Group), q.withPart(d.Part)
		own, whole := ofGroup&withPart, ofGroup&q.wholeGroup
		service, used := d.service%services, d.used
		if len(d.Others) > 0 && (own|whole)&q.inForce[service] == 0 {
			meant := q.meantBy(d.ServiceUse, ofGroup, withPart)
			if d.Group != 0 || used > 0 { // It may be traffic of its own, which the units of another group do not measure.
				meant &= ofGroup
			}
			service, used = q.recount(d, own|whole, meant)
			service %= services
		}
		void := used > most[service] || d.Part == OfflinePart && ofGroup != 0 && used > 0
		if repeat {
			void = s.Refused&bitOfEntry(i) != 0
		}
		if void {
			refused |= bitOfEntry(i)
			if d.void, d.refusal, d.used = true, errBadUnits, 0; d.Part == OfflinePart && used <= most[service] {
				d.refusal = errCountedOnline
			}
			continue
		}
		grants[i].Recounted = service != d.service
		inForce := q.inForce[service]
		sources := own & inForce
		if d.Part < InterimPart {
			ending |= sources
		}
		if sources == 0 {
			sources = whole & inForce
		}
		if repeat {
			continue
		}
		lack, size := used, sizeOf(service)
		if service == data {
			spare := min(lack, a.past.Spare)
			lack -= spare
			a.past.Spare -= spare
		}
		source := sources.newest()
		if lack > 0 && source&w.covering != 0 {
			lack -= w.drawFrom(source, lack, size)
		}
		if lack == 0 {
			continue
		}
		if source == 0 {
			w.shared |= q.meantBy(d.ServiceUse, ofGroup, withPart) & inForce
		}
		// A vague report may have taken this entry's cover in place of another's, even one that was granted after this request.
		if pool := w.shared & (inForce | q.inForceLater[service]) & w.covering; pool != 0 && source&^w.shared == 0 {
			lack = w.drawFromPool(pool, lack, size)
		}
		excess := divide(lack+size-1, size)
		w.excess[service] += excess
		a.past.Spare += excess*size - lack
	}
	if !repeat {
		a.noteRefused(r, s, refused)
	}
	for left := ending | w.shared; left != 0; left &= left - 1 {
		one := left.oldest()
		g := q.at(one)
		g.Shared = w.shared&one != 0
		if ending&one != 0 {
			g.end(q.number)
		}
	}
	return &w.bill
}

// noteRefused keeps a request's verdicts for its copies.
func (a *account) noteRefused(r *CreditRequest, s *Session, refused uint32) {
	if r.Number == s.Latest {
		s.Refused = s.Refused&zoneBits | refused
	}
	v := allCharged
	if refused != 0 {
		v = someRefused
	}
	a.past.Requests.Traces.judgeLast(v)
}

// survey notes what the grants have left, and returns the most that an entry of each service may report, in the caller's units.
func (w *drawing) survey(age int64) (most [services]int64) {
	for service := uint8(voice); service < services; service++ {
		most[service] = mostUsage(service, age) * sizeOf(service)
	}
	for i, g := range w.all {
		one := set(1) << i
		w.note(one, g)
		if g.Shared {
			w.shared |= one
		}
		if w.inForce[g.Service%services]&one != 0 {
			most[g.Service%services] += g.cover(sizeOf(g.Service))
		}
	}
	return most
}

func (w *drawing) note(one set, g *Reservation) {
	switch {
	case g.Bundled+g.Spare > 0:
		w.prepaid, w.covering = w.prepaid|one, w.covering|one
	case g.Bought > 0:
		w.prepaid, w.covering = w.prepaid&^one, w.covering|one
	default:
		w.prepaid, w.covering = w.prepaid&^one, w.covering&^one
	}
}

// recount returns what an entry has counted in the unit of a grant that it names, or else of one that it may mean, or else in its own.
// Its rating group may have been given a new service since the grant, or be left out.
func (q *quotas) recount(d *demand, named, meant set) (service uint8, used int64) {
	if service, used := q.countFor(d, named); service != 0 {
		return service, used
	}
	if meant&q.inForce[d.service%services] == 0 {
		if service, used := q.countFor(d, meant); service != 0 {
			return service, used
		}
	}
	return d.service, d.used
}

// countFor returns the first of an entry's other counts that is in the unit of one of these grants, or zeros.
func (q *quotas) countFor(d *demand, grants set) (service uint8, used int64) {
	if grants == 0 {
		return 0, 0
	}
	for _, other := range d.others() {
		code := serviceCode(other.Service)
		if grants&q.inForce[code%services] != 0 && uint64(other.Used) <= uint64(maxUnits*sizeOf(code)) {
			return code, other.Used
		}
	}
	return 0, 0
}

// drawFromPool bills a usage to any of some grants, and returns how much of it they lack.
func (w *drawing) drawFromPool(pool set, lack, size int64) int64 {
	for lack > 0 && pool&w.prepaid != 0 { // The subscriber has the benefit of the doubt.
		one := (pool & w.prepaid).oldest()
		g := w.at(one)
		lack -= w.drawFrom(one, min(lack, g.Bundled*size+g.Spare), size)
	}
	for lack > 0 && pool&w.covering != 0 {
		lack -= w.drawFrom((pool & w.covering).oldest(), lack, size)
	}
	return lack
}

// drawFrom bills as much of a usage as one grant covers, and returns that much.
// A kilobyte is paid for at its first octet, and the grant keeps its rest.
func (w *drawing) drawFrom(one set, used, size int64) (covered int64) {
	g := w.at(one)
	covered = min(used, g.cover(size))
	units := divide(max(0, covered-g.Spare)+size-1, size)
	g.Spare += units*size - covered
	bundled, bought := g.take(units)
	cost := min(g.Held, w.cost(g.Rate, bought))
	g.Held -= cost
	w.bundled[g.Service%services] += bundled
	w.bought[g.Service%services] += bought
	w.owed += cost
	if g.Bundled == 0 { // Otherwise it has what it had.
		w.note(one, g)
	}
	return covered
}

// releaseOver removes a session's grants that are over. It moves the account's others in runs, to save fuel.
func (a *account) releaseOver(s *Session, stray, clocked bool) {
	counts := !clocked && s.Missing != math.MaxUint64 // Otherwise a skipped number is no sign of a request on its way.
	all, gone, unmoved := a.Reservations, 0, 0
	for i := range all {
		g := &all[i]
		if g.ID != s.ID || !g.Session {
			continue
		}
		if s.Closed {
			g.end(s.Latest)
		}
		usedUp := g.Bundled+g.Bought+g.Spare == 0
		awaited := !g.Ended || stray || counts && s.awaits(g.Number, g.EndedBy) // nothing tells which requests a forgotten session lacks
		if usedUp || !awaited {
			a.past.Spare += g.Spare
			copy(all[unmoved-gone:], all[unmoved:i])
			gone, unmoved = gone+1, i+1
		}
	}
	if gone > 0 {
		copy(all[unmoved-gone:], all[unmoved:])
		a.Reservations = all[:len(all)-gone]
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
