package tariff

import "example.com/rulebook/sdk"

// Release 1.1.0 came with the same five versions, but its accounts had fewer fields. A record type can change only
// with the number of its layout, so a cluster that began on those modules numbers each layout one higher for good.

// RegisterFrom110 is [Tariff.Register] for a cluster that began on release 1.1.0's modules.
// It converts that release's records of the same layout.
func (t Tariff) RegisterFrom110() {
	t.raised = 1
	switch t.layout {
	case 1:
		register(&t, (*layout1).account, sdk.From(fromEarlier1))
	case 2:
		register(&t, (*layout2).account, sdk.From(fromEarlier2))
	case 3:
		register(&t, (*layout3).account, sdk.From(fromEarlier3))
	}
}

// RegisterOnward is [Tariff.Register] for the later changes of layout in such a cluster.
func (t Tariff) RegisterOnward() {
	t.raised = 1
	t.Register()
}

// earlier1 is layout 1 as release 1.1.0 stored it.
type earlier1 struct {
	Balance      int64
	Bundles      []Bundle
	Reservations []earlierReservation
	Subscriber
	Credited, Spent              int64
	VoiceUsed, SMSUsed, DataUsed int64
	ToppedUpAt                   int64
	Received, Refunded, Sent     int64
	Overrun                      int64
	Sessions                     []earlierSession
}

type earlier2 struct {
	earlier1
	Rollover []Bundle
}

type earlier3 struct {
	earlier2
	loyalty
}

type earlierReservation struct {
	ID                     uint64 // of a usage, or else a session's slot in the upper half and a rating group in the lower
	Service                uint8
	Bundled, Held, Expires int64
}

type earlierSession struct {
	ID, Slot     uint64
	Latest       uint32
	Missing      uint64
	Spare, Heard int64
	Closed       bool
}

func fromEarlier1(_ string, old *earlier1, activated int64) layout1 {
	r := layout1{
		Balance: old.Balance, Bundles: old.Bundles, Reservations: old.reservations(), Subscriber: old.Subscriber,
		Credited: old.Credited, Spent: old.Spent, VoiceUsed: old.VoiceUsed, SMSUsed: old.SMSUsed, DataUsed: old.DataUsed,
		ToppedUpAt: old.ToppedUpAt, Received: old.Received, Refunded: old.Refunded, Sent: old.Sent, Overrun: old.Overrun,
		Sessions: sdk.Slice[Session](len(old.Sessions)),
		Dated:    uint32(seconds(activated)), // any request that was made by then may have run
	}
	r.Inherited, r.Earlier = r.Dated, r.Dated
	for _, s := range old.Sessions {
		r.Sessions = append(r.Sessions, Session{ID: s.ID, Latest: s.Latest, Missing: s.Missing, Spare: s.Spare, Heard: s.Heard, Closed: s.Closed})
	}
	return r
}

func fromEarlier2(key string, old *earlier2, activated int64) layout2 {
	return layout2{fromEarlier1(key, &old.earlier1, activated), old.Rollover}
}

func fromEarlier3(key string, old *earlier3, activated int64) layout3 {
	return layout3{fromEarlier2(key, &old.earlier2, activated), old.loyalty}
}

// reservations gives each reservation to the session whose slot it names. None knows its price: see [Tariff.price].
func (old *earlier1) reservations() []Reservation {
	all := sdk.Slice[Reservation](len(old.Reservations))
	holds := sdk.Slice[int](len(old.Sessions))[:len(old.Sessions)]
	bySlot := old.sessionsBySlot()
	for _, o := range old.Reservations {
		r := Reservation{ID: o.ID, Service: o.Service, Bundled: o.Bundled, Held: o.Held, Expires: o.Expires}
		if i := bySlot.find(uint32(o.ID >> 32)); i >= 0 && holds[i] < coverWidth {
			r.ID, r.Session, r.Group, r.Number = old.Sessions[i].ID, true, uint32(o.ID), old.Sessions[i].Latest
			holds[i]++
		}
		all = append(all, r)
	}
	return all
}

// slots is a hash table of an account's sessions. Searching them for each reservation would take more than a conversion's fuel.
type slots struct {
	sessions []earlierSession
	places   []uint16 // one more than a place in sessions, or 0
}

func (old *earlier1) sessionsBySlot() slots {
	size := 2*len(old.Sessions) + 1
	s := slots{old.Sessions, sdk.Slice[uint16](size)[:size]}
	for i := range old.Sessions {
		*s.place(uint32(old.Sessions[i].Slot)) = uint16(i + 1)
	}
	return s
}

// find returns the place of the session with this slot, or -1.
func (s slots) find(slot uint32) int { return int(*s.place(slot)) - 1 }

func (s slots) place(slot uint32) *uint16 {
	for i := slot * 0x9E3779B1; ; i++ {
		if p := &s.places[i%uint32(len(s.places))]; *p == 0 || uint32(s.sessions[*p-1].Slot) == slot {
			return p
		}
	}
}

// price gives terms to those of a session's reservations that release 1.1.0 made, which have only money.
// They get the price of the request, which is what that release would have charged for it.
func (t *Tariff) price(a *account, reservations []*Reservation, zone string) {
	var rates [services]int64
	for _, r := range reservations {
		if r.Rate != 0 {
			return // those of release 1.1.0 are the oldest
		}
		if rates[r.Service] == 0 {
			rates[r.Service] = t.rateOf(r.Service, zone, a.now)
		}
		r.Rate = rates[r.Service]
		r.Bought = divide(a.down(r.Held)*1000, r.Rate)
	}
}

// rateOf is a service's rate in a zone that has been checked.
func (t *Tariff) rateOf(service uint8, zone string, now int64) int64 {
	rating, _ := t.rate(serviceNames[service], zone, now)
	return rating.rate
}

var serviceNames = [services]string{voice: "voice", sms: "sms", data: "data"}
