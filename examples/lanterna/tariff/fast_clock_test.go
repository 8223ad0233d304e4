package tariff_test

import (
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
)

// Requests from a fast clock that first came without their date.

// firstUndated has an account run a request without its date, and then forget it. It returns the dated copy.
var firstUndated = map[string]func(t *testing.T, fast uint32) (*network, tariff.CreditRequest){
	"an event": func(t *testing.T, fast uint32) (*network, tariff.CreditRequest) {
		n := newNetwork(t)
		event := n.sendUndated(n.request("event", 1, 0, oneText), fast)
		n.browse(eventsKnown)
		return n, event
	},
	"a termination": func(t *testing.T, fast uint32) (*network, tariff.CreditRequest) {
		n := newNetwork(t)
		ask(n.Book, "initial", 7, 0).OK(nil)
		report := n.sendUndated(n.request("termination", 7, 1, seconds(10, 0)), fast)
		for session := range uint64(requestsKnown / 2) {
			ask(n.Book, "initial", 10+session, 0).OK(nil)
			ask(n.Book, "termination", 10+session, 1).OK(nil)
		}
		return n, report
	},
	"an update far behind": func(t *testing.T, fast uint32) (*network, tariff.CreditRequest) {
		n := newNetwork(t)
		ask(n.Book, "initial", 7, 0).OK(nil)
		report := n.sendUndated(n.request("update", 7, 1, seconds(10, 0)), fast)
		for number := range uint32(requestsKnown) {
			ask(n.Book, "update", 7, 70+number).OK(nil)
		}
		return n, report
	},
}

func (n *network) sendUndated(r tariff.CreditRequest, fast uint32) tariff.CreditRequest {
	r.Made += fast
	n.send(undated(r)).OK(nil)
	return r
}

func TestAForgottenRequestFromAFastClockIsChargedOnce(t *testing.T) {
	for name, run := range firstUndated {
		t.Run(name, func(t *testing.T) {
			for _, fast := range []uint32{3, 120} {
				n, copied := run(t, fast)
				n.wait(5 * time.Minute) // its receipt has only just gone
				n.send(copied).Declined("too_late")

				// One that may be new is charged if it is under three minutes old.
				copied.Made = uint32(n.now) - 179
				n.send(copied).OK(nil)
			}
		})
	}
}

func TestARememberedEventIsKnownHoweverFastTheClock(t *testing.T) {
	n := newNetwork(t)
	event := n.sendUndated(n.request("event", 1, 0, oneText), 3600)
	n.wait(5 * time.Minute)
	n.send(event).Declined("too_late")
}
