package tariff

import "example.com/rulebook/sdk"

// The reply of account. Protobuf numbers its fields by their position, so none may move or go, whatever becomes of the record.

// A Statement is every field of an account, in any layout.
type Statement struct {
	Layout                       uint32
	Balance, BalanceFraction     int64 // a fraction is in billionths
	Credited, Received, Refunded int64
	Spent, SpentFraction         int64
	Sent, Overrun                int64
	VoiceUsed, SMSUsed, DataUsed int64
	ToppedUpAt                   int64
	Subscriber
	loyalty
	Bundles, Rollover []Bundle
	Reservations      []ShownReservation
	Sessions          []ShownSession
	Dated             uint32
	Events            []PaidEvent
}

// A ShownReservation is a [Reservation] with its money in millionths.
type ShownReservation struct {
	ID                                   uint64
	Service                              uint8
	Bundled, Held, Expires, Bought, Rate int64
	Session                              bool
	Group                                uint32
	Part                                 uint64
	Number                               uint32
	Ended                                bool
	Lent, Margin                         int64 // always 0
	Spare                                int64
	EndedBy                              uint32
	Shared                               bool
}

// A ShownSession is a [Session].
type ShownSession struct {
	ID            uint64
	Latest        uint32
	Missing       uint64
	Spare         int64 // always 0
	Heard         int64
	Closed        bool
	Prior, Opened uint32
	Refused       uint32
}

func (a *account) statement(layout uint32) Statement {
	s := Statement{
		Layout:  layout,
		Balance: a.down(a.Balance), BalanceFraction: a.Balance % a.micro,
		Spent: a.down(a.Spent), SpentFraction: a.Spent % a.micro,
		Credited: a.down(a.Credited), Received: a.down(a.Received), Refunded: a.down(a.Refunded),
		Sent: a.down(a.Sent), Overrun: a.down(a.Overrun),
		VoiceUsed: a.VoiceUsed, SMSUsed: a.SMSUsed, DataUsed: a.DataUsed,
		ToppedUpAt:   a.ToppedUpAt,
		Subscriber:   a.Subscriber,
		Bundles:      a.Bundles,
		Reservations: a.shownReservations(),
		Sessions:     a.shownSessions(),
		Dated:        a.Dated,
		Events:       a.Events,
	}
	if a.rollover != nil {
		s.Rollover = *a.rollover
	}
	if a.loyalty != nil {
		s.loyalty = *a.loyalty
	}
	return s
}

func (a *account) shownReservations() []ShownReservation {
	shown := sdk.Slice[ShownReservation](len(a.Reservations))
	for i := range a.Reservations {
		g := &a.Reservations[i]
		shown = append(shown, ShownReservation{
			ID: g.ID, Service: g.Service, Bundled: g.Bundled, Held: a.down(g.Held), Expires: g.Expires, Bought: g.Bought, Rate: g.Rate,
			Session: g.Session, Group: g.Group, Part: g.Part, Number: g.Number,
			Ended: g.Ended, Spare: g.Spare, EndedBy: g.EndedBy, Shared: g.Shared,
		})
	}
	return shown
}

func (a *account) shownSessions() []ShownSession {
	shown := sdk.Slice[ShownSession](len(a.Sessions))
	for i := range a.Sessions {
		s := &a.Sessions[i]
		shown = append(shown, ShownSession{
			ID: s.ID, Latest: s.Latest, Missing: s.Missing, Heard: s.Heard, Closed: s.Closed, Prior: s.Prior, Opened: s.Opened, Refused: s.Refused,
		})
	}
	return shown
}
