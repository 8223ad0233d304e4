package charging

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"example.com/rulebook/examples/lanterna/tariff"
)

// Terms say how a request is read. All gateways need the same, or a copy would not get the first one's receipt.
type Terms struct {
	// Home lists the mobile country codes of the home zone.
	Home []string
	// Groups gives the unit of the rating groups that do not go by the request's usual service.
	Groups map[uint32]Unit
}

// A Call is what the rules are asked about one request.
type Call struct {
	Args    *tariff.CreditRequest
	request *Request
	entries []placement // one for each of the request's services
}

// A placement says what became of one of a request's services.
type placement struct {
	unit    Unit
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

// SessionNumber is the number by which the rules know a session of some name: the first 8 bytes of its SHA-256 hash.
func SessionNumber(session string) uint64 {
	hash := sha256.Sum256([]byte(session))
	return binary.BigEndian.Uint64(hash[:])
}

// accountOf leaves it to the rules to look up an IMSI, so that no swap of SIMs can come between that and the charge.
func accountOf(r *Request) string {
	if r.Subscriber == "" && r.IMSI != "" {
		return tariff.IMSIPrefix + r.IMSI
	}
	return r.Subscriber
}

// CallOf turns a request into a call of the rules, or else returns the answer that refuses it.
func (t *Terms) CallOf(r *Request) (_ *Call, refusal *Answer) {
	c := &Call{request: r, entries: make([]placement, len(r.Services)), Args: &tariff.CreditRequest{
		Account: accountOf(r), Kind: r.Kind.String(), Session: r.Session, Number: r.Number,
		Zone: t.zoneOf(r.Network), Services: make([]tariff.ServiceUse, 0, len(r.Services)), Made: r.Made,
	}}
	if r.Subscriber != "" {
		c.Args.IMSI = r.IMSI
	}
	rate := t.rateReport
	if r.Kind == Event {
		rate = t.rateEvent
	}
	for i := range r.Services {
		s := &r.Services[i]
		if s.Twin {
			c.entries[i].place = leftOut
			continue
		}
		c.entries[i] = c.add(s, rate(r.Usual, s))
		if r.Kind == Event && s.Bare && len(r.Services) > 1 { // they may be the groups' sum, or something more
			c.entries[i].refusal = ambiguousQuota
		}
	}
	// An event is served whole or not at all, and a session does not open for nothing.
	if i := slices.IndexFunc(c.entries, placement.refused); i >= 0 && (r.Kind == Event || r.Kind == Initial && c.idle()) {
		return nil, &Answer{Result: RatingFailed, Reason: c.entries[i].refusal, Blamed: []int{i}}
	}
	if r.Kind != Event && len(c.Args.Services) > tariff.MaxServices {
		c.condense()
	}
	if r.Stamp != 0 {
		stamp := tariff.ServiceUse{Service: services[Events].name, Part: tariff.StampPart + uint64(r.Stamp)}
		c.Args.Services = append(c.Args.Services, stamp)
	}
	if r.Mark != 0 { // A receipt answers only the same arguments, and the rules charge nothing by these.
		c.Args.Former = append(c.Args.Former, r.Mark)
	}
	return c, nil
}

func (e placement) refused() bool { return e.refusal != "" }

// idle reports whether the call neither reports nor wants anything.
func (c *Call) idle() bool {
	return !slices.ContainsFunc(c.Args.Services, func(use tariff.ServiceUse) bool { return use.Used > 0 || use.Want > 0 })
}

// add puts a service into the arguments, unless there is nothing that it could be charged by.
func (c *Call) add(s *Service, r rating) placement {
	if r.refusal == noUnit || r.refusal == badUnits {
		return placement{place: leftOut, refusal: r.refusal}
	}
	place := len(c.Args.Services)
	c.Args.Services = append(c.Args.Services, tariff.ServiceUse{Group: s.Group, Part: s.Part, Service: services[r.unit].name, Used: r.used, Want: r.want, Others: r.others})
	// Former keeps the arguments the same as those of release 1.4.0's gateway, which may have had a copy.
	if s.Former != 0 {
		if c.Args.Former == nil {
			c.Args.Former = make([]uint32, len(c.entries))
		}
		c.Args.Former[place] = s.Former
	}
	return placement{unit: r.unit, place: place, refusal: r.refusal}
}
