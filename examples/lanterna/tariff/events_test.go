package tariff_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// browse pays for so many events that are no messages.
func (n *network) browse(events uint64) {
	for i := range events {
		n.send(n.request("event", 100+i, 0, octets(0, 1))).OK(nil)
	}
}

func TestStoredEventsAreChargedOnceAfterFifteenLaterOnesAndAnySessions(t *testing.T) {
	n := newNetwork(t)
	var stored []tariff.CreditRequest
	for session := range uint64(40) {
		stored = append(stored, n.request("event", 1000+session, 0, oneText))
		n.wait(time.Second)
	}
	n.wait(time.Hour)
	n.browse(15)
	n.send(n.request("initial", 1, 0)).OK(nil)
	for _, event := range stored {
		n.send(event).OK(nil)
	}
	for _, event := range stored {
		n.send(event).Declined("too_late")
	}
}

func TestStoredEventsOfOneSecondAreToldApart(t *testing.T) {
	n := newNetwork(t)
	first, second := n.request("event", 1, 0, oneText), n.request("event", 2, 0, oneText)
	n.wait(day)
	n.send(first).OK(nil)
	n.send(second).OK(nil)
	n.send(first).Declined("too_late")
}

func TestAnUndatedEventIsKnownAfterFifteenLaterOnes(t *testing.T) {
	n := newNetwork(t)
	n.undated = true
	event := n.request("event", 1, 0, oneText)
	n.send(event).OK(nil)
	n.wait(5 * time.Minute)
	n.send(event).Declined("too_late")
	n.browse(15)
	n.wait(40 * day)
	n.send(event).Declined("too_late")
}

// Clocks are fast and slow, and events with no date come between. Each receipt lasts as a gateway has it last.
func TestDatedEventsInAnyOrderAreChargedAtMostOnce(t *testing.T) {
	for seed := range uint64(20) {
		random, n := rand.New(rand.NewPCG(seed, 1)), newNetwork(t)
		events := make([]tariff.CreditRequest, 60)
		for i := range events {
			events[i] = n.request("event", uint64(i), 0, oneText)
			events[i].Made += 100*random.Uint32N(30) - 1000
		}
		if seed >= 10 {
			n.wait(day) // so that traces go
		}
		keptUntil, charged := make([]int64, len(events)), make([]int64, len(events))
		var total int64
		for step := range uint64(300) {
			n.wait(time.Duration(random.IntN(30)) * time.Second)
			if i := random.IntN(len(events)); step%10 == 0 {
				ask(n.Book, "event", 100+step, 0, octets(0, 1)).OK(nil)
			} else if n.now >= keptUntil[i] {
				n.send(events[i])
				used := ada(n.Book).SMSUsed
				keptUntil[i], charged[i], total = max(n.now, int64(events[i].Made))+300, charged[i]+used-total, used
				if charged[i] > 1 {
					t.Fatalf("seed %d: event %d was charged twice", seed, i)
				}
			}
		}
		if total <= 16 {
			t.Errorf("seed %d: only %d events were charged, so none left the statement", seed, total)
		}
	}
}

func TestABacklogIsChargedAfterAnUndatedEvent(t *testing.T) {
	for _, age := range []uint32{230, 3600} {
		n := newNetwork(t)
		n.send(undated(n.request("event", 1, 0, oneText))).OK(nil)
		for i := range uint32(40) {
			stored := n.request("event", 1000+uint64(i), 0, oneText)
			stored.Made += i - age
			n.send(stored).OK(nil)
		}
	}
}

func TestALateCopyOfAnEventThatLackedCreditIsNotCharged(t *testing.T) {
	book := sdktest.Start(t, "../v1")
	book.Call("open", tariff.Lookup{Account: "ada"}).OK(nil)
	event := tariff.CreditRequest{
		Account: "ada", Kind: "event", Session: 7, Made: uint32(book.Now().Unix()), Kept: 300, Services: []tariff.ServiceUse{oneText},
	}
	if book.Call("credit_control", event); ada(book).SMSUsed != 0 {
		t.Fatal("an empty account sent a message")
	}
	book.Call("topup", tariff.Payment{Account: "ada", Amount: 1_000_000}).OK(nil)
	book.Advance(6 * time.Minute)
	if book.Call("credit_control", event); ada(book).SMSUsed != 0 {
		t.Error("the copy of a refused message was charged")
	}
}
