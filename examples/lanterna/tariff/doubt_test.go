package tariff_test

import (
	"slices"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/sdk/sdktest"
)

// Usage beyond the grants, where a lost request or the earlier gateway makes it harder to tell whose cover is meant.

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

func TestNoMarginIsKeptForUsageThatWasPaidFor(t *testing.T) {
	overshootByASecond(t, single(1), single(2))
}

func TestNoMarginIsKeptForWhatListsHavePaidFor(t *testing.T) {
	if known.Bug(t, "with money for 1199 s, 0 s were granted") {
		return
	}
	overshootByASecond(t, 12, 34)
}

// The requests are those of the test above, but request 1 is only late, and reports on part 34's grant. What the termination reports for that part had no grant.
func TestAMarginPaysForAReportThatTheTerminationOvertook(t *testing.T) {
	book := withAda(t, "v1", 3000*1500)
	ask(book, "initial", 7, 0, inGroup(12, 0, 600), inGroup(34, 0, 600)).OK(nil)
	ask(book, "update", 7, 2, inGroup(12, 600, 600)).OK(nil)
	ask(book, "termination", 7, 3, inGroup(12, 601, 0), inGroup(34, 600, 0)).OK(nil)
	spendTheRest(book)
	ask(book, "update", 7, 1, inGroup(34, 600, 0)).OK(nil)
	requirePaid(t, book)
}

// overshootByASecond does so in a session's termination, after request 1 was lost.
func overshootByASecond(t *testing.T, one, other uint64) {
	book := withAda(t, "v1", 3000*1500)
	ask(book, "initial", 7, 0, inGroup(one, 0, 600), inGroup(other, 0, 600)).OK(nil)
	ask(book, "update", 7, 2, inGroup(one, 600, 600)).OK(nil)
	ask(book, "termination", 7, 3, inGroup(one, 601, 0), inGroup(other, 600, 0)).OK(nil)
	var rest tariff.Granted
	if talk(book, 99, 0, 1e9).Reply.Decode(&rest); rest.Granted != 1199 {
		t.Errorf("with money for 1199 s, %d s were granted", rest.Granted)
	}
}

// The service uses its own grant and its group's, and reports from the world. The rules see the same requests as when it overshoots.
func TestAServiceThatAlsoUsesItsGroupsGrantLeavesNoMargin(t *testing.T) {
	if known.Bug(t, "with money for 175 s, 0 s were granted") {
		return
	}
	n := withSeconds(t, 2000)
	n.send(n.request("initial", 7, 0, inGroup(0, 0, 500), inGroup(single(1), 0, 100))).OK(nil)
	r := n.request("update", 7, 1, inGroup(single(1), 600, 600))
	r.Zone = "world"
	if got := grantOf(n.send(r)); got != 175 {
		t.Errorf("with money for 175 s, %d s were granted", got)
	}
}

// reportBesideRatingGroup1 has the earlier gateway grant all of an account to rating group 1 and to group 0, which joins the session.
// Then comes a report of 200 s that had no grant, and a top-up.
func reportBesideRatingGroup1(t *testing.T, report func(n *network) tariff.CreditRequest) {
	n := withSeconds(t, 301)
	n.send(undated(n.request("initial", 7, 0, inGroup(0, 0, 300), tariff.ServiceUse{Service: "voice", Want: 1}))).OK(nil)
	n.send(report(n)).OK(nil)
	n.Call("topup", tariff.Payment{Account: "ada", Amount: 1000 * 1500}).OK(nil)
	spendTheRest(n.Book)
	n.send(n.request("termination", 7, 2, inGroup(0, 300, 0))).OK(nil)
	requirePaid(t, n.Book)
}

func TestAServiceWithNoGrantLeavesARatingGroupCovered(t *testing.T) {
	reportBesideRatingGroup1(t, func(n *network) tariff.CreditRequest {
		r := n.request("update", 7, 1, tariff.ServiceUse{Part: single(8), Service: "voice", Used: 200})
		r.Former = []uint32{8}
		return r
	})
}

func TestARatingGroupWithNoGrantLeavesAnotherCoveredAtTheEarlierGateway(t *testing.T) {
	reportBesideRatingGroup1(t, func(n *network) tariff.CreditRequest {
		return undated(n.request("update", 7, 1, tariff.ServiceUse{Group: 2, Service: "voice", Used: 200}))
	})
}

func TestAPooledAccountsCallsAllMoveToTheNewGateway(t *testing.T) {
	if known.Bug(t, "144 of 200 calls were refused") {
		return
	}
	n := withSeconds(t, 1)
	n.Call("provision", `{"first": 1, "count": 1, "pooled_every": 1}`).OK(nil)
	for session := range uint64(200) {
		r := undated(n.request("initial", session, 0, inGroup(0, 0, 60)))
		r.Account = "1"
		n.send(r).OK(nil)
	}
	refused := 0
	for session := range uint64(200) {
		r := n.alone("update", 1, 30, 60)
		if r.Account, r.Session = "1", session; grantOf(n.send(r)) == 0 {
			refused++
		}
	}
	if refused > 0 {
		t.Errorf("%d of 200 calls were refused", refused)
	}
}

// A session of 16 services has moved to the new gateway, and so holds 32 reservations.
func TestTheEarlierGatewayHasRoomBesideASessionThatHasMoved(t *testing.T) {
	n := withSeconds(t, 6000)
	before, after := n.request("initial", 7, 0), n.request("update", 7, 1)
	for service := range uint32(16) {
		before.Services = append(before.Services, tariff.ServiceUse{Group: 1 + service, Service: "voice", Want: 60})
		after.Services = append(after.Services, tariff.ServiceUse{Part: single(1 + uint64(service)), Service: "voice", Used: 1, Want: 60})
		after.Former = append(after.Former, 1+service)
	}
	n.send(undated(before)).OK(nil)
	n.send(after).OK(nil)
	n.send(undated(n.request("initial", 8, 0, seconds(0, 60)))).OK(nil)
}

// As above, but each service has a Rating-Group, so the session is not joined.
func TestTheEarlierGatewayHasRoomBesideRatingGroupsThatHaveMoved(t *testing.T) {
	n := withSeconds(t, 6000)
	before, after := n.request("initial", 7, 0), n.request("update", 7, 1)
	for service := range uint32(16) {
		before.Services = append(before.Services, tariff.ServiceUse{Group: 1 + service, Service: "voice", Want: 60})
		after.Services = append(after.Services, tariff.ServiceUse{Group: 1 + service, Part: single(1 + uint64(service)), Service: "voice", Used: 30, Want: 60})
	}
	n.send(undated(before)).OK(nil)
	n.send(after).OK(nil)
	n.send(undated(n.request("initial", 8, 0, seconds(0, 60)))).OK(nil)
}

// The account asks for 47 reservations through the earlier gateway, and has room for them only while the call with a part lasts.
func TestRunningServicesOutlastTheExtraRoom(t *testing.T) {
	n := withSeconds(t, 6000)
	earlier := func(kind string, session uint64, number, services uint32) (reply tariff.Credit) {
		r := n.request(kind, session, number)
		for service := range services {
			r.Services = append(r.Services, tariff.ServiceUse{Group: 1 + service, Service: "voice", Want: 60})
		}
		n.send(undated(r)).Reply.Decode(&reply)
		return reply
	}
	earlier("initial", 1, 0, 16)
	earlier("initial", 2, 0, 15)
	n.send(n.request("initial", 3, 0, inGroup(single(1), 0, 60))).OK(nil)
	earlier("initial", 4, 0, 16)
	n.send(n.request("termination", 3, 1, inGroup(single(1), 10, 0))).OK(nil)
	granted := slices.DeleteFunc(earlier("update", 1, 1, 16).Grants, func(g tariff.Grant) bool { return g.Units == 0 })
	if len(granted) != 16 {
		t.Errorf("%d of 16 running services were refused", 16-len(granted))
	}
}

// One session is granted 47 services while there is extra room, and renews them all in each request.
func TestASessionOfOver32ServicesOutlastsTheExtraRoom(t *testing.T) {
	n := withSeconds(t, 6000)
	n.send(undated(n.request("initial", 1, 0))).OK(nil) // the last request of the earlier gateway
	for number, kind := range []string{"initial", "update", "update"} {
		r := n.request(kind, 2, uint32(number))
		for service := range uint32(47) {
			r.Services = append(r.Services, tariff.ServiceUse{Group: 1 + service, Service: "voice", Want: 60})
		}
		var reply tariff.Credit
		n.send(r).OK(nil).Reply.Decode(&reply)
		if refused := slices.DeleteFunc(reply.Grants, func(g tariff.Grant) bool { return g.Units > 0 }); len(refused) > 0 {
			t.Fatalf("%d of 47 running services were refused", len(refused))
		}
		n.wait(150 * time.Second)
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

// Requests 1 and 2 cross, so request 2 did not end the grant to request 1. Its report comes from the world, after the termination.
func TestACrossedGrantKeepsItsTermsForALateReport(t *testing.T) {
	n := withSeconds(t, 6000)
	n.send(n.request("initial", 7, 0)).OK(nil)
	n.send(n.request("update", 7, 2, inGroup(0, 0, 10))).OK(nil)
	n.send(n.request("update", 7, 1, inGroup(0, 0, 100))).OK(nil)
	n.send(n.request("termination", 7, 4)).OK(nil)
	n.send(inWorld(n.request("update", 7, 3, inGroup(0, 100, 0)))).OK(nil)
	if spent := ada(n.Book).Spent; spent != 100*1500 {
		t.Errorf("100 s that were granted at home cost %d", spent)
	}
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

// The earlier gateway filed services 7 and 8 under groups 7 and 8. Service 8 overshoots at home, and service 7 reports from the world.
// The rules see the same requests as when the first grant was to both services, and service 7 overshoots it in the world.
func TestAnOvershootInAnUpgradeLeavesAnotherServiceItsTerms(t *testing.T) {
	if known.Bug(t, "250 s that were used or granted at home cost 900000") {
		return
	}
	n := withSeconds(t, 6000)
	n.send(undated(n.request("initial", 7, 0, tariff.ServiceUse{Group: 7, Service: "voice", Want: 100}, tariff.ServiceUse{Group: 8, Service: "voice", Want: 100}))).OK(nil)
	overshoot := n.request("update", 7, 1, tariff.ServiceUse{Part: single(8), Service: "voice", Used: 150})
	last := n.request("termination", 7, 2, tariff.ServiceUse{Part: single(7), Service: "voice", Used: 100})
	overshoot.Former, last.Former = []uint32{8}, []uint32{7}
	n.send(overshoot).OK(nil)
	n.send(inWorld(last)).OK(nil)
	if spent := ada(n.Book).Spent; spent != 250*1500 {
		t.Errorf("250 s that were used or granted at home cost %d", spent)
	}
}

// Requests 1 and 2 cross, and the network keeps to the grant to request 2.
func TestACrossedGrantLeavesTheOtherItsTerms(t *testing.T) {
	if known.Bug(t, "granted at home cost") {
		return
	}
	n := withSeconds(t, 6000)
	n.send(n.request("initial", 7, 0)).OK(nil)
	n.send(n.request("update", 7, 2, inGroup(0, 0, 100))).OK(nil)
	n.send(inWorld(n.request("update", 7, 1, inGroup(0, 0, 100)))).OK(nil)
	n.send(inWorld(n.request("update", 7, 3, inGroup(0, 100, 0)))).OK(nil)
	if spent := ada(n.Book).Spent; spent != 100*1500 {
		t.Errorf("100 s that were granted at home cost %d", spent)
	}
}

// The session gathers 47 reservations in two requests while there is extra room.
func TestAPooledSessionRenewsOver32ServicesAtOnce(t *testing.T) {
	if known.Bug(t, "15 of 47 running services were refused") {
		return
	}
	book := sdktest.Start(t, "../v1")
	book.Call("provision", `{"first": 1, "count": 1, "pooled_every": 1}`).OK(nil)
	book.Call("credit_control", undated(wideRequest("initial", 1, 0, nil))).OK(nil)
	entries := wide(47, 0, 1000)
	for i := range entries {
		entries[i].Group -= uint32(i)
	}
	book.Call("credit_control", wideRequest("initial", 2, 0, entries[:32])).OK(nil)
	book.Call("credit_control", wideRequest("update", 2, 1, entries[32:])).OK(nil)
	var reply tariff.Credit
	book.Call("credit_control", wideRequest("update", 2, 2, entries)).OK(nil).Reply.Decode(&reply)
	if refused := slices.DeleteFunc(reply.Grants, func(g tariff.Grant) bool { return g.Units > 0 }); len(refused) > 0 {
		t.Errorf("%d of 47 running services were refused", len(refused))
	}
}
