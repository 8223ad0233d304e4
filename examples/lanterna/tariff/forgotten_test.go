package tariff_test

import (
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
)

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

// behindAFastClock sends a message with no date that is never among the latest events, and returns it when its receipt has gone.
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

func TestACopyOfAnUnorderedEventSpendsNoBundle(t *testing.T) {
	for _, rollover := range []bool{false, true} {
		n := newNetwork(t)
		n.Call("buy", tariff.Order{Account: "ada", Offer: "text-month"}).OK(nil)
		if rollover {
			n.Upgrade("../v3")
		}
		event := n.behindAFastClock()
		before := ada(n.Book)
		n.send(event).Declined("too_late")
		after := ada(n.Book)
		same(t, "bundles", after.Bundles, before.Bundles...)
		same(t, "the rollover", after.Rollover, before.Rollover...)
	}
}

func TestACopyOfAnUnorderedEventIsDeclinedOnAnEmptyAccount(t *testing.T) {
	n := &network{Book: withAda(t, "v1", 50_000), now: start}
	n.send(n.behindAFastClock()).Declined("too_late")
}
