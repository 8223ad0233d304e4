package tariff_test

import (
	"slices"
	"testing"

	"example.com/rulebook/examples/lanterna/tariff"
)

// Usage beyond the grants.

func TestAServiceThatOverrunsItsGrantLeavesItsNeighboursAlone(t *testing.T) {
	book := withAda(t, "v1", 1_000_000)
	ask(book, "initial", 7, 0, inGroup(single(1), 0, 10), inGroup(single(2), 0, 10)).OK(nil)
	neighbours := ada(book).Reservations[0]
	ask(book, "update", 7, 1, inGroup(single(2), 15, 0)).OK(credit(22_500, 977_500, tariff.Grant{}))
	same(t, "reservations", ada(book).Reservations, neighbours)
}

// Service 1 uses 5 s more than its grant, while service 2 has a later one.
func TestAServiceThatOverrunsItsGrantLeavesALaterOneCovered(t *testing.T) {
	n := withSeconds(t, 100)
	n.send(n.request("initial", 7, 0, inGroup(single(1), 0, 10))).OK(nil)
	n.send(n.request("update", 7, 1, inGroup(single(2), 0, 10))).OK(nil)
	n.send(n.request("update", 7, 2, inGroup(single(1), 15, 0))).OK(nil)
	spendTheRest(n.Book)
	n.send(n.request("update", 7, 3, inGroup(single(2), 10, 0))).OK(nil)
	requirePaid(t, n.Book)
}

func TestAnOvershootLetsNoTopUpBeGrantedTwice(t *testing.T) {
	book := withAda(t, "v1", 200*1500)
	ask(book, "initial", 7, 0, inGroup(single(1), 0, 100), inGroup(single(2), 0, 100)).OK(nil)
	ask(book, "update", 7, 1, inGroup(single(1), 150, 0)).OK(nil)
	book.Call("topup", tariff.Payment{Account: "ada", Amount: 1000 * 1500}).OK(nil)
	spendTheRest(book)
	ask(book, "update", 7, 2, inGroup(single(2), 100, 0)).OK(nil)
	requirePaid(t, book)
}

func TestAnOvershootTakesTheFreeBundleBeforeItsNeighbours(t *testing.T) {
	book := withAda(t, "v1", 6_000_000)
	book.Call("buy", `{"account": "ada", "offer": "talk-month"}`).OK(nil)
	ask(book, "initial", 7, 0, inGroup(single(1), 0, 100), inGroup(single(2), 0, 100)).OK(nil)
	ask(book, "update", 7, 1, inGroup(single(1), 150, 0)).OK(nil)
	spendTheRest(book)
	ask(book, "update", 7, 2, inGroup(single(2), 100, 0)).OK(nil)
	requirePaid(t, book)
}

// overshootAbroad has one service get 600 s at home. In the world, the other then uses 90 s of each of five grants of 60 s, and the first its 600 s.
// It returns what those 450 s cost, and what all did.
func overshootAbroad(t *testing.T) (roaming, all int64) {
	n := withSeconds(t, 6000)
	n.send(n.request("initial", 7, 0, inGroup(single(2), 0, 600))).OK(nil)
	abroad := func(number uint32, entry tariff.ServiceUse) (spent int64) {
		r := n.request("update", 7, number, entry)
		r.Zone = "world"
		n.send(r).OK(nil)
		return 6000*1500 - ada(n.Book).Balance
	}
	abroad(1, inGroup(single(1), 0, 60))
	for i := range uint32(5) {
		roaming = abroad(2+i, inGroup(single(1), 90, 60))
	}
	return roaming, abroad(7, inGroup(single(2), 600, 0))
}

func TestAnOvershootCostsThePriceOfTheMoment(t *testing.T) {
	if roaming, _ := overshootAbroad(t); roaming != 450*12_000 {
		t.Errorf("450 s in the world cost %d", roaming)
	}
}

func TestANeighboursTermsAreUsedOnlyOnce(t *testing.T) {
	if _, all := overshootAbroad(t); all != 450*12_000+600*1500 {
		t.Errorf("450 s in the world and 600 s that were granted at home cost %d", all)
	}
}

// Request 1 is lost.
func TestAnOvershootAfterALostRequestCostsThePriceOfTheMoment(t *testing.T) {
	n := withSeconds(t, 6000)
	n.send(n.request("initial", 7, 0, inGroup(single(1), 0, 60), inGroup(single(2), 0, 600))).OK(nil)
	var reply tariff.Credit
	for i, used := range []int64{60, 90} {
		r := n.request("update", 7, 2+uint32(i), inGroup(single(1), used, 60))
		r.Zone = "world"
		n.send(r).OK(nil).Reply.Decode(&reply)
	}
	if reply.Charged != 90*12_000 {
		t.Errorf("90 s in the world cost %d", reply.Charged)
	}
}

// The termination overshoots by a second, after request 1 was lost.
func TestNoMarginIsKeptForUsageThatWasPaidFor(t *testing.T) {
	book := withAda(t, "v1", 3000*1500)
	ask(book, "initial", 7, 0, inGroup(single(1), 0, 600), inGroup(single(2), 0, 600)).OK(nil)
	ask(book, "update", 7, 2, inGroup(single(1), 600, 600)).OK(nil)
	ask(book, "termination", 7, 3, inGroup(single(1), 601, 0), inGroup(single(2), 600, 0)).OK(nil)
	var rest tariff.Granted
	if talk(book, 99, 0, 1e9).Reply.Decode(&rest); rest.Granted != 1199 {
		t.Errorf("with money for 1199 s, %d s were granted", rest.Granted)
	}
}

// The cost is too great for an int64.
func TestTheGreatestExcessEmptiesTheAccountAndFillsItsOverrun(t *testing.T) {
	for _, version := range []string{"v1", "v3"} {
		n := &network{Book: withAda(t, version, 1_000_000), now: start}
		texts := slices.Repeat([]tariff.ServiceUse{{Service: "sms", Used: 1e9}}, tariff.MaxServices)
		n.send(n.request("initial", 7, 0)).OK(nil)
		n.wait(4 * 365 * day) // in which a session could send so many
		n.send(inWorld(n.request("update", 7, 1, texts...))).OK(nil)
		if a := ada(n.Book); a.Balance != 0 || a.Spent != 1_000_000 || a.Overrun != 1e15 || a.SMSUsed != tariff.MaxServices*1e9 {
			t.Errorf("under %s, the account is %+v", version, a)
		}
	}
}

// The bundle's last 100 s are granted to one service, which gives them back as the other overshoots.
func TestExcessTakesTheBundledUnitsThatItsRequestGivesBack(t *testing.T) {
	book := withAda(t, "v1", 6_000_000)
	book.Call("buy", `{"account": "ada", "offer": "talk-month"}`).OK(nil)
	charge(book, "voice", 11_900, "").OK(nil)
	ask(book, "initial", 7, 0, inGroup(single(1), 0, 100)).OK(nil)
	ask(book, "termination", 7, 1, inGroup(single(2), 100, 0)).OK(nil)
	requirePaid(t, book)
}
