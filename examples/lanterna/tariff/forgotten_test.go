package tariff_test

import (
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/proof/known"
)

// The account has money for one kilobyte, which services 1 and 2 share. The termination overtakes the report
// of service 2. Then four more sessions end with a request missing, so the account forgets the first.
func TestAStrayReportPaysForNoKilobyteAgain(t *testing.T) {
	n := &network{Book: withAda(t, "v1", 10), now: start}
	entry := func(part uint64, used, want int64) tariff.ServiceUse {
		return tariff.ServiceUse{Group: 1, Part: part, Service: "data", Used: used, Want: want}
	}
	n.send(n.request("initial", 7, 0, entry(12, 0, 1000))).OK(nil)
	n.send(n.request("update", 7, 1, entry(single(1), 1, 0))).OK(nil)
	n.send(n.request("termination", 7, 3)).OK(nil)
	for session := range uint64(4) {
		n.send(n.request("initial", session, 0)).OK(nil)
		n.send(n.request("termination", session, 2)).OK(nil)
	}
	n.send(n.request("update", 7, 2, entry(single(2), 999, 0))).OK(nil)
	requirePaid(t, n.Book)
}

// The event with no date is the last that the account runs, but the 16 before it came from a clock that is a minute fast.
func TestAnUndatedEventIsKnownAfterEventsFromAFastClock(t *testing.T) {
	n := newNetwork(t)
	for session := range uint64(16) {
		early := n.request("event", 100+session, 0, octets(0, 1))
		early.Made += 60
		n.send(early).OK(nil)
	}
	n.undated = true
	event := n.request("event", 1, 0, oneText)
	n.send(event).OK(nil)
	n.wait(5 * time.Minute) // its receipt has gone
	n.send(event)
	if charged := ada(n.Book).SMSUsed; charged != 1 {
		t.Errorf("the event was charged %d times", charged)
	}
}

// The copy comes as its receipt goes, after 15 later events.
func TestAnUndatedEventOutlastsEarlierOnesFromAFastClock(t *testing.T) {
	requireKnownAfterAFastClock(t, 120)
}

func TestAnUndatedEventOutlastsEarlierOnesFromAVeryFastClock(t *testing.T) {
	if known.Bug(t, "charged 2 times") {
		return
	}
	requireKnownAfterAFastClock(t, 300)
}

func requireKnownAfterAFastClock(t *testing.T, fast uint32) {
	n := newNetwork(t)
	for session := range uint32(16) {
		early := n.request("event", 1000+uint64(session), 0, octets(0, 1))
		early.Made += fast - session
		n.send(early).OK(nil)
	}
	event := undated(n.request("event", 1, 0, oneText))
	n.send(event).OK(nil)
	n.wait(5 * time.Minute)
	n.browse(15)
	n.send(event)
	if charged := ada(n.Book).SMSUsed; charged != 1 {
		t.Errorf("the event was charged %d times", charged)
	}
}

// Nothing is left of the session when the rest of its kilobyte is reported.
func TestAStrayReportWithNoReservationPaysForNoKilobyteAgain(t *testing.T) {
	if known.Bug(t, "1000 octets were counted as 2 kilobytes") {
		return
	}
	n := newNetwork(t)
	n.send(n.request("initial", 7, 0, octets(0, 1000))).OK(nil)
	n.send(n.request("update", 7, 1, octets(1, 0))).OK(nil)
	n.send(n.request("termination", 7, 3)).OK(nil)
	for session := range uint64(4) {
		n.send(n.request("initial", session, 0)).OK(nil)
		n.send(n.request("termination", session, 2)).OK(nil)
	}
	n.send(n.request("update", 7, 2, octets(999, 0))).OK(nil)
	if used := ada(n.Book).DataUsed; used != 1 {
		t.Errorf("1000 octets were counted as %d kilobytes", used)
	}
}

// The events with no date take the first one's, which is ahead of the last one's true date. Its copy has lost that date.
func TestATrueDateOutlastsUndatedEventsAfterAFastClock(t *testing.T) {
	if known.Bug(t, "charged 2 times") {
		return
	}
	n := newNetwork(t)
	early := n.request("event", 100, 0, octets(0, 1))
	early.Made += 100
	n.send(early).OK(nil)
	for session := range uint64(15) {
		n.send(undated(n.request("event", 200+session, 0, octets(0, 1)))).OK(nil)
	}
	event := n.request("event", 1, 0, oneText)
	n.send(event).OK(nil)
	n.wait(375 * time.Second)
	n.send(undated(event))
	if charged := ada(n.Book).SMSUsed; charged != 1 {
		t.Errorf("the event was charged %d times", charged)
	}
}

// Rating group 2 has no grant, and uses the rest of the kilobyte that group 1's reservation still shows as spare.
func TestAStrayReportGetsNoOctetsThatAnotherEntryHasUsed(t *testing.T) {
	if known.Bug(t, "1999 octets were counted as 1 kilobytes") {
		return
	}
	n := newNetwork(t)
	entry := func(group uint32, part uint64, used, want int64) tariff.ServiceUse {
		return tariff.ServiceUse{Group: group, Part: part, Service: "data", Used: used, Want: want}
	}
	n.send(n.request("initial", 7, 0, entry(1, 12, 0, 1000))).OK(nil)
	n.send(n.request("update", 7, 1, entry(1, single(1), 1, 0), entry(2, 0, 999, 0))).OK(nil)
	n.send(n.request("termination", 7, 3)).OK(nil)
	for session := range uint64(4) {
		n.send(n.request("initial", session, 0)).OK(nil)
		n.send(n.request("termination", session, 2)).OK(nil)
	}
	n.send(n.request("update", 7, 2, entry(1, single(2), 999, 0))).OK(nil)
	if used := ada(n.Book).DataUsed; used != 2 {
		t.Errorf("1999 octets were counted as %d kilobytes", used)
	}
}
