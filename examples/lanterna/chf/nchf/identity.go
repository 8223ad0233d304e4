package nchf

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"example.com/rulebook/examples/lanterna/charging"
)

// How a request is told from a copy of another. journal/the-5g-gateway.md has the alternatives.
//
// Unlike Diameter, a request brings no name for its session or its event, and a copy may have a later time than the first. So:
//
//  1. An update or a release is known by its session's reference and its number.
//  2. An event, or a create that reports usage, is known by its sender, its charging identifier and its number.
//  3. Any other create is known by all that it says. If a copy says something else, it opens a second session, and charges nothing.
//  4. An update or a release whose number is 0 is known by its time, and a request that lacks the identifier of rule 2 by all that it says.
//     A copy with a later time would then be charged again. So one that is marked as a copy never runs: it gets the first answer, or is refused.

// A reference is a ChargingDataRef. It holds all that a gateway needs to continue a session that another has created.
type reference struct {
	session uint64
	created int64 // by the network's clock, in Unix milliseconds
	// These are as in charging.Request.
	service, country, number, imsi string
}

func (s *reference) String() string {
	return strings.Join([]string{strconv.FormatUint(s.session, 16), strconv.FormatInt(s.created, 10), s.service, s.country, s.number, s.imsi}, "-")
}

// read reports whether text is a reference.
func (s *reference) read(text string) bool {
	parts := strings.SplitN(text, "-", 6)
	if len(parts) < 6 {
		return false
	}
	session, badSession := strconv.ParseUint(parts[0], 16, 64)
	created, badTime := strconv.ParseUint(parts[1], 10, 48)
	*s = reference{session, int64(created), parts[2], parts[3], parts[4], parts[5]}
	_, known := charging.UnitOf(s.service)
	return badSession == nil && badTime == nil && (known || s.service == "") && (s.country == "" || charging.IsCountryCode(s.country)) && isNumber(s.number) && isNumber(s.imsi)
}

func (r *Request) identify(b *body, text []byte, stamp time.Time) {
	s := &r.session
	charges, local := r.Kind == charging.Event, uint32(0) // the highest number of a container
	for _, e := range r.entries {
		charges, local = charges || e.Used.any, max(local, uint32(e.Used.last))
	}
	switch {
	case r.Kind == charging.Initial || r.Kind == charging.Event:
		if id := b.chargingID(); charges && id != "" {
			s.session = charging.SessionNumber(cmp.Or(b.Consumer.Name, b.Consumer.FQDN, b.Consumer.IPv4, b.Consumer.IPv6) + ";" + id)
		} else {
			s.session, r.OnlyCopy = hashOf(text), charges && b.Resent
		}
		s.created, r.Mark = stamp.UnixMilli(), uint32(stamp.Nanosecond()) // The rules see only whole seconds.
	case b.Number == 0:
		age := stamp.UnixMilli() - s.created
		if stamp.Nanosecond() == 0 { // With so coarse a clock, the containers' numbers tell the requests of one second apart.
			age += 1 + int64(local%999)
		}
		r.Number, r.Mark, r.OnlyCopy = numberAfter(age), uint32(hashOf(text)), charges && b.Resent
	default:
		r.Mark, r.Redated = local-b.Number, b.Resent // Under a number that is used again, other containers are no copy.
	}
	r.Session, r.Name = s.session, strconv.FormatUint(s.session, 16)+"-"+s.number+"-"+s.imsi
}

func (b *body) chargingID() string {
	number := b.ChargingID
	for _, d := range [...]*details{b.PDU, b.IMS} {
		if d == nil {
			continue
		}
		if text := cmp.Or(d.SMFChargingID, d.IMSChargingID); text != "" {
			return text
		}
		number = cmp.Or(number, d.ChargingID)
	}
	if number == 0 {
		return ""
	}
	return fmt.Sprint(number)
}

// numberAfter numbers a request by its session's age. It counts milliseconds for 24 days, and then tenths of a second for six years.
func numberAfter(milliseconds int64) uint32 {
	const fine = 1 << 31
	if milliseconds > fine {
		milliseconds = fine + (milliseconds-fine)/100
	}
	return uint32(min(max(milliseconds, 1), math.MaxUint32))
}

// hashOf hashes a body that has been read, without its mark as a copy, and gives the same however a proxy has spaced or ordered it.
func hashOf(text []byte) uint64 {
	var members map[string]jsontext.Value
	json.Unmarshal(text, &members)
	for name := range members {
		if strings.EqualFold(name, "retransmissionIndicator") {
			delete(members, name)
		}
	}
	text, _ = json.Marshal(members, json.Deterministic(true), jsontext.ReorderRawObjects(true))
	return charging.SessionNumber(string(text))
}
