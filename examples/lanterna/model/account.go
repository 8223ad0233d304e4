package model

import (
	"slices"
	"strings"
)

// account is safe to copy: its origin, its reservations, its sessions and its events are never changed in place.
type account struct {
	figures
	origin       *origin // where its subscriber comes from; nil if it was opened empty
	reservations []reservation
	remembered   *sessions // nil if it never had one; a slice here would make every account 32 bytes larger
	paid         *eventLog // likewise
}

// figures are the parts of an account that == can compare.
type figures struct {
	balance, credited, received, refunded, spent, sent, overrun int64

	used                 [3]int64 // by service code, less one
	openedAt, toppedUpAt int64
	points, dated        int64
	spare                int64 // octets that are paid for, beside those of the reservations
	bundles, rollover    shelf
	layout               uint8
	pooled               bool
	earlier              uint32 // when a request of a session last came with no kept
}

// A shelf is a list of bundles, with a place for each of the offers.
type shelf [len(offers)]bundle

// The zero bundle is an empty place: a real one expires after 1970.
type bundle struct{ units, expires int64 }

func (b bundle) exists() bool { return b != bundle{} }

// A reservation holds its money in billionths, and is otherwise as in a reply.
type reservation Reservation

func (a *account) equal(b *account) bool {
	sameSubscriber := a.origin == b.origin || a.origin != nil && b.origin != nil && a.origin.Seed == b.origin.Seed
	return sameSubscriber && a.figures == b.figures && slices.Equal(a.reservations, b.reservations) &&
		slices.Equal(a.sessions(), b.sessions()) && a.events().equal(b.events())
}

// An eventLog is what an account remembers of its events.
type eventLog struct {
	list      []Event
	unordered []Event // the last to run of those that were not put last in the list
	kept      uint32  // of the last one
	brief     int64   // the highest At of those that may have had a lower kept
	undated   int64   // the highest At of those with no date that have left the list
}

func (l eventLog) equal(m eventLog) bool {
	return l.kept == m.kept && l.brief == m.brief && l.undated == m.undated && slices.Equal(l.list, m.list) && slices.Equal(l.unordered, m.unordered)
}

func (a *account) events() eventLog {
	if a.paid == nil {
		return eventLog{}
	}
	return *a.paid
}

func (a *account) sessions() sessions {
	if a.remembered == nil {
		return nil
	}
	return *a.remembered
}

// reserve covers up to n units, in a reservation that has the identity of r, and returns how many.
func (a *account) reserve(r reservation, t terms, n, now int64) (granted int64) {
	r.Bundled = min(n, a.free(t))
	r.Bought = min(n-r.Bundled, a.available()*micro/t.rate)
	r.Service, r.Rate, r.Held, r.Expires = t.service, t.rate, up(r.Bought*t.rate)*micro, now+reservationLife
	if granted = r.Bundled + r.Bought; granted > 0 {
		a.reservations = slices.Concat(a.reservations, []reservation{r})
	}
	return granted
}

// cover is how much usage a reservation still covers, in octets if it is of data.
func (r *reservation) cover() int64 { return (r.Bundled+r.Bought)*size(r.Service) + r.Spare }

// end marks a reservation as reported on by the request of this number.
func (r *reservation) end(number uint32) {
	if !r.Ended || number < r.EndedBy {
		r.Ended, r.EndedBy = true, number
	}
}

// take removes up to n units from a reservation, and returns how many of each sort.
func (r *reservation) take(n int64) (bundled, bought int64) {
	bundled = min(n, r.Bundled)
	bought = min(n-bundled, r.Bought)
	r.Bundled -= bundled
	r.Bought -= bought
	return bundled, bought
}

// count uses bundled units that a reservation had.
func (a *account) count(service uint8, bundled int64) {
	a.used[service-1] += bundled
	a.take(service, bundled)
}

// find returns the places of the reservations that match, oldest first.
func (a *account) find(match func(reservation) bool) (places []int) {
	for i, r := range a.reservations {
		if match(r) {
			places = append(places, i)
		}
	}
	return places
}

// release removes the reservations that match. The account keeps their spare octets.
func (a *account) release(match func(reservation) bool) {
	if !slices.ContainsFunc(a.reservations, match) {
		return
	}
	for _, i := range a.find(match) {
		a.spare += a.reservations[i].Spare
	}
	a.reservations = slices.DeleteFunc(slices.Clone(a.reservations), match)
}

func (a *account) tidy(now int64) {
	a.release(func(r reservation) bool { return r.Expires <= now })
	for i, b := range a.bundles {
		if b.expires <= now {
			a.bundles[i] = bundle{}
			if a.layout >= 2 && b.units > 0 {
				a.rollover[i] = bundle{b.units, b.expires + 30*day}
			}
		}
		if a.rollover[i].expires <= now {
			a.rollover[i] = bundle{}
		}
	}
}

// available is the money, in millionths, that no reservation holds.
func (a *account) available() int64 {
	var held int64
	for _, r := range a.reservations {
		held += r.Held
	}
	return down(max(0, a.balance-held))
}

// free is the number of bundled units that no reservation holds.
func (a *account) free(t terms) int64 {
	if !t.bundles {
		return 0
	}
	return max(0, a.unreserved(t.service))
}

// unreserved is U - B, which is negative if a bundle has expired under a reservation.
func (a *account) unreserved(service uint8) (units int64) {
	for i := range offers {
		if offers[i].service == service {
			units += a.rollover[i].units + a.bundles[i].units
		}
	}
	for _, r := range a.reservations {
		if r.Service == service {
			units -= r.Bundled
		}
	}
	return units
}

// use takes what units it can from rollover and bundles, and returns what is due for the rest.
func (a *account) use(t terms, units int64) (due int64) {
	a.used[t.service-1] += units
	covered := min(units, a.free(t))
	a.take(t.service, covered)
	return t.cost(units - covered)
}

// take empties a service's entries in order, by so many units or as many as they have.
func (a *account) take(service uint8, units int64) {
	for _, s := range [...]*shelf{&a.rollover, &a.bundles} {
		for i := range s {
			if offers[i].service == service {
				taken := min(units, s[i].units)
				s[i].units -= taken
				units -= taken
			}
		}
	}
}

// pay spends x billionths.
func (a *account) pay(x int64) {
	a.balance -= x
	a.spent += x
}

// prepay uses units and pays for them, and reports whether the available money covered them.
func (a *account) prepay(t terms, units int64) bool {
	due := a.use(t, units)
	if due > a.available()*micro {
		return false
	}
	a.pay(due)
	return true
}

// collect pays as much of what is owed as the balance allows.
func (a *account) collect(owed int64) {
	paid := min(owed, a.balance)
	a.pay(paid)
	a.overrun = min(a.overrun+up(owed-paid)*micro, maxOverrun)
}

func (a *account) hasRoom(millionths int64) bool {
	return down(a.credited+a.received+a.refunded)+millionths <= maxIncome
}

func (a *account) maxReservations() int {
	if a.pooled {
		return 64
	}
	return 4
}

// convert moves the account to its next layout, which was activated at t.
func (a *account) convert(t int64) {
	a.layout++
	switch a.layout {
	case 2:
		a.tidy(t)
		if i := slices.IndexFunc(a.bundles[:], bundle.exists); i >= 0 && a.rollover == (shelf{}) {
			a.rollover[i] = bundle{a.bundles[i].units / 10, t + 30*day}
		}
	case 3: // The address is split in describe, since nothing else reads it.
		a.points = down(a.spent)/100000 + max(0, t-a.openedAt)/day
		for i := range offers { // An empty place stays empty, since midnight(0) is 0.
			a.bundles[i].expires = midnight(a.bundles[i].expires)
			a.rollover[i].expires = midnight(a.rollover[i].expires)
		}
	}
}

// describe gives every field of the account of this name.
func (a *account) describe(name string) *AccountReply {
	r := &AccountReply{
		Layout:  uint32(a.layout),
		Balance: down(a.balance), BalanceFraction: a.balance % micro,
		Credited: down(a.credited), Received: down(a.received), Refunded: down(a.refunded),
		Spent: down(a.spent), SpentFraction: a.spent % micro,
		Sent: down(a.sent), Overrun: down(a.overrun),
		VoiceUsed: a.used[voice-1], SMSUsed: a.used[sms-1], DataUsed: a.used[data-1],
		Points: a.points, OpenedAt: a.openedAt, ToppedUpAt: a.toppedUpAt, Pooled: a.pooled, Dated: a.dated,
		Bundles: a.bundles.list(), Rollover: a.rollover.list(), Sessions: slices.Clone(a.sessions()), Events: slices.Clone(a.events().list),
	}
	for _, v := range a.reservations {
		v.Held = down(v.Held)
		r.Reservations = append(r.Reservations, Reservation(v))
	}
	if a.origin != nil {
		n, _ := number(name)
		a.origin.subscriber(n, r)
	}
	if i := strings.LastIndex(r.Address, ", "); i >= 0 && a.layout >= 3 {
		r.Address, r.Postcode = r.Address[:i], r.Address[i+len(", "):]
	}
	return r
}

func (s *shelf) list() []Bundle {
	var list []Bundle
	for i, b := range s {
		if b.exists() {
			list = append(list, Bundle{offers[i].code, b.units, b.expires})
		}
	}
	return list
}
