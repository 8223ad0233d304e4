package charging

import (
	"cmp"
	"slices"

	"example.com/rulebook/examples/lanterna/tariff"
)

// A service is one of Lanterna's, as a network counts it.
type service struct {
	name string
	// usual is granted when a request names no amount, and most is all that the rules take at once.
	usual, most int64
}

var services = [...]service{
	Octets:  {"data", 1_000_000, 1e12},
	Events:  {"sms", 1, 1e9},
	Seconds: {"voice", 60, 1e9},
}

// UnitOf returns the unit of the service that has a name: data, sms or voice.
func UnitOf(name string) (_ Unit, known bool) {
	i := slices.IndexFunc(services[:], func(s service) bool { return s.name == name })
	return Unit(i), i >= 0
}

// A rating is what one service of a request is charged by, and how much of that it reports and wants.
type rating struct {
	unit       Unit
	used, want int64
	others     []tariff.Count // of a report
	refusal    string
}

// configuredUnit goes by the table of rating groups, and otherwise by the request's usual service.
func (t *Terms) configuredUnit(usual string, group uint32) (_ Unit, known bool) {
	if unit, listed := t.Groups[group]; listed {
		return unit, true
	}
	return UnitOf(usual)
}

// rateReport rates a service of a session. Only the configuration chooses the unit, so that a report is read in the unit
// of its grant whatever else it counts: a packet gateway reports seconds beside its octets, and they are not voice.
// The rules get the other counters too, in case the grant was made under another configuration.
func (t *Terms) rateReport(usual string, s *Service) rating {
	unit, known := t.configuredUnit(usual, s.Group)
	if !known {
		return rating{refusal: noUnit}
	}
	r := rating{unit: unit, used: s.Used.Of(unit)}
	for other := range Unit(len(services)) {
		if used := s.Used.Of(other); other != unit && s.Used.Names(other) && used <= services[other].most && !s.Used.IsUnclear(other) {
			r.others = append(r.others, tariff.Count{Service: services[other].name, Used: used})
		}
	}
	// The rules take an entry of group 0 with none of its own units for a report on another group's grant. This one is no such thing.
	if s.Group == 0 && r.used == 0 && (!s.Ungrouped || s.Used.Names(unit)) {
		r.others = nil
	}
	switch {
	case r.used > services[unit].most, s.Used.IsUnclear(unit):
		r.refusal = badUnits
	case hasMoney(s), s.Requested.NamesOnlyOthersThan(unit):
		r.refusal = otherUnit
	case s.Used.NamesOnlyOthersThan(unit) && !s.Used.IsZero(): // success would say that it was charged
		r.refusal = otherUnit
	case s.Asks:
		r.want = min(cmp.Or(s.Requested.Of(unit), services[unit].usual), services[unit].most)
	}
	return r
}

// hasMoney reports whether the peer has put its own price on a service, which the tariff would not charge.
func hasMoney(s *Service) bool {
	return s.Requested.Of(Money) > 0 || s.Used.Of(Money) > 0
}

// rateEvent rates a service of an event, whose amount may be given as requested or as used.
func (t *Terms) rateEvent(usual string, s *Service) rating {
	unit, refusal := t.eventUnit(usual, s)
	if refusal != "" {
		return rating{refusal: refusal}
	}
	used := s.Used.Of(unit)
	r := rating{unit: unit, want: cmp.Or(s.Requested.Of(unit), used)}
	if unit == Events && s.Requested == (Units{}) && s.Used == (Units{}) {
		r.want = 1
	}
	if r.want == 0 || r.want > services[unit].most || used != 0 && used != r.want || s.Requested.IsUnclear(unit) || s.Used.IsUnclear(unit) {
		r.refusal = badUnits
	}
	return r
}

// eventUnit returns a service's own unit, or else the only one in which it has an amount: an event has no grant to agree with.
func (t *Terms) eventUnit(usual string, s *Service) (_ Unit, refusal string) {
	counted := make([]Unit, 0, len(services))
	for unit := range Unit(len(services)) {
		if s.Requested.Of(unit) > 0 || s.Used.Of(unit) > 0 {
			counted = append(counted, unit)
		}
	}
	switch own, known := t.configuredUnit(usual, s.Group); {
	case hasMoney(s):
		return 0, otherUnit
	case known && (s.Requested.Names(own) || s.Used.Names(own) || len(counted) == 0):
		return own, ""
	case len(counted) == 1:
		return counted[0], ""
	case known:
		return 0, otherUnit
	}
	return 0, noUnit
}
