package tariff_test

import (
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
)

// Reports of more than a session had time to use.

var impossible = tariff.Grant{Refusal: "bad_units"}

func TestAReportOfMoreThanTimeAllowsIsRefusedAlone(t *testing.T) {
	for _, entry := range []tariff.ServiceUse{
		seconds(71_582_788, 30),
		seconds(3602, 30),
		seconds(30+2+900+1, 0),
		octets(1e12, 0),
		{Service: "sms", Used: 65_535},
		{Group: 100, Service: "data", Others: []tariff.Count{{Service: "voice", Used: 71_582_788}}},
	} {
		for _, kind := range []string{"update", "termination"} {
			n := newNetwork(t)
			n.send(n.request("initial", 7, 0, seconds(0, 30))).OK(nil)
			n.wait(2 * time.Second)
			r := n.request(kind, 7, 1, entry, tariff.ServiceUse{Group: 5, Service: "sms", Used: 1})
			n.send(r).OK(credit(40_000, 4_960_000, impossible, tariff.Grant{}))
			if entry.Used > 0 { // A copy is not told that it was charged.
				n.send(r).OK(credit(0, 4_960_000, impossible, tariff.Grant{}))
			}
		}
	}
}

func TestARepeatKeepsTheVerdictsOfItsFirstCopy(t *testing.T) {
	n := newNetwork(t)
	n.send(n.request("initial", 7, 0, seconds(0, 30))).OK(nil)
	tooMuch := n.request("update", 7, 1, tariff.ServiceUse{Group: 5, Service: "sms", Used: 1}, seconds(30+900+60, 0))
	n.send(tooMuch).OK(credit(40_000, 4_960_000, tariff.Grant{}, impossible))
	for range 2 {
		n.wait(4 * time.Minute) // after which a new request could report as much
		n.send(tooMuch).OK(credit(0, 4_960_000, tariff.Grant{}, impossible))
	}

	n = newNetwork(t)
	n.send(n.request("initial", 7, 0, seconds(0, 30))).OK(nil)
	justEnough := n.request("termination", 7, 1, seconds(30+900, 0)) // with the grant that it ends
	n.send(justEnough).OK(credit(930*1500, 5_000_000-930*1500, tariff.Grant{}))
	n.send(justEnough).OK(credit(0, 5_000_000-930*1500, tariff.Grant{}))
}

func TestAReportOfAllThatTimeAllowsIsCharged(t *testing.T) {
	n := newNetwork(t)
	n.send(n.request("initial", 7, 0, seconds(0, 30))).OK(nil)
	n.wait(2 * time.Second)
	n.send(n.request("termination", 7, 1, seconds(30+2+900, 0))).OK(credit(932*1500, 5_000_000-932*1500, tariff.Grant{}))
}

func TestUsageThatComesLateIsCharged(t *testing.T) {
	const call = 5 * 3600
	for what, play := range map[string]func(n *network) []tariff.CreditRequest{
		"after a silence": func(n *network) []tariff.CreditRequest {
			n.send(n.request("initial", 7, 0, seconds(0, 30))).OK(nil)
			n.wait(call * time.Second)
			return []tariff.CreditRequest{undated(n.request("termination", 7, 1, seconds(call, 0)))}
		},
		"overtaken": func(n *network) []tariff.CreditRequest {
			n.send(n.request("initial", 7, 0, seconds(0, 30))).OK(nil)
			n.wait(call * time.Second)
			return []tariff.CreditRequest{n.request("termination", 7, 2), n.request("update", 7, 1, seconds(call, 0))}
		},
		"stored whole for days": func(n *network) []tariff.CreditRequest {
			initial := n.request("initial", 7, 0, seconds(0, 30))
			n.wait(call * time.Second)
			last := n.request("termination", 7, 1, seconds(call, 0))
			n.wait(3 * day)
			return []tariff.CreditRequest{initial, last}
		},
		"stored whole with no dates": func(n *network) []tariff.CreditRequest {
			n.undated = true
			return []tariff.CreditRequest{n.request("initial", 7, 0, seconds(0, 30)), n.request("termination", 7, 1, seconds(call, 0))}
		},
		"with no session": func(n *network) []tariff.CreditRequest {
			return []tariff.CreditRequest{n.request("termination", 7, 1, seconds(call, 0))}
		},
		"in a new session": func(n *network) []tariff.CreditRequest {
			return []tariff.CreditRequest{n.request("initial", 7, 0, seconds(call, 0))}
		},
	} {
		n := newNetwork(t)
		for _, r := range play(n) {
			n.send(r).OK(nil)
		}
		if got := ada(n.Book).VoiceUsed; got != call {
			t.Errorf("%s: %d s were counted as %d", what, call, got)
		}
	}
}

func TestARepeatOfAnInitialRequestIsNotToldThatItsUsageWasRefused(t *testing.T) {
	n := newNetwork(t)
	r := n.request("initial", 7, 0, seconds(3000, 30))
	n.send(r).OK(credit(4_500_000, 500_000, tariff.Grant{Units: 30}))
	n.wait(301 * time.Second)
	n.send(r).OK(credit(0, 500_000, tariff.Grant{Units: 30}))
}

func TestAReportOfYearsIsRefusedWhereNothingTellsWhenItBegan(t *testing.T) {
	n, years := newNetwork(t), seconds(71_582_788, 0)
	n.send(n.request("termination", 6, 1, years)).OK(credit(0, 5_000_000, impossible))
	n.send(n.request("initial", 7, 0, years)).Declined("bad_units")
	talk(n.Book, 1, years.Used, 0).Declined("bad_units")

	unset := n.request("initial", 8, 0, seconds(0, 30))
	unset.Made = 1e9 // Its node's clock is set during the call.
	n.send(unset).OK(nil)
	n.send(n.request("termination", 8, 1, years)).OK(credit(0, 5_000_000, impossible))

	n.send(undated(n.request("initial", 9, 0, seconds(0, 30)))).OK(nil)
	n.send(undated(n.request("termination", 9, 1, years))).OK(credit(0, 5_000_000, impossible))
}
