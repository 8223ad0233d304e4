package tariff_test

import (
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
)

// afterALongBacklog runs an event before an outage, one in the middle of it, and then 400 that were stored. It returns those, and one of another node's.
func afterALongBacklog(t *testing.T) (n *network, ran []tariff.CreditRequest, second tariff.CreditRequest) {
	n = newNetwork(t)
	second = n.request("event", 999, 0, oneText)
	second.Made++
	for session := range uint64(402) {
		if ran = append(ran, n.request("event", session, 0, octets(0, 1))); session == 0 || session == 100 {
			n.send(ran[session]).OK(nil)
		}
		n.wait(3 * time.Second)
	}
	for session, r := range ran {
		if session != 0 && session != 100 {
			n.send(r).OK(nil)
		}
	}
	return n, ran, second
}

func TestASecondBacklogIsChargedAfterALongOneOfTheSameTime(t *testing.T) {
	n, _, second := afterALongBacklog(t)
	n.wait(299 * time.Second)
	n.send(second).OK(nil)
}

func TestNoCopyIsChargedAsPartOfABacklog(t *testing.T) {
	n, ran, _ := afterALongBacklog(t)
	n.send(ran[0]).Declined("too_late")
	n.send(ran[100]).Declined("too_late")
	n.CallAs("another", "credit_control", ran[1]).Declined("too_late")
	n.wait(300 * time.Second)
	for _, r := range ran {
		n.Call("credit_control", r).Declined("too_late")
	}
}
