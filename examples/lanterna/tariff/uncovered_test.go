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
