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

// behindAFastClock has an account forget a message with no date at once, and returns it when its receipt has gone.
func (n *network) behindAFastClock() tariff.CreditRequest {
	for session := range uint64(16) {
		early := n.request("event", 1000+session, 0, octets(0, 1))
		early.Made += 400
		n.send(early).OK(nil)
	}
	event := undated(n.request("event", 1, 0, oneText))
	n.send(event).OK(nil)
	n.wait(401 * time.Second)
	return event
}

func TestACopyOfAnUnorderedEventSpendsNoBundleAndIsRemembered(t *testing.T) {
	for _, rollover := range []bool{false, true} {
		n := newNetwork(t)
		n.Call("buy", tariff.Order{Account: "ada", Offer: "text-month"}).OK(nil)
		if rollover {
			n.Upgrade("../v3")
		}
		event := n.behindAFastClock()
		before := ada(n.Book)
		n.send(event).OK(tariff.Credit{Grants: []tariff.Grant{{Refusal: "too_late"}}, Balance: before.Balance})
		after := ada(n.Book)
		same(t, "bundles", after.Bundles, before.Bundles...)
		same(t, "the rollover", after.Rollover, before.Rollover...)
		same(t, "the last event", after.Events[15:], tariff.PaidEvent{Session: 1, At: uint32(n.now), Undated: true})
	}
}

// Were it remembered, it would push out an event, and a stored one might be refused for that.
func TestACopyOfAnUnorderedEventIsDeclinedOnAnEmptyAccount(t *testing.T) {
	n := &network{Book: withAda(t, "v1", 50_000), now: start}
	n.send(n.behindAFastClock()).Declined("insufficient_funds")
}

// Rating group 2 has no grant, and uses the rest of the kilobyte that group 1's reservation still shows as spare.
func TestAStrayReportGetsNoOctetsThatAnotherEntryHasUsed(t *testing.T) {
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

// requireRoundedOnce ends so many sessions like that of the last test, waits, and ends one more. That one then sends three stray reports.
func requireRoundedOnce(t *testing.T, others uint64, wait time.Duration) {
	n := newNetwork(t)
	end := func(sessions, from uint64, entries ...tariff.ServiceUse) {
		for session := from; session < from+sessions; session++ {
			n.send(n.request("initial", session, 0, tariff.ServiceUse{Group: 1, Part: 12, Service: "data", Want: 1000})).OK(nil)
			n.send(n.request("update", session, 1, entries...)).OK(nil)
			n.send(n.request("termination", session, 5)).OK(nil)
		}
	}
	shared := []tariff.ServiceUse{{Group: 1, Part: single(1), Service: "data", Used: 1}, {Group: 2, Service: "data", Used: 999}}
	end(others, 100, shared...)
	end(4, 200)
	n.wait(wait)
	before := ada(n.Book).DataUsed
	end(1, 7, shared...)
	end(4, 300)
	total := int64(1000)
	for i, used := range []int64{999, 1, 1} {
		n.send(n.request("update", 7, 2+uint32(i), octets(used, 0))).OK(nil)
		if total += used; ada(n.Book).DataUsed-before != (total+999)/1000 {
			t.Fatalf("%d octets were counted as %d kilobytes", total, ada(n.Book).DataUsed-before)
		}
	}
}

func TestStrayReportsShareWhatIsLeftOfAKilobyte(t *testing.T) {
	requireRoundedOnce(t, 15, 0)
	requireRoundedOnce(t, 16, 5*time.Minute)
}

func TestASeventeenthSessionsStrayReportGetsNoUsedOctets(t *testing.T) {
	if known.Bug(t, "1999 octets were counted as 1 kilobytes") {
		return
	}
	requireRoundedOnce(t, 16, 0)
}

// The gateway of release 1.1.0 answers 2001 to whatever the rules do not decline.
func TestTheEarlierGatewayIsToldThatACopyOfAnUnorderedEventPaidNothing(t *testing.T) {
	if known.Bug(t, `got ok .*"refusal":"too_late"`) {
		return
	}
	n := newNetwork(t)
	n.send(n.behindAFastClock()).Declined("too_late")
}
