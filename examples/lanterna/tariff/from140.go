package tariff

import "example.com/rulebook/sdk"

// The records that release 1.4.0's rules stored, and their conversion. Releases 1.2.0 and 1.3.0 stored the same types,
// and an account may be as one of those left it.

type layout1Of140 struct {
	Balance      int64
	Bundles      []Bundle
	Reservations []reservationOf140
	Subscriber
	Credited, Spent              int64
	VoiceUsed, SMSUsed, DataUsed int64
	ToppedUpAt                   int64
	Received, Refunded, Sent     int64
	Overrun                      int64
	Sessions                     []sessionOf140
	Dated                        uint32
	Events                       []PaidEvent
	Kept, Brief, Inherited       uint32
	Earlier, Undated, Joined     uint32
	Unordered                    []PaidEvent    // the traces of events, and then of sessions' requests
	Remainders                   []sessionOf140 // spare octets, and the rest of the past: see readMemo
}

type layout2Of140 struct {
	layout1Of140
	Rollover []Bundle
}

type layout3Of140 struct {
	layout2Of140
	loyalty
}

type reservationOf140 struct {
	ID                                   uint64
	Service                              uint8
	Bundled, Held, Expires, Bought, Rate int64
	Session                              bool
	Group                                uint32
	Part                                 uint64
	Number                               uint32
	Ended                                bool
	Lent, Margin, Spare                  int64
	EndedBy                              uint32
}

type sessionOf140 struct {
	ID           uint64
	Latest       uint32
	Missing      uint64
	Spare, Heard int64
	Closed       bool
	Prior        uint32
}

func layout1From140(_ string, old *layout1Of140, activated int64) layout1 {
	r := layout1{
		Balance: old.Balance, Bundles: old.Bundles, Subscriber: old.Subscriber, ToppedUpAt: old.ToppedUpAt,
		Credited: old.Credited, Spent: old.Spent, Received: old.Received, Refunded: old.Refunded, Sent: old.Sent, Overrun: old.Overrun,
		VoiceUsed: old.VoiceUsed, SMSUsed: old.SMSUsed, DataUsed: old.DataUsed, Dated: old.Dated, Events: old.Events,
		Reservations: sdk.Slice[Reservation](len(old.Reservations)), Sessions: sdk.Slice[Session](len(old.Sessions)),
	}
	for i := range old.Reservations {
		g := &old.Reservations[i]
		r.Reservations = append(r.Reservations, Reservation{
			ID: g.ID, Service: g.Service, Bundled: g.Bundled, Held: g.Held, Expires: g.Expires, Bought: g.Bought, Rate: g.Rate,
			Session: g.Session, Group: g.Group, Part: g.Part, Number: g.Number, Ended: g.Ended, Spare: max(g.Spare, 0), EndedBy: g.EndedBy,
		})
	}
	for _, s := range old.Sessions {
		r.Sessions = append(r.Sessions, Session{
			ID: s.ID, Latest: s.Latest, Missing: s.Missing, Heard: s.Heard, Closed: s.Closed, Prior: s.Prior, Opened: uint32(max(0, s.Heard-day)),
		})
	}
	if old.hasPast() {
		r.Past = append(sdk.Slice[past](1), old.past(seconds(activated)))
		r.takeSpare(old)
	}
	return r
}

func layout2From140(key string, old *layout2Of140, activated int64) layout2 {
	return layout2{layout1From140(key, &old.layout1Of140, activated), old.Rollover}
}

// takeSpare gathers an account's spare octets. Release 1.2.0 left them with each session, whose grants show the same ones.
func (r *layout1) takeSpare(old *layout1Of140) {
	for i := range old.Remainders {
		r.Past[0].Spare += old.Remainders[i].Spare
	}
	for _, s := range old.Sessions {
		if s.Spare <= 0 {
			continue
		}
		r.Past[0].Spare += s.Spare
		for i := range r.Reservations {
			if g := &r.Reservations[i]; g.ID == s.ID {
				g.Spare = 0
			}
		}
	}
}

func (old *layout1Of140) hasPast() bool {
	return old.Dated|old.Inherited|old.Earlier != 0 || len(old.Sessions)+len(old.Remainders)+len(old.Unordered) > 0
}

func (old *layout1Of140) past(now int64) past {
	p := past{Kept: old.Kept, Brief: old.Brief, Undated: old.Undated, Earlier: old.Earlier, Inherited: old.Inherited}
	p.Notes.Horizon = old.Dated
	traces := traces(sdk.Slice[byte](len(old.Unordered) * traceSize))
	for _, t := range old.Unordered {
		traces = traces.with(trace{Name: t.Session, Detail: t.Number, At: t.At, Undated: t.Undated})
	}
	if len(old.Remainders) > 0 && old.Remainders[0].Heard == old.seal() {
		p.readMemo(old.Remainders, traces)
	} else {
		p.adopt(old, traces, now)
	}
	return p
}

// seal is what release 1.4.0 stored in the first of the Remainders. It differs if earlier rules have run a request since.
func (old *layout1Of140) seal() int64 {
	sum := mix(uint64(old.Dated)<<32 | uint64(len(old.Unordered))<<16 | uint64(len(old.Remainders)))
	for _, one := range [...][]PaidEvent{old.Events[:min(1, len(old.Events))], old.Unordered[max(0, len(old.Unordered)-1):]} {
		for _, t := range one {
			sum = mix(sum ^ t.Session + uint64(t.Number))
		}
	}
	for _, s := range old.Sessions[max(0, len(old.Sessions)-1):] {
		sum = mix(sum ^ s.ID + uint64(s.Latest) + uint64(s.Heard)<<32)
	}
	return int64(sum>>33 | 1)
}

// readMemo reads the rows in which release 1.4.0 stored a past, in the form of sessions. After the first, a row's Missing tells its kind.
func (p *past) readMemo(rows []sessionOf140, traces traces) {
	const backlogRow, fingerprintRow, fingerprintsInRow = 4, 5, 6
	first := &rows[0]
	p.Events.Traces, p.Requests.Traces = traces[:first.Latest*traceSize], traces[first.Latest*traceSize:]
	p.Caller, p.Adopted = first.Missing, first.Prior
	lists := [...]*dates{&p.Events.Forgotten, &p.Requests.Forgotten, &p.Foreign, &p.Backlog.Forgotten}
	for _, list := range lists {
		*list = sdk.Slice[span](mostSpans)
	}
	p.Backlog.Known = sdk.Slice[byte](len(rows) * fingerprintsInRow * fingerprintSize)
	for _, row := range rows[1:] {
		switch row.Missing {
		case backlogRow:
			p.Backlog.Opened, p.Backlog.Full = row.Prior, row.Prior // It noted no event after that.
		case fingerprintRow:
			for _, print := range [...]uint32{uint32(row.ID >> 32), uint32(row.ID), uint32(row.Heard >> 32), uint32(row.Heard), row.Latest, row.Prior} {
				p.Backlog.learn(print)
			}
		default:
			*lists[row.Missing] = append(*lists[row.Missing], span{row.Prior - row.Latest, row.Prior})
		}
	}
}

// adopt makes a past for an account that the rules of an earlier release served last. Those noted neither the dates that they forgot
// nor their caller, so all is taken to be forgotten that may be, and no receipt is trusted for it.
func (p *past) adopt(old *layout1Of140, traces traces, now int64) {
	upTo := func(last uint32) dates {
		if last == 0 {
			return nil
		}
		return append(sdk.Slice[span](1), span{0, last})
	}
	lastEvent := old.Inherited
	if len(old.Events) == eventsShown {
		lastEvent = max(lastEvent, old.Events[0].At)
	}
	p.Events = memory{traces[:min(len(traces), mostTraces*traceSize)], upTo(lastEvent)}
	p.Requests.Forgotten, p.Foreign = upTo(old.Dated), upTo(old.Dated)
	p.Adopted = min(old.Dated, uint32(now+clockLead))
}

// seen is how an account stood when release 1.4.0 last set its timer dormant.
type seen struct {
	Turnover int64
	Reserved int64 // when its newest reservation was made
	Due      int64 // the timer
}

// isUnusedSince reports whether an account is as it was seen. Release 1.3.0's v5 put off no timer, and its v6 stored no such row.
func (a *account) isUnusedSince(then *seen) bool {
	money := a.down(a.Credited + a.Received + a.Refunded + a.Spent + a.Sent + a.Overrun)
	if money+a.VoiceUsed+a.SMSUsed+a.DataUsed+int64(a.Dated) != then.Turnover {
		return false
	}
	n := len(a.Reservations)
	return n == 0 || a.Reservations[n-1].Expires-reservationLasts <= then.Reserved
}

// layout3From140 returns the parts that convert layout 3. They settle what was in doubt about an account's expiry, and remove the evidence.
func (o *office) layout3From140() []sdk.Part {
	// A year for a use that no rules noted, and one by which a rollback may have outlasted the timer.
	const reprieve = 2 * year
	sightings := sdk.NewTable[seen]("seen", 1)
	convert := func(e sdk.Entry, old *layout3Of140) layout3 {
		r := layout3{layout2From140(e.Key(), &old.layout2Of140, e.Now()), old.loyalty}
		a, due := r.account(), seconds(o.dormancy.Due(e))
		then, found := sightings.Get(e)
		if due != 0 && (then.Due != due || !a.isUnusedSince(then)) {
			o.dormancy.Set(e, nanoseconds(midnight(max(due, seconds(e.Now()))+reprieve)))
		}
		if found {
			sightings.Delete(e)
		}
		return r
	}
	return []sdk.Part{sightings, sdk.Convert(o.accounts, convert)}
}
