package tariff_test

import (
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/proof/known"
)

// Services of one rating group that keep within their grants, with no request lost or late. Part 12 is services 1 and 2 together.

func inWorld(r tariff.CreditRequest) tariff.CreditRequest {
	r.Zone = "world"
	return r
}

// Service 3 is granted 600 s at home, and stays idle. In the world, service 1 uses five grants of 60 s to its whole group.
func TestAServiceOnItsGroupsGrantTakesNoOtherServicesTerms(t *testing.T) {
	n := withSeconds(t, 6000)
	n.send(n.request("initial", 7, 0, inGroup(single(3), 0, 600))).OK(nil)
	n.send(inWorld(n.request("update", 7, 1, inGroup(0, 0, 60)))).OK(nil)
	for i := range uint32(5) {
		n.send(inWorld(n.request("update", 7, 2+i, inGroup(single(1), 60, 0), inGroup(0, 0, 60)))).OK(nil)
	}
	n.send(inWorld(n.request("termination", 7, 7, inGroup(single(3), 0, 0)))).OK(nil)
	if spent := ada(n.Book).Spent; spent != 300*12_000 {
		t.Errorf("300 s that were granted in the world cost %d", spent)
	}
}

func TestAServiceOnItsListsGrantLeavesNoMargin(t *testing.T) {
	book := withAda(t, "v1", 1000*1500)
	ask(book, "initial", 7, 0, inGroup(single(3), 0, 300), inGroup(12, 0, 300)).OK(nil)
	ask(book, "update", 7, 1, inGroup(single(1), 300, 0)).OK(nil)
	if got := grantOf(ask(book, "update", 7, 2, inGroup(single(3), 300, 400))); got != 400 {
		t.Errorf("with money for 400 s, %d s were granted", got)
	}
}

// Service 3 is granted 600 s at home, and stays idle. In the world, service 1 uses one of two grants that it shares.
func TestAServiceInTwoSharedGrantsTakesNoOtherServicesTerms(t *testing.T) {
	if known.Bug(t, "60 s that were granted in the world cost 90000") {
		return
	}
	n := withSeconds(t, 6000)
	n.send(n.request("initial", 7, 0, inGroup(single(3), 0, 600))).OK(nil)
	n.send(inWorld(n.request("update", 7, 1, inGroup(0, 0, 60), inGroup(12, 0, 60)))).OK(nil)
	n.send(inWorld(n.request("termination", 7, 2, inGroup(single(1), 60, 0)))).OK(nil)
	if spent := ada(n.Book).Spent; spent != 60*12_000 {
		t.Errorf("60 s that were granted in the world cost %d", spent)
	}
}

// Services 3 and 4 report together on service 3's grant, and take the cover of services 1 and 2. So service 1 must take service 3's, which expires before part 56's.
func TestAServiceFindsItsCoverInAnotherServicesGrant(t *testing.T) {
	n := withSeconds(t, 300)
	n.send(n.request("initial", 7, 0, inGroup(12, 0, 100), inGroup(single(3), 0, 100))).OK(nil)
	n.wait(200 * time.Second)
	n.send(n.request("update", 7, 1, inGroup(34, 100, 0), inGroup(56, 0, 100))).OK(nil)
	n.send(n.request("update", 7, 2, inGroup(single(1), 100, 0))).OK(nil)
	n.wait(110 * time.Second)
	spendTheRest(n.Book)
	n.send(n.request("update", 7, 3, inGroup(56, 100, 0))).OK(nil)
	requirePaid(t, n.Book)
}

// Service 2 is granted a bundle's last 300 s at home, and reports from the world. Service 1 is granted 300 s in the world, and reports at home.
func TestAnExchangeOfBundledUnitsRaisesNoBill(t *testing.T) {
	n := withSeconds(t, 12_000)
	n.Call("buy", `{"account": "ada", "offer": "talk-month"}`).OK(nil)
	n.Call("charge", `{"account": "ada", "service": "voice", "units": 11700}`).OK(nil)
	before := ada(n.Book).Spent
	n.send(n.request("initial", 7, 0, inGroup(single(2), 0, 300))).OK(nil)
	n.send(inWorld(n.request("update", 7, 1, inGroup(single(1), 0, 300)))).OK(nil)
	n.send(n.request("update", 7, 2, inGroup(single(1), 300, 0))).OK(nil)
	n.send(inWorld(n.request("termination", 7, 3, inGroup(single(2), 300, 0)))).OK(nil)
	if spent := ada(n.Book).Spent - before; spent != 300*1500 {
		t.Errorf("300 s from a bundle and 300 s at home cost %d", spent)
	}
}
