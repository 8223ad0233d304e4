package model

import "slices"

const (
	offline = 3 << 32  // a part
	interim = 5 << 32  // the first of such parts
	stamps  = 16 << 32 // likewise

	clocked, sameZone, movedZone = 2, 4, 8

	ownBits   = 29 // of a session's Refused
	sharedBit = 1 << 31
	zoneMask  = 3 << ownBits
)

var movedTo = []string{"", "home", "europe", "world"}

// hints reports whether a request has a hint.
func hints(args *CreditControlArgs, hint uint64) bool {
	if len(args.Services) == 0 {
		return false
	}
	last := args.Services[len(args.Services)-1]
	upper := last.Part >> 32
	return last.Used == 0 && last.Want == 0 && upper < 16 && upper%2 == 0 && upper&hint != 0
}

// ofService gives an interim entry the part of its service, by which step 4 finds what it draws on.
func (e entry) ofService() entry {
	if interim <= e.part && e.part < interim+1<<32 {
		e.part = e.part - interim + 1<<32
	}
	return e
}

// withoutStamp takes off the entry that gives an event a second date. It also returns the event with that date, or nil.
func withoutStamp(args *CreditControlArgs) (event, stamped *CreditControlArgs) {
	n := len(args.Services)
	if args.Kind != "event" || n < 2 {
		return args, nil
	}
	last := args.Services[n-1]
	if last.Used != 0 || last.Want != 0 || last.Part <= stamps || last.Part >= stamps+1<<32 {
		return args, nil
	}
	event, stamped = new(*args), new(*args)
	event.Services, stamped.Services, stamped.Made = args.Services[:n-1], args.Services[:n-1], int64(last.Part-stamps)
	return event, stamped
}

// namesTheZoneLast reports whether no request that has overtaken this one can have named a zone.
func (q *request) namesTheZoneLast() bool {
	if q.Number >= q.session.Latest {
		return true
	}
	later := slices.DeleteFunc(slices.Clone(q.a.recalled.pastRequests.traces), func(t trace) bool {
		return t.Session != q.Session || t.Number <= q.Number || t.Number > q.session.Latest
	})
	hasLatest := slices.ContainsFunc(later, func(t trace) bool { return t.Number == q.session.Latest })
	return hasLatest && !slices.ContainsFunc(later, func(t trace) bool { return !t.zoneless })
}

func isHashed(event *CreditControlArgs) bool {
	first := event.Services[0]
	return len(event.Former) > 0 && event.Former[0] != 0 && (first.Group != noGroup || first.Part == wholeGroup)
}

// follow is the start of step 4. It settles the request's zone, and returns the bits of Refused that the session is to have for its own.
func (q *request) follow() (bits uint32) {
	bits = q.session.Refused & zoneMask
	switch {
	case hints(q.CreditControlArgs, sameZone):
		if bits != 0 {
			moved := *q.CreditControlArgs
			moved.Zone = movedTo[bits>>ownBits]
			q.CreditControlArgs = &moved
			q.entries, _ = q.command.entries(&moved) // which have been checked
		}
		return bits
	case !q.namesTheZoneLast():
		return bits
	case hints(q.CreditControlArgs, movedZone):
		return uint32(max(1, slices.Index(movedTo, q.Zone))) << ownBits
	}
	return 0
}

// isLarge reports whether a request has a count above the most usage in no time.
func isLarge(args *CreditControlArgs) bool {
	large := func(name string, used int64) bool {
		service := uint8(max(0, slices.Index(serviceNames[:], name)))
		if service == 0 {
			return used > 0
		}
		return used > size(service)*mostUsage(service, 0)
	}
	return slices.ContainsFunc(args.Services, func(u ServiceUse) bool {
		others := u.Others[:min(len(u.Others), maxOthers)]
		return large(u.Service, u.Used) || slices.ContainsFunc(others, func(o OtherUse) bool { return large(o.Service, o.Used) })
	})
}
