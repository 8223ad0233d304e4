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
	maxInUpgrade    = 64  // reservations of an account that is not pooled, or of one session of a pooled one
	maxMadeAtOnce   = 32  // reservations that one command makes for a pooled account, in an upgrade or in place of others
	maxInReplacing  = 256 // reservations of an account, when a command only replaces those that it removed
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

// An entry is a ServiceUse that passed the checks, with its terms.
type entry struct {
	terms
	group      uint32
	former     uint32 // 0 if it has no former group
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
		t, reason := termsOf(c.version, c.now, u.Service, args.Zone)
		if reason != "" {
			return nil, reason
		}
		if min(u.Used, u.Want) < 0 || max(u.Used, u.Want) > maxUnits*size(t.service) || isEvent && u.Want == 0 {
			return nil, "bad_units"
		}
		entries[i] = entry{terms: t, group: u.Group, part: u.Part, used: u.Used, want: u.Want}
		if i < len(args.Former) {
			entries[i].former = args.Former[i]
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

// request runs one request of a session.
func (c *command) request(a *account, args *CreditControlArgs, entries []entry) ([]Grant, string) {
	list, rests := slices.Clone(a.sessions()), slices.Clone(a.remainders())
	rest := slices.IndexFunc(rests, func(r remainder) bool { return r.id == args.Session })
	s := Session{ID: args.Session, Latest: args.Number}
	doubtful := c.mayBeCopy(a, args) || c.mayHaveRunUndated(args, int64(a.earlier))
	var opened, stray, newest bool
	switch i := slices.IndexFunc(list, func(s Session) bool { return s.ID == args.Session }); {
	case i >= 0:
		s = list.take(i)
		newest = args.Number > s.Latest
		if args.Number == s.Latest {
			for i := range entries {
				entries[i].used = 0
			}
		} else if reason := s.place(args.Number, args.Made > 0 && !doubtful); reason != "" {
			return nil, reason
		} else if c.mayBeCopy(a, args) && args.Made <= s.Prior {
			return nil, "too_late"
		}
	case doubtful:
		return nil, "too_late"
	case args.Kind != "initial":
		if args.Made <= 0 || !slices.ContainsFunc(entries, func(e entry) bool { return e.used > 0 }) {
			return nil, "unknown_session"
		}
		s.Closed, s.Spare, stray = true, a.spareOf(s), true
		if rest >= 0 {
			s.Spare = rests[rest].spare
		}
	case !list.makeRoom(a.creditLimit(), c.now):
		return nil, "too_many_sessions"
	default:
		s.Prior, opened = a.dated, true
		if rest >= 0 {
			rests = slices.Delete(rests, rest, rest+1)
		}
	}
	s.Heard, s.Closed = c.now, s.Closed || args.Kind == "termination"
	if args.Kept == 0 {
		a.earlier = uint32(c.now)
	}

	p := c.newReport(a, &s, args, entries, newest)
	removed := p.run()
	before := len(a.reservations)
	parted := slices.ContainsFunc(a.reservations, func(r reservation) bool { return r.Part != 0 })
	upgrading := c.now < int64(a.joined)+reservationLife || (args.Kept > 0 || parted) && c.now < int64(a.earlier)+reservationLife
	grants := make([]Grant, len(entries))
	for i, e := range entries {
		switch {
		case e.want == 0:
		case stray:
			grants[i].Refusal = "unknown_session"
		case s.Closed:
		case !a.mayReserve(s, upgrading, len(a.reservations)-before, removed):
			grants[i].Refusal = "too_many_reservations"
		default:
			grants[i] = c.grant(a, s, args.Number, e)
		}
	}
	if !stray {
		if old := list.putLast(s, c.now); old.Missing != 0 && old.Spare < a.spareOf(old) { // it is overstated
			rests.add(remainder{old.ID, old.Spare, a.dated}, c.now)
		}
		a.remembered = &sessionLog{list, rests}
	} else if rest >= 0 {
		rests[rest].spare = s.Spare
		a.remembered = &sessionLog{list, rests}
	}
	if opened {
		return grants, refusalToOpen(entries, grants)
	}
	return grants, ""
}

// spareOf returns the spare octets that a session's reservations keep. A stray report starts with them, unless it has a remainder.
func (a *account) spareOf(s Session) int64 {
	var sum int64
	for _, i := range a.find(s.owns) {
		sum += a.reservations[i].Spare
	}
	return min(max(0, sum), size(data)-1)
}

// mayReserve reports whether there is room for one more reservation of a session, after those that this command has made and removed.
func (a *account) mayReserve(s Session, upgrading bool, made, removed int) bool {
	ofAccount, ofSession := len(a.reservations), len(a.find(s.owns))
	switch {
	case !upgrading:
		replaces := ofAccount < maxInReplacing && made < removed && (!a.pooled || made < maxMadeAtOnce)
		return ofAccount < a.creditLimit() && ofSession < maxOfOneSession || replaces
	case a.pooled:
		return ofAccount < a.creditLimit() && ofSession < maxInUpgrade && made < maxMadeAtOnce
	}
	return ofAccount < maxInUpgrade
}

// grant reserves as much of what an entry wants as the account can cover.
func (c *command) grant(a *account, s Session, number uint32, e entry) Grant {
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
