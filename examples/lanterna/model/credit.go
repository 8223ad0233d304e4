package model

import "slices"

const (
	maxServices     = 64
	maxOfOneSession = 32 // reservations
	grantLife       = 150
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
	part       uint64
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
		reply.Grants, reason = c.event(&a, args, entries)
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
	a.dated = max(a.dated, args.Made)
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
		entries[i] = entry{t, u.Group, u.Part, u.Used, u.Want}
	}
	return entries, ""
}

func (c *command) mayBeCopy(a *account, args *CreditControlArgs) bool {
	return args.Made > 0 && args.Made <= c.now-int64(args.Kept) && args.Made <= a.dated
}

func (c *command) event(a *account, args *CreditControlArgs, entries []entry) ([]Grant, string) {
	if c.mayBeCopy(a, args) {
		return nil, "too_late"
	}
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
	list := slices.Clone(a.sessions())
	s := Session{ID: args.Session, Latest: args.Number}
	var opened, stray bool
	switch i := slices.IndexFunc(list, func(s Session) bool { return s.ID == args.Session }); {
	case i >= 0:
		if s = list.take(i); args.Number == s.Latest {
			for i := range entries {
				entries[i].used = 0
			}
		} else if reason := s.place(args.Number); reason != "" {
			return nil, reason
		} else if c.mayBeCopy(a, args) && args.Made <= s.Prior {
			return nil, "too_late"
		}
	case c.mayBeCopy(a, args):
		return nil, "too_late"
	case args.Kind != "initial":
		if args.Made <= 0 || !slices.ContainsFunc(entries, func(e entry) bool { return e.used > 0 }) {
			return nil, "unknown_session"
		}
		s.Closed, stray = true, true
	case !list.makeRoom(a.creditLimit(), c.now):
		return nil, "too_many_sessions"
	default:
		s.Prior, opened = a.dated, true
	}
	s.Heard, s.Closed = c.now, s.Closed || args.Kind == "termination"

	draws := make([]draw, len(entries))
	for i, e := range entries {
		draws[i] = a.drawFor(&s, args.Number, e, entries)
	}
	a.releaseFor(s, args.Number, entries)
	for i, e := range entries {
		a.settle(e.terms, draws[i])
	}
	grants := make([]Grant, len(entries))
	for i, e := range entries {
		switch {
		case e.want == 0:
		case stray:
			grants[i].Refusal = "unknown_session"
		case !s.Closed:
			grants[i] = c.grant(a, s, args.Number, e)
		}
	}
	if !stray {
		list.putLast(s, c.now)
		a.remembered = &list
	}
	if opened {
		return grants, refusalToOpen(entries, grants)
	}
	return grants, ""
}

// drawFor draws what an entry of the request with this number has used.
func (a *account) drawFor(s *Session, number uint32, e entry, entries []entry) draw {
	n := e.used
	if e.service == data {
		n = s.kilobytes(e.used)
	}
	candidate := func(r reservation) bool {
		return s.owns(r) && r.Group == e.group && r.Service == e.service && r.Number <= number
	}
	withPart := func(part uint64) func(reservation) bool {
		return func(r reservation) bool { return candidate(r) && r.Part == part }
	}
	switch {
	case slices.ContainsFunc(a.reservations, withPart(e.part)):
		return a.draw(e.terms, n, withPart(e.part))
	case e.part == 0:
		return a.draw(e.terms, n, candidate)
	case slices.ContainsFunc(a.reservations, withPart(0)):
		return a.draw(e.terms, n, withPart(0))
	}
	return a.draw(e.terms, n, func(r reservation) bool { return candidate(r) && !names(entries, r) })
}

// names reports whether some entry has a reservation's group and part.
func names(entries []entry, r reservation) bool {
	return slices.ContainsFunc(entries, func(e entry) bool { return e.group == r.Group && e.part == r.Part })
}

// releaseFor ends the reservations that a request has reported on, and removes those that no other may still report on.
func (a *account) releaseFor(s Session, number uint32, entries []entry) {
	a.reservations = slices.Clone(a.reservations)
	for i, r := range a.reservations {
		reported := r.Number <= number && names(entries, r)
		if s.owns(r) && (s.Closed || reported) {
			a.reservations[i].Ended = true
		}
	}
	a.release(func(r reservation) bool { return s.owns(r) && r.Ended && !s.awaitsOneAfter(r.Number) })
}

// grant reserves as much of what an entry wants as the account can cover.
func (c *command) grant(a *account, s Session, number uint32, e entry) Grant {
	owned := 0
	for _, r := range a.reservations {
		if s.owns(r) {
			owned++
		}
	}
	if len(a.reservations) >= a.creditLimit() || owned >= maxOfOneSession {
		return Grant{Refusal: "too_many_reservations"}
	}
	most := a.free(e.terms) + a.available()*micro/e.rate
	if most == 0 {
		return Grant{Refusal: "insufficient_funds"}
	}
	r := reservation{ID: s.ID, Session: true, Group: e.group, Part: e.part, Number: number}
	n := a.reserve(r, e.terms, whole(e.service, e.want), c.now)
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
