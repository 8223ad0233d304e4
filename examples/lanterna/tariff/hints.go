package tariff

// What the 5G gateway knows of a request, beyond its amounts. It says so within the arguments that every release's rules take,
// so it goes on serving if the rules are rolled back.

// OfflinePart is the Part of an entry whose usage was counted without quota, perhaps beside another count of the same traffic.
const OfflinePart = 3 << 32

// InterimPart plus a service's identifier is the Part of a report that draws on that service's grant, and does not end it.
const InterimPart = 5 << 32

// A Hint is the upper half of the Part of a request's last entry, if that neither reports nor wants anything.
type Hint uint32

// The hints, which add up.
const (
	Clocked   Hint = 2 // the request's number was read from a clock, so the numbers that it skips are no requests
	SameZone  Hint = 4 // it names no zone, and has that in which its session began
	MovedZone Hint = 8 // it names another zone than that

	anyHint = Clocked | SameZone | MovedZone
)

// Hint returns what an entry says if it is its request's last.
func (s *ServiceUse) Hint() Hint {
	if h := Hint(s.Part >> 32); h&^anyHint == 0 && s.Used|s.Want == 0 {
		return h
	}
	return 0
}

func (r *CreditRequest) hint() Hint {
	if len(r.Services) == 0 {
		return 0
	}
	return r.Services[len(r.Services)-1].Hint()
}

// isHashed reports whether an event has a hash of all that it says. A copy of such an event may have a later date.
// The Diameter gateway gives a number in Former only to a service that has no rating group.
func (r *CreditRequest) isHashed() bool {
	return len(r.Former) > 0 && r.Former[0] != 0 && (r.Services[0].Group != 0 || r.Services[0].Part == 0)
}

// Two bits of a session's Refused hold the zone that it has moved to, as a place in movedZones. A field would change every layout.
const (
	zoneShift = 29
	zoneBits  = 3 << zoneShift
)

var movedZones = [4]string{1: "home", 2: "europe", 3: "world"}

// follow notes where a session is. It returns the zone that it has moved to if the request leaves that out, and otherwise "".
func (s *Session) follow(r *CreditRequest, hint Hint) string {
	if hint&SameZone != 0 {
		return movedZones[s.Refused&zoneBits>>zoneShift]
	}
	if r.Number != s.Latest {
		return ""
	}
	s.Refused &^= zoneBits
	switch {
	case hint&MovedZone == 0:
	case r.Zone == "world":
		s.Refused |= 3 << zoneShift
	case r.Zone == "europe":
		s.Refused |= 2 << zoneShift
	default:
		s.Refused |= 1 << zoneShift
	}
	return ""
}
