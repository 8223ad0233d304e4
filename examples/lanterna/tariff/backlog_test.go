package tariff_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
)

func afterALongBacklog(t *testing.T) (n *network, ran []tariff.CreditRequest, second tariff.CreditRequest) {
	n = newNetwork(t)
	ran, second = n.runALongBacklog()
	return n, ran, second
}

// runALongBacklog runs an event before an outage, one in the middle of it, and then 400 that were stored.
// It returns those, and one of another node's.
func (n *network) runALongBacklog() (ran []tariff.CreditRequest, second tariff.CreditRequest) {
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
	return ran, second
}

func TestASecondBacklogIsChargedForADayAfterTheFirst(t *testing.T) {
	for _, wait := range []time.Duration{299 * time.Second, 10 * time.Minute, day - time.Second} {
		n, _, second := afterALongBacklog(t)
		n.wait(wait)
		n.send(n.request("event", 5000, 0, oneText)).OK(nil)
		n.send(second).OK(nil)
	}
}

// Here the account has forgotten some of the first backlog, as any bounded memory must at some length.
func TestAfterABacklogOfOver2048OthersHaveFiveMinutes(t *testing.T) {
	n := newNetwork(t)
	var stored []tariff.CreditRequest
	for session := range uint64(2400) {
		stored = append(stored, n.request("event", session, 0, octets(0, 1)))
	}
	n.wait(5 * time.Minute)
	for _, r := range stored[2:] {
		n.send(r).OK(nil)
	}
	n.wait(299 * time.Second)
	n.send(stored[0]).OK(nil)
	n.wait(time.Second)
	for _, r := range stored[1:] {
		n.send(r).Declined("too_late")
	}
}

func TestABacklogThatRelease140BeganGoesOn(t *testing.T) {
	n := networkUnder(t, filepath.Join(release140(t), "v1"))
	ran, second := n.runALongBacklog()
	convert(n.Book, "v1")
	n.send(ran[0]).Declined("too_late")
	n.send(ran[100]).Declined("too_late")
	n.send(second).OK(nil)
	n.wait(5 * time.Minute)
	for _, r := range ran {
		n.send(r).Declined("too_late")
	}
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

// Its date lies after the event that ran in the middle of the outage.
func TestASecondBacklogIsChargedOnBothSidesOfALiveEvent(t *testing.T) {
	n, ran, second := afterALongBacklog(t)
	second.Made = ran[110].Made
	n.send(second).OK(nil)
}

// Each second has an event of each of three nodes. One node keeps its link, and some of its events find no money.
func TestBacklogsAreChargedAmongAsManyLiveEventsAsAnAccountKnows(t *testing.T) {
	n := newNetwork(t)
	var live, first, second []tariff.CreditRequest
	for i := range uint64(eventsKnown) {
		live = append(live, n.request("event", i, 0, octets(0, int64(1+i%7/6*1e11))))
		first = append(first, n.request("event", 1000+i, 0, octets(0, 1)))
		second = append(second, n.request("event", 2000+i, 0, octets(0, 1)))
		n.send(live[i]).OK(nil)
		n.wait(time.Second)
	}
	n.wait(5 * time.Minute)
	for _, r := range slices.Concat(first, second) {
		n.send(r).OK(nil)
	}
	n.Call("topup", tariff.Payment{Account: "ada", Amount: 1e10}).OK(nil)
	for _, r := range live {
		n.Call("credit_control", r).Declined("too_late")
	}
}

func TestNoForgottenEventIsChargedAsPartOfABacklog(t *testing.T) {
	n := newNetwork(t)
	forgotten := n.request("event", 0, 0, octets(0, 1))
	for i := range uint64(eventsKnown + 1) {
		n.send(n.request("event", i, 0, octets(0, 1))).OK(nil)
	}
	n.wait(time.Second)
	stored := n.request("event", 999, 0, oneText)
	n.wait(5 * time.Minute)
	n.send(stored).OK(nil)
	n.Call("credit_control", forgotten).Declined("too_late")
}
