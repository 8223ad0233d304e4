package model

import "slices"

const (
	offline = 3 << 32 // a part
	interim = 5 << 32 // the first of such parts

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
