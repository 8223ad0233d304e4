package gateway

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/tariff"
)

// Terms say how a request is read. All gateways need the same, or a copy would not get the first one's receipt.
type Terms struct {
	// Home lists the mobile country codes of the home zone.
	Home []string
	// Groups gives the unit of the rating groups that do not go by the Service-Context-Id.
	Groups map[uint32]credit.Unit
	// AcceptUndated serves events and initial requests that have no Event-Timestamp.
	AcceptUndated bool
}

// A call is what the rules are asked about one request.
type call struct {
	args    *tariff.CreditRequest
	entries []placement // one for each of the request's services
}

// A placement says what became of one of a request's services.
type placement struct {
	unit    credit.Unit
	place   int    // in the arguments, or leftOut
	refusal string // the gateway's own, which outranks what the rules say
}

const leftOut = -1

// zoneOf goes by the serving network's country code. Those that begin with 2 are Europe's.
func (t *Terms) zoneOf(network string) string {
	switch {
	case len(network) < 3 || slices.Contains(t.Home, network[:3]):
		return ""
	case network[0] == '2':
		return "europe"
	}
	return "world"
}

// SessionNumber is the number by which the rules know a Session-Id: the first 8 bytes of its SHA-256 hash.
func SessionNumber(session string) uint64 {
	hash := sha256.Sum256([]byte(session))
	return binary.BigEndian.Uint64(hash[:])
}

// accountOf leaves it to the rules to look up an IMSI, so that no swap of SIMs can come between that and the charge.
func accountOf(r *credit.Request) string {
	if r.Subscriber == "" && r.IMSI != "" {
		return tariff.IMSIPrefix + r.IMSI
	}
	return r.Subscriber
}

// callOf turns a request into a call of the rules, or else returns the answer that refuses it.
func (t *Terms) callOf(r *credit.Request) (_ *call, refusal *credit.Answer) {
	begins := r.Kind == credit.Event || r.Kind == credit.Initial
	if begins && r.Made == 0 && !t.AcceptUndated {
		return nil, credit.RefuseUndated("an event or an initial request needs an Event-Timestamp, unless the gateway has --accept-undated")
	}
	c := &call{entries: make([]placement, len(r.Services)), args: &tariff.CreditRequest{
		Account: accountOf(r), Kind: r.Kind.String(), Session: SessionNumber(r.Session), Number: r.Number,
		Zone: t.zoneOf(r.Network), Services: make([]tariff.ServiceUse, 0, len(r.Services)), Made: r.Made,
	}}
	if r.Subscriber != "" {
		c.args.IMSI = r.IMSI
	}
	rate := t.rateReport
	if r.Kind == credit.Event {
		rate = t.rateEvent
	}
	for i := range r.Services {
		s := &r.Services[i]
		c.entries[i] = c.add(s, rate(r.Context, s))
		if r.Kind == credit.Event && s.Bare && len(r.Services) > 1 { // they may be the groups' sum, or something more
			c.entries[i].refusal = ambiguousQuota
		}
	}
	// An event is served whole or not at all, and a session does not open for nothing.
	if i := slices.IndexFunc(c.entries, placement.refused); i >= 0 && (r.Kind == credit.Event || r.Kind == credit.Initial && c.idle()) {
		refusal = &credit.Answer{Result: credit.RatingFailed, Reason: c.entries[i].refusal}
		refusal.Blame(r.Services[i].Label)
		return nil, refusal
	}
	if r.Kind != credit.Event && len(c.args.Services) > tariff.MaxServices {
		c.condense(r)
	}
	return c, nil
}

func (e placement) refused() bool { return e.refusal != "" }

// idle reports whether the call neither reports nor wants anything.
func (c *call) idle() bool {
	return !slices.ContainsFunc(c.args.Services, func(use tariff.ServiceUse) bool { return use.Used > 0 || use.Want > 0 })
}

// add puts a service into the arguments, unless there is nothing that it could be charged by.
func (c *call) add(s *credit.Service, r rating) placement {
	if r.refusal == noUnit || r.refusal == badUnits {
		return placement{place: leftOut, refusal: r.refusal}
	}
	place := len(c.args.Services)
	c.args.Services = append(c.args.Services, tariff.ServiceUse{Group: s.Group(), Part: s.Part(), Service: services[r.unit].name, Used: r.used, Want: r.want, Others: r.others})
	// The rules ignore Former. It keeps the arguments the same as those of release 1.4.0's gateway, which may have had a copy.
	if former := s.FormerGroup(); former != 0 {
		if c.args.Former == nil {
			c.args.Former = make([]uint32, len(c.entries))
		}
		c.args.Former[place] = former
	}
	return placement{unit: r.unit, place: place, refusal: r.refusal}
}
