package tariff_test

import (
	"testing"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/proof/known"
)

// Services that use more than they were granted. Parts 12 and 34 are lists of services, which may overlap for all that the rules know.

func TestAnOvershootLetsNoTopUpBeGrantedTwice(t *testing.T) {
	for _, parts := range [][2]uint64{{single(1), single(2)}, {12, 34}} {
		book := withAda(t, "v1", 200*1500)
		ask(book, "initial", 7, 0, inGroup(parts[0], 0, 100), inGroup(parts[1], 0, 100)).OK(nil)
		ask(book, "update", 7, 1, inGroup(parts[0], 150, 0)).OK(nil)
		book.Call("topup", tariff.Payment{Account: "ada", Amount: 1000 * 1500}).OK(nil)
		spendTheRest(book)
		ask(book, "update", 7, 2, inGroup(parts[1], 100, 0)).OK(nil)
		requirePaid(t, book)
	}
}

func TestAnOvershootTakesTheFreeBundleBeforeItsNeighbours(t *testing.T) {
	book := withAda(t, "v1", 6_000_000)
	book.Call("buy", `{"account": "ada", "offer": "talk-month"}`).OK(nil)
	ask(book, "initial", 7, 0, inGroup(12, 0, 100), inGroup(34, 0, 100)).OK(nil)
	ask(book, "update", 7, 1, inGroup(12, 150, 0)).OK(nil)
	spendTheRest(book)
	ask(book, "update", 7, 2, inGroup(34, 100, 0)).OK(nil)
	requirePaid(t, book)
}

// The session is joined. Rating group 2 has no grant.
func TestARatingGroupTakesNoOthersCoverInAnUpgrade(t *testing.T) {
	n := withSeconds(t, 300)
	n.send(undated(n.request("initial", 7, 0, inGroup(0, 0, 300)))).OK(nil)
	n.send(n.request("update", 7, 1, tariff.ServiceUse{Group: 2, Service: "voice", Used: 200}, tariff.ServiceUse{Part: single(7), Service: "voice"})).OK(nil)
	n.Call("topup", tariff.Payment{Account: "ada", Amount: 1000 * 1500}).OK(nil)
	spendTheRest(n.Book)
	n.send(n.request("termination", 7, 2, inGroup(0, 300, 0))).OK(nil)
	requirePaid(t, n.Book)
}

// overshootAbroad has one part get 600 s at home. In the world, the other then uses 90 s of each of five grants of 60 s, and the first its 600 s.
// It returns what those 450 s cost, and what all did.
func overshootAbroad(t *testing.T, roamer, neighbour uint64) (roaming, all int64) {
	n := withSeconds(t, 6000)
	n.send(n.request("initial", 7, 0, inGroup(neighbour, 0, 600))).OK(nil)
	abroad := func(number uint32, entry tariff.ServiceUse) (spent int64) {
		r := n.request("update", 7, number, entry)
		r.Zone = "world"
		n.send(r).OK(nil)
		return 6000*1500 - ada(n.Book).Balance
	}
	abroad(1, inGroup(roamer, 0, 60))
	for i := range uint32(5) {
		roaming = abroad(2+i, inGroup(roamer, 90, 60))
	}
	return roaming, abroad(7, inGroup(neighbour, 600, 0))
}

func TestAnOvershootCostsThePriceOfTheMoment(t *testing.T) {
	if roaming, _ := overshootAbroad(t, single(1), single(2)); roaming != 450*12_000 {
		t.Errorf("450 s in the world cost %d", roaming)
	}
}

func TestANeighboursTermsAreUsedOnlyOnce(t *testing.T) {
	if _, all := overshootAbroad(t, 12, 34); all != 450*12_000+600*1500 {
		t.Errorf("450 s in the world and 600 s that were granted at home cost %d", all)
	}
}

// The rules see the same requests as when the lists overlap, and the first has kept within the two grants.
func TestAListThatOvershootsLeavesItsNeighbourItsTerms(t *testing.T) {
	if known.Bug(t, "450 s in the world cost 3825000") {
		return
	}
	if roaming, _ := overshootAbroad(t, 12, 34); roaming != 450*12_000 {
		t.Errorf("450 s in the world cost %d", roaming)
	}
}

// Service 1 overshoots what it shares with service 2. The rules see the same requests as when it shares the other grant too.
func TestAHiddenOvershootLeavesItsNeighbourCovered(t *testing.T) {
	if known.Bug(t, "is unpaid") {
		return
	}
	book := withAda(t, "v1", 300*1500)
	ask(book, "initial", 7, 0, inGroup(12, 0, 100), inGroup(34, 0, 100)).OK(nil)
	ask(book, "update", 7, 1, inGroup(single(1), 150, 0)).OK(nil)
	spendTheRest(book)
	ask(book, "update", 7, 2, inGroup(34, 100, 0)).OK(nil)
	requirePaid(t, book)
}

func TestAPooledSessionHasRoomForBothGatewaysGrants(t *testing.T) {
	n := withSeconds(t, 1)
	n.Call("provision", `{"first": 1, "count": 1, "pooled_every": 1}`).OK(nil)
	before, after := n.request("initial", 7, 0), n.request("update", 7, 1)
	before.Account, after.Account = "1", "1"
	for service := range uint32(32) {
		before.Services = append(before.Services, tariff.ServiceUse{Group: 1 + service, Service: "voice", Want: 60})
		after.Services = append(after.Services, tariff.ServiceUse{Part: single(1 + uint64(service)), Service: "voice", Used: 1, Want: 60})
	}
	n.send(undated(before)).OK(nil)
	var reply tariff.Credit
	n.send(after).OK(nil).Reply.Decode(&reply)
	same(t, "the last grant", reply.Grants[31:], tariff.Grant{Units: 60})
}
