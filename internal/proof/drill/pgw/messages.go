package pgw

import (
	"fmt"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/gy/diameter"
	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/load"
	"example.com/rulebook/internal/proof/drill/workload"
)

// These tables are from the gateway's README, and not from its code, so that a slip in either shows.

// Node is who the drill says it is. A gateway on another machine must allow it.
var Node = diameter.Node{Host: "pgw.lanterna.example", Realm: "lanterna.example"}

var (
	kinds = [...]charging.Kind{
		workload.Initial: charging.Initial, workload.Update: charging.Update, workload.Termination: charging.Termination, workload.SingleEvent: charging.Event,
	}
	units    = map[string]charging.Unit{"data": charging.Octets, "voice": charging.Seconds, "sms": charging.Events}
	contexts = [...]string{charging.Octets: credit.PacketData, charging.Seconds: credit.IMS, charging.Events: credit.SMS}
	networks = map[string]string{"": "00101", "europe": "20801", "world": "310260"}

	fates   = map[string]history.Fate{"ok": history.OK, "declined": history.Declined, "failed": history.Failed}
	results = map[string]uint32{
		"": 2001, "repeated": 2001, "insufficient_funds": 4012, "too_many_sessions": 4010, "too_many_reservations": 4010,
		"unknown_session": 5002, "session_closed": 5002, "ambiguous_quota": 5031,
	}
)

// validity is what the rules give a request of a session, unless they restate a grant. An answer shows it only beside a grant.
const validity = 150

// requestOf writes the request from which a gateway must make args.
func requestOf(op workload.Op, args *model.CreditControlArgs) *credit.Request {
	use := args.Services[0]
	unit := units[use.Service]
	service := credit.Service{Label: credit.RatingGroup(use.Group), Asks: use.Want > 0, Requested: charging.Amount(use.Want, unit), Used: charging.Amount(use.Used, unit)}
	return &credit.Request{
		Session: op.SessionID(), Kind: kinds[op.Step], Number: args.Number, Subscriber: args.Account,
		Context: contexts[unit], Network: networks[args.Zone], Services: []credit.Service{service}, Made: op.Made, WantsReceipt: true,
	}
}

// resultOf puts an answer in the history's form. Grants come from the AVPs that a network reads, so the checks cover those.
func resultOf(request *credit.Request, a *credit.Answer, method *client.Method) load.Result {
	at, r := time.Now(), a.Receipt
	if r == nil {
		return load.Failed(&client.Error{Code: fmt.Sprint(a.Result), Message: a.Reason})
	}
	receipt := history.Receipt{Fate: fates[r.Outcome], Index: r.Index, Version: r.Version, Time: r.Time.UnixNano()}
	if receipt.Fate != history.OK { // otherwise any reason is the grant's
		receipt.Reason = []byte(a.Reason)
	}
	reply, sound := replyOf(request, a)
	if receipt.Fate == history.Failed {
		sound = a.Result == diam.UnableToComply
	} else {
		receipt.Reply, _ = method.Reply.Marshal(nil, reply) // if it does not fit, the model will disagree
	}
	if !sound { // which the model will never say
		receipt.Fate, receipt.Reason = history.Declined, fmt.Appendf(nil, "an answer that contradicts itself: %+v, %+v", *a, *r)
	}
	return load.Result{Receipt: receipt, At: at}
}

// replyOf returns what the rules must have replied, and whether the result codes agree with that.
func replyOf(request *credit.Request, a *credit.Answer) (_ *model.CreditControlReply, sound bool) {
	reply := &model.CreditControlReply{Charged: a.Receipt.Charged, Balance: a.Receipt.Balance}
	if a.Receipt.Outcome != "ok" {
		return reply, declinesSoundly(request, a)
	}
	sound = a.Result == results[a.Reason] // an event fails with its entries
	if request.Kind != charging.Event {
		sound, reply.ValidFor = a.Result == diam.Success, validity
	}
	for _, g := range a.Grants {
		grant := model.Grant{Final: g.Final, Refusal: a.Reason} // a request of the drill has only one service
		for unit, context := range contexts {
			if context == request.Context {
				grant.Units = g.Units.Of(charging.Unit(unit))
			}
		}
		if grant.Units > 0 {
			reply.ValidFor = int64(g.ValidFor / time.Second)
		}
		sound = sound && g.Result == results[a.Reason] && g.Group() == request.Services[0].Group()
		reply.Grants = append(reply.Grants, grant)
	}
	return reply, sound
}

// declinesSoundly reports whether an answer has the result codes of its reason, and grants nothing.
func declinesSoundly(request *credit.Request, a *credit.Answer) bool {
	ofService := a.Result
	if a.Reason == "repeated" && request.Services[0].Asks {
		ofService = credit.ServiceDenied
	}
	for _, g := range a.Grants {
		if g.Result != ofService || g.Units != (charging.Units{}) {
			return false
		}
	}
	return a.Result == results[a.Reason]
}
