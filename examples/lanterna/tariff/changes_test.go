package tariff_test

import (
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
)

// Copies and reports that come after the rules, the gateway or its settings have changed.

func TestAnEventThatFirstCameWithoutItsDateIsKnown(t *testing.T) {
	for _, ahead := range []int64{-3600, -2, 0, 2} {
		for _, later := range []uint64{0, 16, eventsKnown} {
			if ahead > 0 && later > 0 {
				continue // only a right clock dates what is forgotten
			}
			n := newNetwork(t)
			event := n.request("event", 1, 0, oneText)
			event.Made = uint32(n.now + ahead)
			n.send(undated(event)).OK(nil)
			n.undated = true
			n.browse(later)
			n.wait(6 * time.Minute)
			n.send(event).Declined("too_late")
		}
	}
}

func TestAReportThatFirstCameWithoutItsDateIsKnown(t *testing.T) {
	n := newNetwork(t)
	for session := range uint64(requestsKnown/2 + 1) {
		ask(n.Book, "initial", session, 0).OK(nil)
		ask(n.Book, "termination", session, 1, seconds(10, 0)).OK(nil)
	}
	report := n.request("termination", 0, 1, seconds(10, 0))
	n.wait(5 * time.Minute)
	n.send(report).Declined("too_late")
}

func TestALongerLifeIsNotTrustedForEarlierEvents(t *testing.T) {
	for _, first := range []uint32{300, 3600} {
		n := newNetwork(t)
		event := func(session uint64, kept uint32) tariff.CreditRequest {
			r := n.request("event", session, 0, octets(0, 1))
			r.Kept = kept
			return r
		}
		copied := event(0, 7200)
		for session := range uint64(eventsKnown + 1) {
			n.send(event(session, first)).OK(nil)
		}
		n.wait(time.Duration(first) * time.Second)
		n.send(copied).Declined("too_late")

		// An event that is made after the change has the longer life.
		stored := event(1000, 7200)
		for session := range uint64(eventsKnown + 1) {
			n.send(event(2000+session, 7200)).OK(nil)
		}
		n.wait(10 * time.Minute)
		n.send(copied).Declined("too_late")
		n.send(stored).OK(nil)
	}
}
