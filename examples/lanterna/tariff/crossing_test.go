package tariff_test

import (
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
)

// Requests that overtake one another.

func TestAReportThatIsOvertakenByAnyNumberIsChargedOrRefused(t *testing.T) {
	for _, withoutDate := range []bool{false, true} {
		n := newNetwork(t)
		n.undated = withoutDate
		n.send(n.request("initial", 7, 0, seconds(0, 10))).OK(nil)
		report := n.request("update", 7, 1, seconds(10, 0))
		n.send(n.request("update", 7, 66)).OK(nil)
		if !withoutDate {
			n.send(report).OK(credit(15_000, 4_985_000, tariff.Grant{}))
			n.wait(5 * time.Minute)
		}
		n.send(report).Declined("too_late")
	}
}

// Request 1 comes last, with all of the first grant. Request 3 overshoots the second.
func TestAnOvershootLeavesAnOvertakenReportItsCover(t *testing.T) {
	book := withAda(t, "v1", 200*1500)
	ask(book, "initial", 7, 0, seconds(0, 100)).OK(nil)
	ask(book, "update", 7, 2, seconds(0, 100)).OK(nil)
	ask(book, "update", 7, 3, seconds(150, 0)).OK(nil)
	book.Call("topup", tariff.Payment{Account: "ada", Amount: 1000 * 1500}).OK(nil)
	spendTheRest(book)
	ask(book, "update", 7, 1, seconds(100, 0)).OK(nil)
	requirePaid(t, book)
}

// As above, but request 3 is overtaken too.
func TestALateOvershootLeavesAnOvertakenReportItsCover(t *testing.T) {
	book := withAda(t, "v1", 200*1500)
	ask(book, "initial", 7, 0, seconds(0, 100)).OK(nil)
	ask(book, "update", 7, 2, seconds(0, 100)).OK(nil)
	ask(book, "update", 7, 4).OK(nil)
	ask(book, "update", 7, 3, seconds(150, 0)).OK(nil)
	book.Call("topup", tariff.Payment{Account: "ada", Amount: 1000 * 1500}).OK(nil)
	spendTheRest(book)
	ask(book, "update", 7, 1, seconds(100, 0)).OK(nil)
	requirePaid(t, book)
}

// As above, but request 2 is granted nothing, so request 3 has no grant at all.
func TestLateUsageWithNoGrantLeavesAnOvertakenReportItsCover(t *testing.T) {
	book := withAda(t, "v1", 100*1500)
	ask(book, "initial", 7, 0, seconds(0, 100)).OK(nil)
	ask(book, "update", 7, 2, seconds(0, 0)).OK(nil)
	ask(book, "update", 7, 4).OK(nil)
	ask(book, "update", 7, 3, seconds(50, 0)).OK(nil)
	book.Call("topup", tariff.Payment{Account: "ada", Amount: 1000 * 1500}).OK(nil)
	spendTheRest(book)
	ask(book, "update", 7, 1, seconds(100, 0)).OK(nil)
	requirePaid(t, book)
}

// Request 1 overshoots the first grant, and comes after request 2. The second grant is used in full, and reported from the world.
func TestALateOvershootLeavesTheNextGrantItsTerms(t *testing.T) {
	n := withSeconds(t, 6000)
	n.send(n.request("initial", 7, 0, inGroup(0, 0, 100))).OK(nil)
	n.send(n.request("update", 7, 2, inGroup(0, 0, 100))).OK(nil)
	n.send(n.request("update", 7, 1, inGroup(0, 150, 0))).OK(nil)
	n.send(inWorld(n.request("termination", 7, 3, inGroup(0, 100, 0)))).OK(nil)
	if spent := ada(n.Book).Spent; spent != 250*1500 {
		t.Errorf("250 s that were used or granted at home cost %d", spent)
	}
}

// Requests 1 and 2 cross, and share one grant. Its report comes from the world, after the termination.
func TestACrossedGrantKeepsItsTermsForALateReport(t *testing.T) {
	n := withSeconds(t, 6000)
	n.send(n.request("initial", 7, 0)).OK(nil)
	n.send(n.request("update", 7, 2, inGroup(0, 0, 100))).OK(nil)
	n.send(n.request("update", 7, 1, inGroup(0, 0, 100))).OK(credit(0, 6000*1500, tariff.Grant{Units: 100}))
	n.send(n.request("termination", 7, 4)).OK(nil)
	n.send(inWorld(n.request("update", 7, 3, inGroup(0, 100, 0)))).OK(nil)
	if spent := ada(n.Book).Spent; spent != 100*1500 {
		t.Errorf("100 s that were granted at home cost %d", spent)
	}
}

// Requests 1 and 2 cross, and the network keeps to the grant to request 2.
func TestACrossedGrantLeavesTheOtherItsTerms(t *testing.T) {
	n := withSeconds(t, 6000)
	n.send(n.request("initial", 7, 0)).OK(nil)
	n.send(n.request("update", 7, 2, inGroup(0, 0, 100))).OK(nil)
	n.send(inWorld(n.request("update", 7, 1, inGroup(0, 0, 100)))).OK(nil)
	n.send(inWorld(n.request("update", 7, 3, inGroup(0, 100, 0)))).OK(nil)
	if spent := ada(n.Book).Spent; spent != 100*1500 {
		t.Errorf("100 s that were granted at home cost %d", spent)
	}
}

func TestAnOvertakenRequestIsToldOfTheLaterGrant(t *testing.T) {
	for _, c := range []struct {
		late     time.Duration
		want     int64
		grant    tariff.Grant
		validFor int64
	}{
		{0, 100, tariff.Grant{Units: 60}, 150},
		{0, 20, tariff.Grant{Units: 20}, 150},
		{100 * time.Second, 100, tariff.Grant{Units: 60}, 100},
		{239 * time.Second, 100, tariff.Grant{Units: 60}, 30},
		{240 * time.Second, 100, tariff.Grant{Refusal: "ambiguous_quota"}, 150},
	} {
		n := withSeconds(t, 1000)
		n.send(n.request("initial", 7, 0)).OK(nil)
		overtaken := n.request("update", 7, 1, seconds(10, c.want))
		n.send(n.request("update", 7, 2, seconds(0, 60))).OK(nil)
		later := ada(n.Book).Reservations
		n.wait(c.late)
		n.send(overtaken).OK(tariff.Credit{Grants: []tariff.Grant{c.grant}, ValidFor: c.validFor, Charged: 10 * 1500, Balance: 990 * 1500})
		same(t, "reservations", ada(n.Book).Reservations, later...)
	}
}

// Request 1 is lost. The grant to request 2 cannot be the one that it reports on.
func TestALostRequestHoldsOnlyTheGrantsThatItMayReportOn(t *testing.T) {
	book := withAda(t, "v1", 100*1500)
	ask(book, "initial", 7, 0, seconds(0, 10)).OK(nil)
	ask(book, "update", 7, 2, seconds(0, 90)).OK(nil)
	ask(book, "update", 7, 3, seconds(0, 100)).OK(credit(0, 100*1500, tariff.Grant{Units: 90, Final: true}))
}

// A copy that finds no receipt runs again. The account has money for 100 s.
func TestARepeatOfTheLastRequestReplacesItsGrant(t *testing.T) {
	book := withAda(t, "v1", 100*1500)
	ask(book, "initial", 7, 0, seconds(0, 40)).OK(nil)
	ask(book, "update", 7, 1, seconds(40, 60)).OK(credit(40*1500, 60*1500, tariff.Grant{Units: 60, Final: true}))
	ask(book, "update", 7, 1, seconds(40, 60)).OK(credit(0, 60*1500, tariff.Grant{Units: 60, Final: true}))
	ask(book, "update", 7, 2, seconds(60, 0)).OK(credit(60*1500, 0, tariff.Grant{}))
	same(t, "reservations", ada(book).Reservations)
}

// The termination overtakes two reports, and the account then forgets the session. The grant was made in the world.
func TestStrayReportsPayTheirGrantsPriceUntilOneEndsIt(t *testing.T) {
	n := withSeconds(t, 6000)
	n.send(inWorld(n.request("initial", 7, 0, inGroup(0, 0, 60)))).OK(nil)
	n.send(n.request("termination", 7, 4)).OK(nil)
	for session := range uint64(4) {
		n.send(n.request("initial", session, 0)).OK(nil)
		n.send(n.request("termination", session, 2)).OK(nil)
	}
	const money = 6000 * 1500
	n.send(n.request("update", 7, 2, inGroup(0, 10, 60))).OK(credit(10*12_000, money-10*12_000, tariff.Grant{Refusal: "unknown_session"}))
	n.send(n.request("update", 7, 1, inGroup(single(1), 20, 0))).OK(credit(20*12_000, money-30*12_000, tariff.Grant{}))
	n.send(n.request("update", 7, 3, inGroup(0, 10, 0))).OK(credit(10*1500, money-30*12_000-10*1500, tariff.Grant{}))
}
