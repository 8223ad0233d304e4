package pgw

import (
	"fmt"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"

	"example.com/rulebook/client"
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
	kinds = [...]credit.Kind{
		workload.Initial: credit.Initial, workload.Update: credit.Update, workload.Termination: credit.Termination, workload.SingleEvent: credit.Event,
	}
	units    = map[string]credit.Unit{"data": credit.Octets, "voice": credit.Seconds, "sms": credit.Events}
	contexts = [...]string{credit.Octets: credit.PacketData, credit.Seconds: credit.IMS, credit.Events: credit.SMS}
	networks = map[string]string{"": "00101", "europe": "20801", "world": "310260"}

	fates   = map[string]history.Fate{"ok": history.OK, "declined": history.Declined, "failed": history.Failed}
	results = map[string]uint32{
		"": 2001, "repeated": 2001, "insufficient_funds": 4012, "too_many_sessions": 4010, "too_many_reservations": 4010,
		"unknown_session": 5002, "session_closed": 5002,
	}
	refusals = map[uint32]string{2001: "", 4012: "insufficient_funds", 4010: "too_many_reservations"}
)

// validity is what the rules give every request of a session. An answer shows it only beside a grant.
const validity = 150

// requestOf writes the request from which a gateway must make args.
func requestOf(op workload.Op, args *model.CreditControlArgs) *credit.Request {
	use := args.Services[0]
	unit := units[use.Service]
	service := credit.Service{Label: credit.RatingGroup(use.Group), Asks: use.Want > 0, Requested: credit.Amount(use.Want, unit), Used: credit.Amount(use.Used, unit)}
	return &credit.Request{
		Session: op.SessionID(), Kind: kinds[op.Step], Number: args.Number, Subscriber: args.Account,
		Context: contexts[unit], Network: networks[args.Zone], Services: []credit.Service{service}, WantsReceipt: true,
	}
}

// resultOf puts an answer in the history's form. Grants come from the AVPs that a network reads, so the checks cover those.
func resultOf(request *credit.Request, a *credit.Answer, method *client.Method) load.Result {
	at, r := time.Now(), a.Receipt
	if r == nil {
		return load.Failed(&client.Error{Code: fmt.Sprint(a.Result), Message: a.Reason})
	}
	receipt := history.Receipt{Fate: fates[r.Outcome], Index: r.Index, Version: r.Version, Time: r.Time.UnixNano(), Reason: []byte(a.Reason)}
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
	sound = a.Result == results[a.Reason]
	if a.Receipt.Outcome != "ok" {
		for _, g := range a.Grants {
			sound = sound && g.Result == a.Result && g.Units == credit.Units{}
		}
		return reply, sound
	}
	if request.Kind != credit.Event {
		reply.ValidFor = validity
	}
	for _, g := range a.Grants {
		refusal, known := refusals[g.Result]
		grant := model.Grant{Final: g.Final, Refusal: refusal}
		for unit, context := range contexts {
			if context == request.Context {
				grant.Units = g.Units.Of(credit.Unit(unit))
			}
		}
		if grant.Units > 0 {
			reply.ValidFor = int64(g.ValidFor / time.Second)
		}
		sound = sound && known && g.Group() == request.Services[0].Group()
		reply.Grants = append(reply.Grants, grant)
	}
	return reply, sound
}
