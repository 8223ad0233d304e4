package tariff_test

import (
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/sdk/sdktest"
)

// Copies and reports that come after the rules, the gateway or its settings have changed.

func onRelease110(t *testing.T, version string, money int64) *network {
	n := &network{Book: sdktest.Start(t, filepath.Join(release110(t), version)), now: start}
	n.Call("open", `{"account": "ada"}`).OK(nil)
	n.Call("topup", tariff.Payment{Account: "ada", Amount: money}).OK(nil)
	return n
}

// undated is a request as the gateway of release 1.1.0 passes it on.
func undated(r tariff.CreditRequest) tariff.CreditRequest {
	r.Made, r.Kept = 0, 0
	return r
}

func TestAnEventThatRelease110ChargedIsNotChargedAgain(t *testing.T) {
	n := onRelease110(t, "v1", 5_000_000)
	event := n.request("event", 1, 0, oneText)
	n.send(undated(event)).OK(nil)
	n.Upgrade("../from110/v1")
	n.send(n.request("event", 2, 0, oneText)).OK(nil) // of the same second, but it would have found a receipt
	n.wait(5 * time.Minute)
	n.send(event).Declined("too_late")
	event.Kept = 3600
	n.send(event).Declined("too_late")
}

func TestAnEventThatFirstCameWithoutItsDateIsKnown(t *testing.T) {
	for _, ahead := range []int64{-3600, -2, 0, 2} {
		for _, later := range []uint64{0, 16} {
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
	for session := range uint64(5) {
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
			r := n.request("event", session, 0, oneText)
			r.Kept = kept
			return r
		}
		copied := event(0, 7200)
		for session := range uint64(17) {
			n.send(event(session, first)).OK(nil)
		}
		n.wait(time.Duration(first) * time.Second)
		n.send(copied).Declined("too_late")

		// An event that is made after the change has the longer life.
		stored := event(100, 7200)
		n.wait(10 * time.Minute)
		for session := range uint64(17) {
			n.send(event(200+session, 7200)).OK(nil)
		}
		n.send(copied).Declined("too_late")
		n.send(stored).OK(nil)
	}
}

// The account has money for two minutes.
func TestAGrantOfRelease110CoversTheReportsOfItsGroup(t *testing.T) {
	begin := func() *sdktest.Book {
		n := onRelease110(t, "v1", 120*1500)
		ask(n.Book, "initial", 7, 0, inGroup(0, 0, 60)).OK(nil)
		n.Upgrade("../from110/v1")
		return n.Book
	}
	if got := grantOf(ask(begin(), "update", 7, 1, inGroup(5, 60, 60))); got != 60 {
		t.Errorf("with money for 60 s, %d s were granted", got)
	}
	book := begin()
	own := grantOf(ask(book, "update", 7, 1, inGroup(5, 0, 60)))
	whole := grantOf(ask(book, "update", 7, 2, inGroup(0, 60, 60)))
	ask(book, "termination", 7, 3, inGroup(5, own, 0), inGroup(0, whole, 0)).OK(nil)
	requirePaid(t, book)
}

// As in TestTheMostEntriesFitInACommandsFuel, but each entry also looks in a former group, and the record must be converted.
func TestTheMostEntriesWithAFormerGroupFitInACommandsFuel(t *testing.T) {
	for _, used := range []int64{1e6, 1.5e10, 1e12} {
		for _, count := range []int{64, tariff.MaxServices} {
			book := fullest(t, "v2", 64)
			if err := book.Activate("../v3"); err != nil {
				t.Fatal(err)
			}
			entries := wide(count, used, 1e6)
			former := make([]uint32, count)
			for i := range entries {
				entries[i].Part, former[i] = entries[i].Part-32, entries[i].Group
				entries[i].Group -= uint32(i % 2)
			}
			request := wideRequest("update", 3, 66, entries)
			request.Former = former
			t.Log(book.Call("credit_control", request).OK(nil).Fuel)
		}
	}
}

func TestAGrantOfRelease110KeepsItsPrice(t *testing.T) {
	n := onRelease110(t, "v1", 60*1500)
	if known.Bug(t, "630000 is unpaid") {
		return
	}
	ask(n.Book, "initial", 7, 0, seconds(0, 60)).OK(nil)
	n.Upgrade("../from110/v1")
	report := n.request("termination", 7, 1, seconds(60, 0))
	report.Zone = "world"
	n.send(report).OK(nil)
	requirePaid(t, n.Book)
}

func TestAnEventFromAFastClockIsChargedOnceAcrossTheUpgrade(t *testing.T) {
	n := onRelease110(t, "v1", 5_000_000)
	event := n.request("event", 1, 0, oneText)
	event.Made += 30
	n.send(undated(event)).OK(nil)
	n.Upgrade("../from110/v1")
	n.wait(6 * time.Minute)
	n.send(event)
	if got := ada(n.Book).SMSUsed; got != 1 {
		t.Errorf("1 message was charged as %d", got)
	}
}
