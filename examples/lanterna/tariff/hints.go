package tariff

import "example.com/rulebook/sdk"

// What the 5G gateway knows of a request, beyond its amounts. It says so within the arguments that every release's rules take,
// so it goes on serving if the rules are rolled back.

// OfflinePart is the Part of an entry whose usage was counted without quota, perhaps beside another count of the same traffic.
const OfflinePart = 3 << 32

// InterimPart plus a service's identifier is the Part of a report that draws on that service's grant, and does not end it.
const InterimPart = 5 << 32

// StampPart plus a time is the Part of an idle entry that ends an event, and gives it a second date. Release 1.5.0's gateway
// dates the event's copies by that. Its rules could not know both dates, and decline an event that has an idle entry.
const StampPart = 16 << 32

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

// takeStamp removes the entry that has an event's second date. It returns the event with that date, or nil if there is none.
func (r *CreditRequest) takeStamp() *CreditRequest {
	last := len(r.Services) - 1
	if last < 1 {
		return nil
	}
	s := &r.Services[last]
	if s.Part>>32 != StampPart>>32 || s.Used|s.Want != 0 || uint32(s.Part) == 0 || r.Kind != "event" {
		return nil
	}
	r.Services = r.Services[:last]
	stamped := &append(sdk.Slice[CreditRequest](1), *r)[0]
	stamped.Made = uint32(s.Part)
	return stamped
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
func (a *account) follow(s *Session, r *CreditRequest, hint Hint) string {
	if hint&SameZone != 0 {
		return movedZones[s.Refused&zoneBits>>zoneShift]
	}
	var moved uint32
	switch {
	case hint&MovedZone == 0:
	case r.Zone == "world":
		moved = 3 << zoneShift
	case r.Zone == "europe":
		moved = 2 << zoneShift
	default:
		moved = 1 << zoneShift
	}
	if moved != s.Refused&zoneBits && (r.Number == s.Latest || r.Number < s.Latest && a.namedNoZoneSince(s, r.Number)) {
		s.Refused = s.Refused&^zoneBits | moved
	}
	return ""
}

// namedNoZoneSince reports whether the traces show that each request which has overtaken this one left out its zone.
// One pass finds them all, by undoing the mix in each name.
func (a *account) namedNoZoneSince(s *Session, number uint32) (shown bool) {
	id, after, latest := s.ID, 1+uint64(number), 1+uint64(s.Latest)
	for list := a.past.Requests.Traces; list.any(); list = list.rest() {
		if n := unmix(list.name() ^ id); n <= latest && n > after {
			if !list.first().Zoneless {
				return false
			}
			shown = shown || n == latest
		}
	}
	return shown
}

// unmix undoes mix.
func unmix(z uint64) uint64 {
	z = (z ^ z>>31 ^ z>>62) * 0x319642B2D24D8EC3
	z = (z ^ z>>27 ^ z>>54) * 0x96DE1B173F119089
	return z ^ z>>30 ^ z>>60
}
