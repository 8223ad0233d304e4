package gateway

import (
	"cmp"
	"slices"
	"strings"

	"example.com/rulebook/examples/lanterna/gy/credit"
)

// A service is one of Lanterna's, as Diameter knows it.
type service struct {
	name    string
	context string
	// usual is granted when a request names no amount, and most is all that the rules take at once.
	usual, most int64
}

var services = [...]service{
	credit.Octets:  {"data", credit.PacketData, 1_000_000, 1e12},
	credit.Events:  {"sms", credit.SMS, 1, 1e9},
	credit.Seconds: {"voice", credit.IMS, 60, 1e9},
}

// UnitOf returns the unit of the service that has a name: data, sms or voice.
func UnitOf(name string) (_ credit.Unit, known bool) {
	i := slices.IndexFunc(services[:], func(s service) bool { return s.name == name })
	return credit.Unit(i), i >= 0
}

// A rating is what one service of a request is charged by, and how much of that it reports and wants.
type rating struct {
	unit       credit.Unit
	used, want int64
	refusal    string
}

// configuredUnit goes by the table of rating groups, and otherwise by the Service-Context-Id.
func (t *Terms) configuredUnit(context string, group uint32) (_ credit.Unit, known bool) {
	if unit, listed := t.Groups[group]; listed {
		return unit, true
	}
	i := slices.IndexFunc(services[:], func(s service) bool { return strings.HasSuffix(context, s.context) })
	return credit.Unit(i), i >= 0
}

// rateReport rates a service of a session. Only the configuration chooses the unit, so that a report is read in the unit
// of its grant whatever else it counts: a packet gateway reports seconds beside its octets, and they are not voice.
func (t *Terms) rateReport(context string, s *credit.Service) rating {
	unit, known := t.configuredUnit(context, s.Group())
	if !known {
		return rating{refusal: noUnit}
	}
	r := rating{unit: unit, used: s.Used.Of(unit)}
	switch {
	case r.used > services[unit].most:
		r.refusal = badUnits
	case s.Asks && s.Requested.NamesOnlyOthersThan(unit):
		r.refusal = otherUnit
	case s.Asks:
		r.want = min(cmp.Or(s.Requested.Of(unit), services[unit].usual), services[unit].most)
	case s.Used.NamesOnlyOthersThan(unit) && !s.Used.IsZero(): // 2001 would say that it was charged
		r.refusal = otherUnit
	}
	return r
}

// rateEvent rates a service of an event. That is paid at once and has no report to agree with, so it may name any unit.
func (t *Terms) rateEvent(context string, s *credit.Service) rating {
	named := func(unit credit.Unit) bool { return s.Requested.Names(unit) || s.Used.Names(unit) }
	unit, known := t.configuredUnit(context, s.Group())
	if !known || !named(unit) {
		for other := range credit.Unit(len(services)) {
			if named(other) {
				unit, known = other, true
				break
			}
		}
	}
	if !known {
		return rating{refusal: noUnit}
	}
	r := rating{unit: unit, want: cmp.Or(s.Requested.Of(unit), s.Used.Of(unit))}
	if unit == credit.Events && !named(unit) {
		r.want = 1
	}
	if r.want == 0 || r.want > services[unit].most {
		r.refusal = badUnits
	}
	return r
}
