package tariff_test

import (
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/sdk/sdktest"
)

// No request here has a receipt, as if each copy came after the first one's had gone.

// A network dates its requests, unless it is undated.
type network struct {
	*sdktest.Book
	now     int64
	undated bool
}

func newNetwork(t *testing.T) *network {
	return &network{Book: withAda(t, "v1", 5_000_000), now: start}
}

func (n *network) wait(d time.Duration) {
	n.Advance(d)
	n.now += int64(d / time.Second)
}

func (n *network) request(kind string, session uint64, number uint32, services ...tariff.ServiceUse) tariff.CreditRequest {
	r := tariff.CreditRequest{Account: "ada", Kind: kind, Session: session, Number: number, Services: services}
	if !n.undated {
		r.Made, r.Kept = uint32(n.now), 300
	}
	return r
}

func (n *network) send(r tariff.CreditRequest) sdktest.Answer { return n.Call("credit_control", r) }

var oneText = tariff.ServiceUse{Service: "sms", Want: 1}

// replay sends an event and a whole call, and both again once the account has forgotten them.
func (n *network) replay(t *testing.T) {
	requests := []tariff.CreditRequest{
		n.request("event", 1, 0, oneText), n.request("initial", 2, 0, seconds(0, 10)), n.request("termination", 2, 1, seconds(10, 0)),
	}
	for _, r := range requests {
		n.send(r).OK(nil)
	}
	for session := range uint64(4) {
		n.send(n.request("initial", 10+session, 0)).OK(nil)
		n.send(n.request("termination", 10+session, 1)).OK(nil)
	}
	n.browse(16)
	n.wait(5 * time.Minute)
	for _, r := range requests {
		n.send(r)
	}
	if a := ada(n.Book); a.SMSUsed != 1 || a.VoiceUsed != 10 {
		t.Errorf("1 message and 10 s were charged as %d and %d", a.SMSUsed, a.VoiceUsed)
	}
}

// crowdOut reports on a session whose place has been given to another.
func (n *network) crowdOut(t *testing.T) tariff.CreditRequest {
	n.send(n.request("initial", 0, 0, seconds(0, 10))).OK(nil)
	n.wait(5 * time.Minute)
	for session := range uint64(32) {
		n.send(n.request("initial", 1+session, 0)).OK(nil)
	}
	report := n.request("update", 0, 1, seconds(10, 10))
	n.send(report)
	if got := ada(n.Book).VoiceUsed; got != 10 {
		t.Errorf("a late report of 10 s was charged as %d", got)
	}
	return report
}

func TestADatedRequestIsNotChargedAgainHoweverLate(t *testing.T) { newNetwork(t).replay(t) }

func TestAStoredEventThatCannotBeACopyIsCharged(t *testing.T) {
	n := newNetwork(t)
	first := n.request("event", 1, 0, oneText)
	n.wait(time.Second)
	second := n.request("event", 2, 0, oneText)
	n.wait(day)
	n.send(first).OK(nil)
	n.send(second).OK(nil)
	n.send(second).Declined("too_late")
	n.send(n.request("event", 3, 0, oneText)).OK(nil)
	n.send(n.request("event", 4, 0, oneText)).OK(nil) // of the same second, but it would have found a receipt
}

func TestAReportIsChargedAfterAnySilence(t *testing.T) {
	book := withAda(t, "v1", 1_000_000)
	ask(book, "initial", 7, 0, seconds(0, 10)).OK(nil)
	book.Advance(40 * day)
	ask(book, "termination", 7, 1, seconds(10, 0)).OK(credit(15_000, 985_000, tariff.Grant{}))
}

func TestADatedReportOfAForgottenSessionIsChargedOnce(t *testing.T) {
	n := newNetwork(t)
	report := n.crowdOut(t)
	n.wait(5 * time.Minute)
	n.send(report).Declined("too_late")
	n.send(n.request("update", 0, 2, seconds(1, 10))).OK(credit(1500, 4_983_500, tariff.Grant{Refusal: "unknown_session"}))
	n.send(n.request("update", 0, 3, seconds(0, 10))).Declined("unknown_session")
}

func TestAnUndatedRequestIsNotChargedAgainHoweverLate(t *testing.T) {
	if known.Bug(t, "1 message and 10 s were charged as 2 and 20") {
		return
	}
	n := newNetwork(t)
	n.undated = true
	n.replay(t)
}

func TestAnUndatedReportOfAForgottenSessionIsCharged(t *testing.T) {
	if known.Bug(t, "a late report of 10 s was charged as 0") {
		return
	}
	n := newNetwork(t)
	n.undated = true
	n.crowdOut(t)
}

func TestAStoredEventIsChargedAfterALaterOne(t *testing.T) {
	n := newNetwork(t)
	stored := n.request("event", 1, 0, oneText)
	n.wait(time.Hour)
	n.send(n.request("event", 2, 0, oneText)).OK(nil)
	n.send(stored).OK(nil)
}
