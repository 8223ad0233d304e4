package model

import (
	"cmp"
	"slices"
)

const (
	maxServices     = 204
	maxEvents       = 16
	maxOfOneSession = 32 // reservations
	grantLife       = 150
	leastToRestate  = 60  // seconds that a grant must still be covered for
	leastKept       = 300 // seconds for which the gateway has every receipt kept
	mostFast        = 120 // seconds by which the network's clock may be ahead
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

// An entry is a ServiceUse with its terms.
type entry struct {
	terms
	group      uint32
	part       uint64
	used, want int64
	void       string // why it cannot be served; such an entry has nothing else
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
		q := &request{command: c, CreditControlArgs: args, a: &a, entries: entries, validFor: grantLife}
		reply.Grants, reason = q.run()
		reply.ValidFor = q.validFor
	}
	if reason != "" {
		return decline(reason)
	}
	if c.trips(args.Account, args.Session+uint64(args.Number)) {
		return failed()
	}
	a.dated = max(a.dated, c.date(args))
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
		t, void := termsOf(c.version, c.now, u.Service, args.Zone)
		if void == "" && (min(u.Used, u.Want) < 0 || max(u.Used, u.Want) > maxUnits*size(t.service) || isEvent && u.Want == 0) {
			void = "bad_units"
		}
		switch {
		case void == "":
			entries[i] = entry{terms: t, group: u.Group, part: u.Part, used: u.Used, want: u.Want}
		case isEvent:
			return nil, void
		default:
			entries[i] = entry{void: void}
		}
	}
	return entries, ""
}

func (c *command) date(args *CreditControlArgs) int64 {
	if args.Made > 0 {
		return args.Made
	}
	return c.now
}

func (c *command) mayBeCopy(a *account, args *CreditControlArgs) bool {
	return args.Made > 0 && args.Made <= c.now-int64(args.Kept) && args.Made <= a.dated
}

// mayHaveRunUndated reports whether a request may have run without its date by the time t, and lost that receipt.
func (c *command) mayHaveRunUndated(args *CreditControlArgs, t int64) bool {
	return args.Made > 0 && t > 0 && args.Made <= t+mostFast && args.Made+leastKept-mostFast <= c.now
}

func (c *command) event(a *account, args *CreditControlArgs, entries []entry) ([]Grant, string) {
	log := a.events()
	same := func(e Event) bool {
		ranUndated := e.At+leastKept <= c.now && args.Made < e.At+leastKept || e.Undated && e.At+leastKept-mostFast <= c.now
		return e.Session == args.Session && e.Number == args.Number && (e.At == args.Made || ranUndated)
	}
	if slices.ContainsFunc(log.list, same) {
		return nil, "too_late"
	}
	if args.Kept > log.kept && len(log.list) > 0 {
		log.brief = log.list[len(log.list)-1].At
	}
	log.kept = args.Kept
	life := int64(args.Kept)
	if args.Made <= log.brief {
		life = min(life, leastKept)
	}
	if args.Made > 0 && args.Made+life <= c.now && len(log.list) == maxEvents && args.Made <= log.list[0].At {
		return nil, "too_late"
	}
	if c.mayHaveRunUndated(args, log.undated) {
		return nil, "too_late"
	}
	unpaid, grants := a.figures, make([]Grant, len(entries))
	for i, e := range entries {
		if !a.prepay(e.terms, whole(e.service, e.want)) {
			return nil, "insufficient_funds"
		}
		grants[i].Units = e.want
	}
	if slices.ContainsFunc(log.unordered, same) { // it is paid already
		a.figures, grants = unpaid, slices.Repeat([]Grant{{Refusal: "too_late"}}, len(entries))
	}
	at, undated := c.date(args), args.Made <= 0
	for _, e := range log.list {
		if undated && e.At <= c.now+mostFast {
			at = max(at, e.At)
		}
	}
	event := []Event{{args.Session, args.Number, at, undated}}
	if len(log.list) > 0 && log.list[len(log.list)-1].At > at {
		log.unordered = slices.Concat(log.unordered, event)
		log.unordered = log.unordered[max(0, len(log.unordered)-maxEvents):]
	}
	log.list = slices.Concat(log.list, event)
	slices.SortStableFunc(log.list, func(x, y Event) int { return cmp.Compare(x.At, y.At) })
	if len(log.list) > maxEvents {
		if first := log.list[0]; first.Undated {
			log.undated = max(log.undated, first.At)
		}
		log.list = log.list[1:]
	}
	a.paid = &log
	return grants, ""
}

// run takes a request of a session through all its steps.
func (q *request) run() ([]Grant, string) {
	opened, reason := q.find()
	if reason != "" {
		return nil, reason
	}
	if q.Kept == 0 {
		q.a.earlier = uint32(q.now)
	}
	q.a.reservations = slices.Clone(q.a.reservations)
	for _, e := range q.entries {
		if e.void == "" {
			q.draw(e)
		}
	}
	q.release()
	q.pay()
	grants := make([]Grant, len(q.entries))
	for i, e := range q.entries {
		grants[i] = q.grant(e)
	}
	if opened {
		return grants, refusalToOpen(q.entries, grants)
	}
	return grants, ""
}

// find is steps 1 to 3: it finds or opens the session, and notes that the request has run.
func (q *request) find() (opened bool, reason string) {
	a, args, s := q.a, q.CreditControlArgs, &q.session
	list := slices.Clone(a.sessions())
	*s = Session{ID: args.Session, Latest: args.Number}
	doubtful := q.mayBeCopy(a, args) || q.mayHaveRunUndated(args, int64(a.earlier))
	switch i := slices.IndexFunc(list, func(s Session) bool { return s.ID == args.Session }); {
	case i >= 0:
		*s = list.take(i)
		if args.Number == s.Latest {
			for i := range q.entries {
				q.entries[i].used = 0
			}
		} else if reason := s.place(args.Number, args.Made > 0 && !doubtful); reason != "" {
			return false, reason
		} else if q.mayBeCopy(a, args) && args.Made <= s.Prior {
			return false, "too_late"
		}
	case doubtful:
		return false, "too_late"
	case args.Kind != "initial":
		if args.Made <= 0 || !slices.ContainsFunc(q.entries, func(e entry) bool { return e.used > 0 }) {
			return false, "unknown_session"
		}
		q.stray = true
		return false, ""
	case !list.makeRoom(a.creditLimit(), q.now):
		return false, "too_many_sessions"
	default:
		s.Prior, opened = a.dated, true
	}
	s.Heard, s.Closed = q.now, s.Closed || args.Kind == "termination"
	list.putLast(*s, q.now)
	a.remembered = &list
	return opened, ""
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
