package tariff_test

import (
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
)

// A whole group is granted 65 s, and 65 of its services each report one.
func TestAReportOfMoreThan64EntriesIsCharged(t *testing.T) {
	book := withAda(t, "v1", 1_000_000)
	ask(book, "initial", 7, 0, seconds(0, 65)).OK(nil)
	var entries []tariff.ServiceUse
	for part := range uint64(65) {
		entries = append(entries, tariff.ServiceUse{Group: 100, Part: 1 + part, Service: "voice", Used: 1})
	}
	ask(book, "termination", 7, 1, entries...)
	if got := ada(book).VoiceUsed; got != 65 {
		t.Errorf("65 s were charged as %d", got)
	}
}

// The grant is to two Service-Identifiers together, and the report names each alone, so the three have different parts.
func TestAReportOnOneServiceDrawsOnTheGrantToSeveral(t *testing.T) {
	book := withAda(t, "v1", 3_000_000)
	book.Call("buy", `{"account": "ada", "offer": "data-week"}`).OK(nil)
	ask(book, "initial", 7, 0, tariff.ServiceUse{Group: 1, Part: 12, Service: "data", Want: 1e9}).OK(nil)
	ask(book, "update", 7, 1, tariff.ServiceUse{Group: 1, Part: 1, Service: "data", Used: 5e8}, tariff.ServiceUse{Group: 1, Part: 2, Service: "data", Used: 5e8}).OK(nil)
	requirePaid(t, book)
}

// Beside that grant, a third service has one of its own, which it reports on with the others, or later.
func shareAGroup(t *testing.T, together bool) {
	book := withAda(t, "v1", 3_000_000)
	book.Call("buy", `{"account": "ada", "offer": "data-week"}`).OK(nil)
	entry := func(part uint64, used, want int64) tariff.ServiceUse {
		return tariff.ServiceUse{Group: 1, Part: part, Service: "data", Used: used, Want: want}
	}
	ask(book, "initial", 7, 0, entry(12, 0, 5e8), entry(3, 0, 5e8)).OK(nil)
	if together {
		ask(book, "update", 7, 1, entry(1, 5e8, 0), entry(3, 5e8, 0)).OK(nil)
	} else {
		ask(book, "update", 7, 1, entry(1, 5e8, 0)).OK(nil)
		ask(book, "update", 7, 2, entry(3, 5e8, 0)).OK(nil)
	}
	requirePaid(t, book)
}

func TestAReportOnOneServiceLeavesAnotherEntrysGrantAlone(t *testing.T) { shareAGroup(t, true) }

func TestAReportOnOneServiceLeavesASilentServicesGrantAlone(t *testing.T) {
	shareAGroup(t, false)
}

// A network that goes on without an answer can report before its initial request arrives.
func TestADatedReportThatOvertookItsInitialRequestIsChargedOnce(t *testing.T) {
	n := newNetwork(t)
	initial, report := n.request("initial", 7, 0, seconds(0, 10)), n.request("termination", 7, 1, seconds(10, 0))
	n.send(report)
	n.send(initial)
	n.wait(10 * time.Minute) // its receipt has gone
	n.send(report)
	if got := ada(n.Book).VoiceUsed; got != 10 {
		t.Errorf("10 s were charged as %d", got)
	}
}

func TestAnEventFromAFastClockIsChargedOnce(t *testing.T) {
	n := newNetwork(t)
	event := n.request("event", 1, 0, oneText)
	event.Made += 3600
	n.send(event).OK(nil)
	n.wait(10 * time.Minute) // its receipt has gone
	n.send(event)
	if got := ada(n.Book).SMSUsed; got != 1 {
		t.Errorf("1 message was charged as %d", got)
	}
}
