package nchf

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/zeebo/xxh3"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/tariff"
)

// How a request is told from a copy of another. journal/the-5g-gateway.md has the alternatives.
//
// Unlike Diameter, a request brings no name for its session or its event, and a copy may have a later time than the first. So:
//
//  1. An update is known by its session's reference and its number.
//  2. So is a release. It has no date, so the rules charge it only while they remember the session, and know whether it has had one.
//  3. An event, or a create that reports usage, is known by its sender, its charging identifier and its number.
//  4. Any other create is known by all that it says. If a copy says something else, it opens a second session, and charges nothing.
//  5. An update whose number is 0 is known by its time, and a request that lacks the identifier of rule 3 by all that it says.
//     A copy with a later time would then be charged again. So one that is marked as a copy never runs: it gets the first answer, or is refused.
//  6. The rules know a request that they have forgotten by its date, so all copies must have the same. Requests of rules 1 and 3 are dated by
//     another time that they mention. If there is none, a marked update runs without a date, and a marked event or create never runs.
//  7. If their times are whole seconds, two events or creates may say the very same, unless they have a charging identifier or a message's
//     reference. So may two reports that have neither a number nor a numbered container. Success for a repeat could then be for usage
//     that nobody paid, so every repeat is refused. By default, so is the first such event.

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

func (r *Request) identify(b *body, text []byte) {
	s := &r.session
	charges, local := r.Kind == charging.Event, uint32(0) // the highest number of a container
	for _, e := range r.entries {
		charges, local = charges || e.Used.any, max(local, uint32(e.Used.last))
	}
	coarse := r.stamp.Nanosecond() == 0
	switch {
	case r.Kind == charging.Initial || r.Kind == charging.Event:
		s.session, s.created, r.OnlyCopy, r.Once = hashOf(text), r.stamp.UnixMilli(), charges && b.Resent, coarse && !b.isNamed()
		if id := b.chargingID(); charges && id != "" {
			r.Mark = uint32(s.session)
			s.session = charging.SessionNumber(cmp.Or(b.Consumer.Name, b.Consumer.FQDN, b.Consumer.IPv4, b.Consumer.IPv6) + ";" + id)
			r.OnlyCopy = !r.dateSteadily(b) && b.Resent
		}
	case r.Kind == charging.Termination:
		r.Number, r.Made, r.Mark = cmp.Or(b.Number, math.MaxUint32), 0, local-b.Number
	case b.Number == 0:
		age := r.stamp.UnixMilli() - s.created
		if coarse { // The containers' numbers then tell the requests of one second apart.
			age += 1 + int64(local%999)
		}
		r.Number, r.Mark, r.OnlyCopy = numberAfter(age), uint32(hashOf(text)), charges && b.Resent
		r.Once, r.traced = coarse && charges && local == 0, charges
		if len(r.entries) > 0 {
			r.hints |= tariff.Clocked
		}
	default:
		r.Mark = local - b.Number // Under a number that is used again, other containers are no copy.
		r.Unsteady = !r.dateSteadily(b)
		r.Redated = r.Unsteady && b.Resent
	}
	if r.Once {
		r.Mark, r.traced = 1+rand.Uint32N(math.MaxUint32), r.Kind != charging.Event && len(r.Services) > 0
	}
	if r.traced || r.hints != 0 {
		r.Services = append(r.Services, r.hintsOf(r.hints))
	}
	r.Session, r.Name = s.session, strconv.FormatUint(s.session, 16)+"-"+s.number+"-"+s.imsi
}

// hintsOf returns the idle entry that ends a request. The account remembers a request by its entries,
// so a Mark in this one tells it from another of the same number, once the receipt has gone.
func (r *Request) hintsOf(hints tariff.Hint) charging.Service {
	idle := charging.Service{Part: uint64(hints) << 32}
	if len(r.entries) > 0 {
		idle.Group = r.Services[0].Group
	}
	if r.traced {
		idle.Part |= uint64(tariff.Clocked)<<32 | uint64(r.Mark)
	}
	return idle
}

// dateSteadily dates a request by the latest other time that it mentions, and reports whether there is one.
// However wrong that time is, it is the only date that every copy is sure to repeat.
func (r *Request) dateSteadily(b *body) bool {
	var latest time.Time
	for _, e := range r.entries {
		if e.Used.closed.After(latest) {
			latest = e.Used.closed
		}
	}
	if r.Kind != charging.Update {
		latest = later(later(latest, orZero(b.SMS).Submitted), orZero(b.PDU).Session.Began)
	}
	if latest.Unix() < 1 {
		return false
	}
	r.Made = uint32(min(latest.Unix(), math.MaxUint32))
	if r.Kind == charging.Event && r.isFarFrom(latest) {
		r.Stamp = uint32(r.stamp.Unix())
	}
	return true
}

// isNamed reports whether the sender of a create or an event has given it a name of its own.
func (b *body) isNamed() bool { return b.chargingID() != "" || orZero(b.SMS).Reference != "" }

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
// The highest number is left for the release.
func numberAfter(milliseconds int64) uint32 {
	const fine = 1 << 31
	if milliseconds > fine {
		milliseconds = fine + (milliseconds-fine)/100
	}
	return uint32(min(max(milliseconds, 1), math.MaxUint32-1))
}

// hashOf hashes a body that has been read, without its mark as a copy, and gives the same however a proxy has spaced or ordered it.
func hashOf(text []byte) uint64 {
	return hashOfNext(jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))) // Those were refused already.
}

func hashOfNext(in *jsontext.Decoder) uint64 {
	kind := in.PeekKind()
	if kind != '{' && kind != '[' {
		value, _ := in.ReadValue()
		if kind == '"' {
			value = unquoted(value)
		}
		return join(uint64(kind), xxh3.Hash(value))
	}
	sum, outermost := uint64(kind), in.StackDepth() == 0
	in.ReadToken()
	for next := in.PeekKind(); next != '}' && next != ']' && next != 0; next = in.PeekKind() {
		if kind == '[' {
			sum = join(sum, hashOfNext(in))
			continue
		}
		name, _ := in.ReadValue()
		name = unquoted(name)
		marks := outermost && bytes.EqualFold(name, []byte("retransmissionIndicator"))
		if member := join(xxh3.Hash(name), hashOfNext(in)); !marks {
			sum += member
		}
	}
	in.ReadToken()
	return sum
}

func unquoted(text []byte) []byte {
	if bytes.IndexByte(text, '\\') < 0 {
		return bytes.Trim(text, `"`)
	}
	text, _ = jsontext.AppendUnquote(nil, text)
	return text
}

func join(a, b uint64) uint64 {
	var both [16]byte
	binary.LittleEndian.PutUint64(both[:], a)
	binary.LittleEndian.PutUint64(both[8:], b)
	return xxh3.Hash(both[:])
}
