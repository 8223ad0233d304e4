package charging

import (
	"cmp"
	"slices"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/tariff"
)

// The reasons for which the gateway itself refuses a service.
const (
	noUnit          = "no_unit"           // neither its rating group nor its request has one
	otherUnit       = "other_unit"        // it has an amount of money, or asks for or reports only units that are not its own
	badUnits        = "bad_units"         // an absurd or unclear amount, or an event's lack of one
	ambiguousQuota  = "ambiguous_quota"   // an event has units beside its groups; the rules give this reason too
	tooManyServices = "too_many_services" // the request has more than the rules can grant to
	grantExpired    = "grant_expired"     // the answer is older than its grant could be
)

// Two of the rules' reasons.
const (
	chargedBefore = "charged_before"
	countedOnline = "counted_online"
)

// OldRules is the reason for refusing an event that has a Stamp, under rules that could not know its copy.
const OldRules = "old_rules"

// reportWithin is the least time that is left for the report on a grant that was answered late.
const reportWithin = 30 * time.Second

// results gives the result for each reason. Any other is Unable.
var results = map[string]Result{
	"":                      Success,
	"repeated":              Success, // it was charged long ago
	chargedBefore:           Success,
	"insufficient_funds":    LimitReached,
	"too_many_sessions":     ServiceDenied,
	"too_many_reservations": ServiceDenied,
	tooManyServices:         ServiceDenied,
	grantExpired:            ServiceDenied,
	"bad_account":           UserUnknown,
	"unknown_account":       UserUnknown,
	"unknown_session":       UnknownSession,
	"session_closed":        UnknownSession,
	"unknown_service":       RatingFailed,
	ambiguousQuota:          RatingFailed,
	countedOnline:           RatingFailed,
	noUnit:                  RatingFailed,
	otherUnit:               RatingFailed,
	badUnits:                RatingFailed,
}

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
func (c *Call) reasonOf(ran *client.Answer) string {
	if ran.Reason == badUnits && c.request.Stamp != 0 { // The gateway has checked the other entries.
		return OldRules
	}
	if ran.Reason != "repeated" && ran.Reason != chargedBefore {
		return ran.Reason
	}
	// So new a copy would have found its receipt.
	if c.request.Once || ran.Time.Before(time.Unix(int64(c.request.Made), 0).Add(receiptLife)) {
		return "too_late"
	}
	// Earlier rules did not note whether they believed so large a report.
	if ran.Reason == "repeated" && c.Args.MayBeImpossible() {
		return "too_late"
	}
	return ran.Reason
}

// Answer turns what the rules said into the answer to the request.
func (c *Call) Answer(ran *client.Answer, reply *tariff.Credit) *Answer {
	r := c.request
	answer := &Answer{Result: results[ran.Reason], Reason: ran.Reason}
	if r.WantsReceipt {
		answer.Receipt = &Receipt{
			Index: ran.Index, Version: ran.Version, Time: ran.Time, Outcome: string(ran.Outcome), Charged: reply.Charged, Balance: reply.Balance,
		}
	}
	if r.Kind == Event && len(reply.Grants) > 0 && reply.Grants[0].Refusal != "" { // an event is served whole or not at all
		answer.Reason = reply.Grants[0].Refusal
		answer.Result = results[answer.Reason]
	}
	switch {
	case answer.Result == Success || answer.Result == LimitReached:
		c.addGrants(answer, reply)
	case answer.Result == RatingFailed && len(r.Services) > 0: // the reason is that of the first which asked
		first := slices.IndexFunc(r.Services, func(s Service) bool { return s.Asks })
		answer.Blamed = []int{max(first, 0)}
	}
	return answer
}

// addGrants answers each service. A failure of the whole request ends the session, so a refused service fails alone wherever it has a result of its own.
func (c *Call) addGrants(answer *Answer, reply *tariff.Credit) {
	r := c.request
	var declined string
	if answer.Result != Success {
		declined = answer.Reason
	}
	for i, e := range c.entries {
		s := &r.Services[i]
		var given tariff.Grant
		if e.place != leftOut && e.place < len(reply.Grants) {
			given = reply.Grants[e.place]
		}
		if given.Recounted && e.refusal == otherUnit && !hasMoney(s) && (!s.Asks || r.Kind == Termination) {
			e.refusal = ""
		}
		if given.Refusal == badUnits || given.Refusal == countedOnline { // Its usage was not charged, which no other reason may hide.
			e.refusal = ""
		}
		refusal := cmp.Or(e.refusal, given.Refusal, declined)
		// A client may take success with no units for leave to go on unmetered.
		if refusal == "" && given.Units == 0 && s.Asks && r.Kind != Termination {
			refusal = grantExpired
		}
		grant := Grant{Result: results[refusal], Reason: refusal}
		if given.Units > 0 {
			grant.Units, grant.Final = Amount(given.Units, e.unit), given.Final
			grant.ValidFor = time.Duration(reply.ValidFor) * time.Second
		}
		if grant.Result == RatingFailed || s.Surplus.Of(e.unit) > 0 {
			answer.Blamed = append(answer.Blamed, i)
		}
		if s.Bare {
			answer.Result = grant.Result
		}
		answer.Reason = cmp.Or(answer.Reason, refusal)
		answer.Grants = append(answer.Grants, grant)
	}
}

// addThresholds gives one to each grant that can be renewed. 3GPP has no place for one outside a Multiple-Services-Credit-Control.
func (c *Call) addThresholds(answer *Answer, percent int64) {
	for i := range answer.Grants {
		g, unit := &answer.Grants[i], c.entries[i].unit
		if renewable := g.ValidFor > 0 && !g.Final; renewable && !c.request.Services[i].Bare {
			g.Threshold = Amount(g.Units.Of(unit)*percent/100, unit)
		}
	}
}
