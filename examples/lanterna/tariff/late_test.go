package tariff_test

import (
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
)

// No request here has a receipt, as if each copy came after the first one's had gone.

// replay sends an event and a whole call, and both again once its statement shows neither. Each must have been charged so many times.
func (n *network) replay(t *testing.T, times int64) {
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
	if a := ada(n.Book); a.SMSUsed != times || a.VoiceUsed != 10*times {
		t.Errorf("1 message and 10 s were charged as %d and %d", a.SMSUsed, a.VoiceUsed)
	}
}

// crowdOut makes a report on a session that was silent while so many others opened.
func (n *network) crowdOut(others uint64) tariff.CreditRequest {
	n.send(n.request("initial", 0, 0, seconds(0, 10))).OK(nil)
	for session := range others {
		if session%32 == 0 {
			n.wait(5 * time.Minute)
		}
		n.send(n.request("initial", 1+session, 0)).OK(nil)
	}
	return n.request("update", 0, 1, seconds(10, 10))
}

func TestADatedRequestIsNotChargedAgainHoweverLate(t *testing.T) { newNetwork(t).replay(t, 1) }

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
	report := n.crowdOut(160)
	n.send(report).OK(credit(15_000, 4_985_000, tariff.Grant{Refusal: "unknown_session"}))
	n.wait(5 * time.Minute)
	n.send(report).Declined("too_late")
	n.send(n.request("update", 0, 2, seconds(1, 10))).OK(credit(1500, 4_983_500, tariff.Grant{Refusal: "unknown_session"}))
	n.send(n.request("update", 0, 3, seconds(0, 10))).Declined("unknown_session")
}

func TestAStoredSessionIsChargedOnceAfterALaterOne(t *testing.T) {
	n := newNetwork(t)
	stored := []tariff.CreditRequest{n.request("initial", 1, 0), n.request("termination", 1, 1, seconds(10, 0))}
	n.wait(time.Hour)
	n.send(n.request("initial", 2, 0)).OK(nil)
	for _, r := range append(stored, stored...) {
		n.send(r)
	}
	if got := ada(n.Book).VoiceUsed; got != 10 {
		t.Errorf("10 s were charged as %d", got)
	}
}

func TestAStoredEventIsChargedAfterALaterOne(t *testing.T) {
	n := newNetwork(t)
	stored := n.request("event", 1, 0, oneText)
	n.wait(time.Hour)
	n.send(n.request("event", 2, 0, oneText)).OK(nil)
	n.send(stored).OK(nil)
}

func TestAnEventThatWasStoredForAnHourIsChargedAfterLaterOnes(t *testing.T) {
	n := newNetwork(t)
	stored := n.request("event", 1, 0, oneText)
	n.wait(time.Hour)
	n.browse(16)
	n.send(stored).OK(nil)
}

func TestAnUndatedReportOfACrowdedOutSessionIsCharged(t *testing.T) {
	n := newNetwork(t)
	n.undated = true
	n.send(n.crowdOut(159))
	if used := ada(n.Book).VoiceUsed; used != 10 {
		t.Errorf("a late report of 10 s was charged as %d", used)
	}
}

// A gateway passes on such requests only with --accept-undated.
func TestAnUndatedCopyIsNotChargedAgainAfterFiveMinutes(t *testing.T) {
	n := newNetwork(t)
	n.undated = true
	n.replay(t, 1)
}
