package model

import "slices"

const (
	maxServices = 16
	grantLife   = 150
)

// size is what credit control counts for one priced unit: data is priced by the kilobyte and counted in octets.
func size(service uint8) int64 {
	if service == data {
		return 1000
	}
	return 1
}

// whole rounds a count up to priced units.
func whole(service uint8, x int64) int64 { return (x + size(service) - 1) / size(service) }

// An entry is a ServiceUse that passed the checks, with its terms.
type entry struct {
	terms
	group      uint32
	used, want int64
}

func (c *command) creditControl(args *CreditControlArgs) Answer {
	decline := func(reason string) Answer { return declined(reason, &CreditControlReply{Balance: c.stored}) }
	var a account
	if reason := c.start(args.Account, &a); reason != "" {
		return decline(reason)
	}
	entries, reason := c.entries(args)
	if reason != "" {
		return decline(reason)
	}
	reply := &CreditControlReply{}
	if args.Kind == "event" {
		reply.Grants, reason = event(&a, entries)
	} else {
		reply.Grants, reason = c.request(&a, args, entries)
		reply.ValidFor = grantLife
	}
	if reason != "" {
		return decline(reason)
	}
	if c.trips(args.Account, args.Session+uint64(args.Number)) {
		return failed()
	}
	c.ledger.store(args.Account, &a)
	reply.Charged, reply.Balance = c.charged(&a), down(a.balance)
	return ok(reply)
}

// entries makes the checks that every kind of command starts with.
func (c *command) entries(args *CreditControlArgs) ([]entry, string) {
	isEvent := args.Kind == "event"
	if !isEvent && args.Kind != "initial" && args.Kind != "update" && args.Kind != "termination" {
		return nil, "unknown_kind"
	}
	// The zone is checked before any service, and even if there is none.
	if _, reason := termsOf(c.version, c.now, "voice", args.Zone); reason != "" {
		return nil, reason
	}
	if len(args.Services) > maxServices || isEvent && len(args.Services) == 0 {
		return nil, "bad_services"
	}
	entries := make([]entry, len(args.Services))
	for i, u := range args.Services {
		t, reason := termsOf(c.version, c.now, u.Service, args.Zone)
		if reason != "" {
			return nil, reason
		}
		if min(u.Used, u.Want) < 0 || max(u.Used, u.Want) > maxUnits*size(t.service) || isEvent && u.Want == 0 {
			return nil, "bad_units"
		}
		entries[i] = entry{t, u.Group, u.Used, u.Want}
	}
	return entries, ""
}

func event(a *account, entries []entry) ([]Grant, string) {
	grants := make([]Grant, len(entries))
	for i, e := range entries {
		if !a.prepay(e.terms, whole(e.service, e.want)) {
			return nil, "insufficient_funds"
		}
		grants[i].Units = e.want
	}
	return grants, ""
}

// request runs one request of a session.
func (c *command) request(a *account, args *CreditControlArgs, entries []entry) ([]Grant, string) {
	list := a.sessions().heardLately(c.now)
	var s Session
	var opened, repeat bool
	switch i := slices.IndexFunc(list, func(s Session) bool { return s.ID == args.Session }); {
	case i >= 0:
		s = list.take(i)
		if repeat = args.Number == s.Latest; !repeat {
			if reason := s.place(args.Number); reason != "" {
				return nil, reason
			}
		}
	case args.Kind != "initial":
		return nil, "unknown_session"
	case !list.makeRoom(a.creditLimit(), c.now):
		return nil, "too_many_sessions"
	default:
		s, opened = Session{ID: args.Session, Slot: list.nextSlot(), Latest: args.Number}, true
	}
	s.Heard = c.now
	s.Closed = s.Closed || args.Kind == "termination"

	overtaken := args.Number < s.Latest // so what is reserved may cover a later request's grant
	a.release(func(r reservation) bool {
		if s.Closed {
			return uint32(r.id>>32) == uint32(s.Slot)
		}
		return !overtaken && slices.ContainsFunc(entries, func(e entry) bool { return r.id == s.reservationID(e.group) })
	})
	if !repeat {
		for _, e := range entries {
			if e.service == data {
				e.used = s.kilobytes(e.used)
			}
			a.settle(e.terms, e.used)
		}
	}
	grants := make([]Grant, len(entries))
	for i, e := range entries {
		if !s.Closed && e.want > 0 {
			grants[i] = c.grant(a, s.reservationID(e.group), e)
		}
	}
	list.putLast(s)
	a.remembered = &list
	if opened {
		return grants, refusalToOpen(entries, grants)
	}
	return grants, ""
}

// grant reserves as much of what an entry wants as the account can cover.
func (c *command) grant(a *account, id uint64, e entry) Grant {
	if len(a.reservations) >= a.creditLimit() {
		return Grant{Refusal: "too_many_reservations"}
	}
	free := a.free(e.terms)
	most := free + a.available()*micro/e.rate
	if most == 0 {
		return Grant{Refusal: "insufficient_funds"}
	}
	n := min(whole(e.service, e.want), most)
	bundled := min(n, free)
	a.hold(id, e.terms, bundled, n-bundled, c.now)
	return Grant{Units: min(e.want, n*size(e.service)), Final: n == most}
}

// refusalToOpen returns the first refusal if a new session neither used nor got anything.
func refusalToOpen(entries []entry, grants []Grant) (first string) {
	for i, g := range grants {
		if entries[i].used > 0 || g.Units > 0 {
			return ""
		}
		if first == "" {
			first = g.Refusal
		}
	}
	return first
}
