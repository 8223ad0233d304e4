package gateway

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/tariff"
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

// unitOf decides what an entry is charged by. The request's context settles it if the entry names that
// context's unit, or none: a packet gateway reports seconds beside its octets, and they are not voice.
func unitOf(context string, s *credit.Service) (_ credit.Unit, known bool) {
	named := func(unit int) bool { return s.Used.Names(credit.Unit(unit)) || s.Requested.Names(credit.Unit(unit)) }
	usual := slices.IndexFunc(services[:], func(s service) bool { return strings.HasSuffix(context, s.context) })
	if usual < 0 || !named(usual) {
		for unit := range services {
			if named(unit) {
				return credit.Unit(unit), true
			}
		}
	}
	return credit.Unit(max(usual, 0)), usual >= 0 || !s.Asks
}

// zoneOf goes by the serving network's country code. Those that begin with 2 are Europe's.
func zoneOf(network string, home []string) string {
	switch {
	case len(network) < 3 || slices.Contains(home, network[:3]):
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

// argumentsOf turns a request into a call of the rules. Every gateway must make the same call of the
// same request, or a copy would not get the first one's receipt.
func argumentsOf(r *credit.Request, home []string) (_ *tariff.CreditRequest, refusal *credit.Answer) {
	args := &tariff.CreditRequest{
		Account: r.Subscriber, Kind: r.Kind.String(), Session: SessionNumber(r.Session), Number: r.Number,
		Zone: zoneOf(r.Network, home), Services: make([]tariff.ServiceUse, len(r.Services)), Made: r.Made,
	}
	for i := range r.Services {
		s := &r.Services[i]
		unit, known := unitOf(r.Context, s)
		service := &services[unit]
		use := tariff.ServiceUse{Group: s.Group(), Part: s.Part(), Service: service.name, Used: s.Used.Of(unit)}
		switch {
		case r.Kind == credit.Event:
			use.Used, use.Want = 0, cmp.Or(s.Requested.Of(unit), use.Used)
			if unit == credit.Events && !s.Requested.Names(unit) && !s.Used.Names(unit) {
				use.Want = 1
			}
			known = use.Want > 0
		case s.Asks:
			use.Want = min(cmp.Or(s.Requested.Of(unit), service.usual), service.most)
		}
		if !known {
			return nil, &credit.Answer{Result: credit.RatingFailed, Reason: "name an amount of octets, seconds or service-specific units"}
		}
		args.Services[i] = use
		if former := s.FormerGroup(); former != 0 {
			if args.Former == nil {
				args.Former = make([]uint32, len(r.Services))
			}
			args.Former[i] = former
		}
	}
	if overlong(r) {
		args.Services, args.Former = sumByGroup(args.Services), nil
	}
	return args, nil
}

// otherForms returns the calls that other gateways make of the same request: one with the default life for events, and one of release 1.1.0.
func otherForms(args *tariff.CreditRequest) []*tariff.CreditRequest {
	usual, earlier := *args, *args
	usual.Kept = min(args.Kept, uint32(receiptLife/time.Second))
	earlier.Made, earlier.Kept, earlier.Former, earlier.Services = 0, 0, nil, slices.Clone(args.Services)
	for i := range earlier.Services {
		earlier.Services[i].Part = 0
	}
	for i, former := range args.Former {
		earlier.Services[i].Group = cmp.Or(former, args.Services[i].Group)
	}
	if usual.Kept == args.Kept {
		return []*tariff.CreditRequest{&earlier}
	}
	return []*tariff.CreditRequest{&usual, &earlier}
}

// overlong reports whether a session's request has more entries than the rules take. It is charged, and granted nothing.
func overlong(r *credit.Request) bool {
	return r.Kind != credit.Event && len(r.Services) > tariff.MaxServices
}

// sumByGroup returns the usage of each group and service, under a part that no label has. So it borrows from all the group's grants, and ends none.
func sumByGroup(uses []tariff.ServiceUse) (sums []tariff.ServiceUse) {
	const noLabel, absurd = 1, 1 << 50 // the rules refuse that much, and a message's worth of it does not overflow
	places := map[tariff.ServiceUse]int{}
	for _, use := range uses {
		if use.Used == 0 {
			continue
		}
		sum := tariff.ServiceUse{Group: use.Group, Service: use.Service, Part: noLabel}
		if _, found := places[sum]; !found {
			places[sum], sums = len(sums), append(sums, sum)
		}
		sums[places[sum]].Used += min(use.Used, absurd)
	}
	return sums
}

// results gives the result code for each of the rules' reasons. Any other is DIAMETER_UNABLE_TO_COMPLY.
var results = map[string]uint32{
	"":                      diam.Success,
	"repeated":              diam.Success, // it was charged long ago, and later requests have had their grants since
	"insufficient_funds":    credit.LimitReached,
	"too_many_sessions":     credit.ServiceDenied,
	"too_many_reservations": credit.ServiceDenied,
	"bad_account":           credit.UserUnknown,
	"unknown_account":       credit.UserUnknown,
	"unknown_session":       diam.UnknownSessionID,
	"session_closed":        diam.UnknownSessionID,
	"bad_units":             credit.RatingFailed,
}

func resultOf(reason string) uint32 { return cmp.Or(results[reason], diam.UnableToComply) }

// answerOf turns what the rules said into the answer to a request.
func answerOf(r *credit.Request, ran *client.Answer, reply *tariff.Credit) *credit.Answer {
	answer := &credit.Answer{Result: resultOf(ran.Reason), Reason: ran.Reason}
	if r.WantsReceipt {
		answer.Receipt = &credit.Receipt{
			Index: ran.Index, Version: ran.Version, Time: ran.Time, Outcome: string(ran.Outcome), Charged: reply.Charged, Balance: reply.Balance,
		}
	}
	if ran.Outcome != client.OK && answer.Result != credit.LimitReached {
		return answer
	}
	if r.Kind == credit.Event && len(reply.Grants) > 0 && reply.Grants[0].Refusal != "" { // an event is served whole or not at all
		answer.Reason = reply.Grants[0].Refusal
		answer.Result = resultOf(answer.Reason)
		return answer
	}
	for i := range r.Services {
		s := &r.Services[i]
		grant := credit.Grant{Label: s.Label, Result: answer.Result}
		if overlong(r) {
			if s.Asks && r.Kind != credit.Termination {
				grant.Result = credit.ServiceDenied
			}
		} else if i < len(reply.Grants) {
			given := reply.Grants[i]
			grant.Result, grant.Final = resultOf(given.Refusal), given.Final
			if given.Units > 0 {
				unit, _ := unitOf(r.Context, s)
				grant.Units, grant.ValidFor = credit.Amount(given.Units, unit), time.Duration(reply.ValidFor)*time.Second
			}
		}
		// A failure of the whole request ends the session, so a refused service fails alone wherever it has a result of its own.
		if s.Bare {
			answer.Result = grant.Result
		}
		answer.Grants = append(answer.Grants, grant)
	}
	return answer
}
