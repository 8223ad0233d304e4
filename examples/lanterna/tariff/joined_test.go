package tariff_test

import (
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/sdk/sdktest"
)

// Sessions that move from the gateway of release 1.1.0, and keep within their grants. It filed service 1 under group 1.

func TestAServiceThatMovesKeepsItsOwnTerms(t *testing.T) {
	n := withSeconds(t, 6000)
	n.send(undated(n.request("initial", 7, 0, seconds(0, 300)))).OK(nil)
	n.wait(time.Second)
	grant, report := undated(n.request("update", 7, 1, inGroup(0, 0, 300))), n.alone("update", 2, 300, 0)
	grant.Zone, report.Zone = "world", "world"
	n.send(grant).OK(nil)
	var reply tariff.Credit
	if n.send(report).OK(nil).Reply.Decode(&reply); reply.Charged != 300*12_000 {
		t.Errorf("300 s that were granted in the world cost %d", reply.Charged)
	}
}

func TestAServiceThatMovesLeavesNoMargin(t *testing.T) {
	n := withSeconds(t, 1000)
	n.send(undated(n.request("initial", 7, 0, seconds(0, 300), inGroup(0, 0, 300)))).OK(nil)
	n.send(n.alone("update", 1, 300, 0)).OK(nil)
	if got := grantOf(n.send(n.request("update", 7, 2, seconds(300, 400)))); got != 400 {
		t.Errorf("with money for 400 s, %d s were granted", got)
	}
}

// The session got 48 reservations under release 1.1.0, which leaves room for grants. The account's money is used up, and every entry outruns its grant.
func TestTheLongestRequestOfAnEmptyAccountFitsInItsFuel(t *testing.T) {
	book := sdktest.Start(t, filepath.Join(release110(t), "v5"))
	book.Call("provision", `{"first": 1, "count": 1, "pooled_every": 1}`).OK(nil)
	book.Call("topup", `{"account": "1", "amount": 1000000000000}`).OK(nil)
	for _, offer := range []string{"data-day", "data-week", "data-month", "talk-month", "text-month", "data-day", "data-week", "data-month", "talk-month"} {
		book.Call("buy", tariff.Order{Account: "1", Offer: offer}).OK(nil)
	}
	entry := func(i int, used, want int64) tariff.ServiceUse {
		if i%2 == 1 {
			return tariff.ServiceUse{Group: 4e9 + uint32(i), Service: "voice", Used: used, Want: want}
		}
		return tariff.ServiceUse{Group: 4e9 + uint32(i), Service: "data", Used: used * 1000, Want: want * 1000}
	}
	for session := range uint64(256) {
		book.Call("credit_control", undated(wideRequest("initial", 255-session, 0, nil))).OK(nil)
		book.Call("credit_control", undated(wideRequest("update", 255-session, 65, []tariff.ServiceUse{octets(200, 0)}))).OK(nil)
	}
	for i := range 240 {
		r := wideRequest("update", uint64(i/48), 66+uint32(i%48), []tariff.ServiceUse{entry(i%48, 0, 100_000)})
		r.Zone = []string{"", "world"}[i/16%2]
		book.Call("credit_control", undated(r)).OK(nil)
	}
	book.Upgrade("../from110/v5")
	book.Call("usage", tariff.Report{Account: "1", Service: "voice", Used: 1e9, Zone: "world"}).OK(nil)
	for session := range uint64(16) {
		book.Call("credit_control", wideRequest("event", 1000+session, 0, wide(1, 0, 1)))
	}
	r := wideRequest("update", 0, 134, nil)
	for i := range tariff.MaxServices {
		use := entry(0, 14_286, 1000)
		if i < 16 {
			use = entry(16+i, 100_001, 1)
		}
		use.Part = single(4e9 + uint64(i))
		r.Services = append(r.Services, use)
	}
	r.Former = make([]uint32, tariff.MaxServices)
	r.Services[203], r.Former[203] = tariff.ServiceUse{Part: single(4e9 + 47), Service: "voice", Used: 1e9, Want: 1}, 4e9+47
	book.Call("credit_control", r).OK(nil)
}

// The earlier gateway files a grant to services 2 and 1 under group 2, and a later one to services 1 and 3 under group 1.
// Service 1 uses the first. Service 3 reports on the second 60 s after its validity, when the first has expired.
func TestAServiceInTwoJointGrantsLeavesTheLaterOneCovered(t *testing.T) {
	if known.Bug(t, "is unpaid") {
		return
	}
	n := withSeconds(t, 200)
	n.send(undated(n.request("initial", 7, 0, tariff.ServiceUse{Group: 2, Service: "voice", Want: 100}))).OK(nil)
	n.wait(100 * time.Second)
	n.send(undated(n.request("update", 7, 1, inGroup(0, 0, 100)))).OK(nil)
	n.send(n.alone("update", 2, 100, 0)).OK(nil)
	n.wait(210 * time.Second)
	spendTheRest(n.Book)
	r := n.request("update", 7, 3, tariff.ServiceUse{Part: single(3), Service: "voice", Used: 100})
	r.Former = []uint32{3}
	n.send(r).OK(nil)
	requirePaid(t, n.Book)
}

// The rules get the same commands as above until the last. But the first grant is to rating group 2, which stays idle,
// and service 1 uses up the second, which is its own. So once the first has expired, its money is free.
func TestAnIdleGroupsExpiredGrantIsFreeBesideAServiceThatHasMoved(t *testing.T) {
	n := withSeconds(t, 200)
	n.send(undated(n.request("initial", 7, 0, tariff.ServiceUse{Group: 2, Service: "voice", Want: 100}))).OK(nil)
	n.wait(100 * time.Second)
	n.send(undated(n.request("update", 7, 1, inGroup(0, 0, 100)))).OK(nil)
	n.send(n.alone("update", 2, 100, 0)).OK(nil)
	n.wait(210 * time.Second)
	var rest tariff.Granted
	if talk(n.Book, 99, 0, 1e9).Reply.Decode(&rest); rest.Granted != 100 {
		t.Errorf("with money for 100 s, and no grant that has anything left, %d s were granted", rest.Granted)
	}
}
