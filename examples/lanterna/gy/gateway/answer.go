package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/tariff"
)

// The reasons for which the gateway itself refuses a service.
const (
	noUnit          = "no_unit"           // neither its rating group nor the Service-Context-Id has one
	otherUnit       = "other_unit"        // it has an amount of money, or asks for or reports only units that are not its own
	badUnits        = "bad_units"         // an absurd or unclear amount, or an event's lack of one
	ambiguousQuota  = "ambiguous_quota"   // an event has units beside its groups; the rules give this reason too
	tooManyServices = "too_many_services" // the request has more than the rules can grant to
	grantExpired    = "grant_expired"     // the answer is older than its grant could be
)

// reportWithin is the least time that is left for the report on a grant that was answered late.
const reportWithin = 30 * time.Second

// results gives the result code for each reason. Any other is DIAMETER_UNABLE_TO_COMPLY.
var results = map[string]uint32{
	"":                      diam.Success,
	"repeated":              diam.Success, // it was charged long ago
	"insufficient_funds":    credit.LimitReached,
	"too_many_sessions":     credit.ServiceDenied,
	"too_many_reservations": credit.ServiceDenied,
	tooManyServices:         credit.ServiceDenied,
	grantExpired:            credit.ServiceDenied,
	"bad_account":           credit.UserUnknown,
	"unknown_account":       credit.UserUnknown,
	"unknown_session":       diam.UnknownSessionID,
	"session_closed":        diam.UnknownSessionID,
	"unknown_service":       credit.RatingFailed,
	ambiguousQuota:          credit.RatingFailed,
	noUnit:                  credit.RatingFailed,
	otherUnit:               credit.RatingFailed,
	badUnits:                credit.RatingFailed,
}

func resultOf(reason string) uint32 { return cmp.Or(results[reason], diam.UnableToComply) }

// shorten makes the grants of an answer of some age end before their reservations, which last twice as long as they were
// first valid, and must outlast their reports. The least time is 1 s, since 0 would mean no limit. An event's grants are paid for, and stay.
func shorten(reply *tariff.Credit, age time.Duration) {
	first := reply.ValidFor
	reply.ValidFor = min(first, max(1, 2*first-int64((age+reportWithin)/time.Second)))
	if first > 0 && age >= time.Duration(2*first)*time.Second { // the money may have been granted again
		for i := range reply.Grants {
			reply.Grants[i].Units, reply.Grants[i].Final = 0, false
		}
	}
}

// reasonOf corrects a decline whose result would tell the peer to forget usage that may never have been charged.
func reasonOf(r *credit.Request, ran *client.Answer) string {
	if ran.Reason == "repeated" && ran.Time.Before(time.Unix(int64(r.Made), 0).Add(receiptLife)) {
		return "too_late" // So new a copy would have found its receipt.
	}
	return ran.Reason
}

// answerOf turns what the rules said into the answer to a request.
func (c *call) answerOf(r *credit.Request, ran *client.Answer, reply *tariff.Credit) *credit.Answer {
	answer := &credit.Answer{Result: resultOf(ran.Reason), Reason: ran.Reason}
	if r.WantsReceipt {
		answer.Receipt = &credit.Receipt{
			Index: ran.Index, Version: ran.Version, Time: ran.Time, Outcome: string(ran.Outcome), Charged: reply.Charged, Balance: reply.Balance,
		}
	}
	if r.Kind == credit.Event && len(reply.Grants) > 0 && reply.Grants[0].Refusal != "" { // an event is served whole or not at all
		answer.Reason = reply.Grants[0].Refusal
		answer.Result = resultOf(answer.Reason)
	}
	switch {
	case answer.Result == diam.Success || answer.Result == credit.LimitReached:
		c.addGrants(answer, r, reply)
	case answer.Result == credit.RatingFailed && len(r.Services) > 0: // the reason is that of the first which asked
		first := slices.IndexFunc(r.Services, func(s credit.Service) bool { return s.Asks })
		answer.Blame(r.Services[max(first, 0)].Label)
	}
	return answer
}

// addGrants answers each service. A failure of the whole request ends the session, so a refused service fails alone wherever it has a result of its own.
func (c *call) addGrants(answer *credit.Answer, r *credit.Request, reply *tariff.Credit) {
	var declined string
	if answer.Result != diam.Success {
		declined = answer.Reason
	}
	for i, e := range c.entries {
		s := &r.Services[i]
		var given tariff.Grant
		if e.place != leftOut && e.place < len(reply.Grants) {
			given = reply.Grants[e.place]
		}
		if given.Recounted && e.refusal == otherUnit && !hasMoney(s) && (!s.Asks || r.Kind == credit.Termination) {
			e.refusal = ""
		}
		refusal := cmp.Or(e.refusal, given.Refusal, declined)
		// A client may take 2001 with no units for leave to go on unmetered.
		if refusal == "" && given.Units == 0 && s.Asks && r.Kind != credit.Termination {
			refusal = grantExpired
		}
		grant := credit.Grant{Label: s.Label, Result: resultOf(refusal)}
		if given.Units > 0 {
			grant.Units, grant.Final = credit.Amount(given.Units, e.unit), given.Final
			grant.ValidFor = time.Duration(reply.ValidFor) * time.Second
		}
		if grant.Result == credit.RatingFailed {
			answer.Blame(s.Label)
		}
		if s.Bare {
			answer.Result = grant.Result
		}
		answer.Reason = cmp.Or(answer.Reason, refusal)
		answer.Grants = append(answer.Grants, grant)
	}
}

// addThresholds gives one to each grant that can be renewed. 3GPP has no place for one outside a Multiple-Services-Credit-Control.
func (c *call) addThresholds(answer *credit.Answer, percent int64) {
	for i := range answer.Grants {
		g, unit := &answer.Grants[i], c.entries[i].unit
		if renewable := g.ValidFor > 0 && !g.Final; renewable && !g.Bare {
			g.Threshold = credit.Amount(g.Units.Of(unit)*percent/100, unit)
		}
	}
}
