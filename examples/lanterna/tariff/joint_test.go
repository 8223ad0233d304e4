package tariff_test

import (
	"testing"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/proof/known"
)

// Services 1 and 2 are granted together, then apart, and are then reported on together again. Request 1 is overtaken.
func TestAJointReportLeavesAnOvertakenReportItsCover(t *testing.T) {
	n := withSeconds(t, 1200)
	n.send(n.request("initial", 7, 0, inGroup(12, 0, 600))).OK(nil)
	overtaken := n.request("update", 7, 1, inGroup(12, 600, 0))
	n.send(n.request("update", 7, 2, inGroup(1, 0, 300), inGroup(2, 0, 300))).OK(nil)
	if got := grantOf(n.send(n.request("update", 7, 3, inGroup(1, 0, 300), inGroup(2, 0, 300), inGroup(12, 600, 0)))); got != 0 {
		t.Errorf("with all the money spent, %d s were granted", got)
	}
	n.send(overtaken).OK(nil)
	requirePaid(t, n.Book)
}

// The earlier gateway files a grant to services 1 and 2 under 1, just like a grant to service 1 alone.
func TestOneServiceDoesNotReleaseTheEarlierGatewaysJointGrant(t *testing.T) {
	n := withSeconds(t, 600)
	n.send(undated(n.request("initial", 7, 0, inGroup(0, 0, 600)))).OK(nil)
	if got := grantOf(n.send(n.alone("update", 1, 60, 540))); got != 0 {
		t.Errorf("while service 2 may still use all the money, %d s were granted", got)
	}
}

// The rules see the same requests as when the grant was shared with a service that goes on using it.
func TestAReportOfNothingReleasesTheEarlierGatewaysGrant(t *testing.T) {
	if known.Bug(t, "0 s were granted") {
		return
	}
	n := withSeconds(t, 600)
	n.send(undated(n.request("initial", 7, 0, inGroup(0, 0, 600)))).OK(nil)
	if got := grantOf(n.send(n.alone("update", 1, 0, 60))); got != 60 {
		t.Errorf("with nothing used, %d s were granted", got)
	}
}

func TestAReportOfNothingLeavesTheBundleToItsService(t *testing.T) {
	spendABundleAcrossGateways(t, func(n *network, number uint32, used, want int64) tariff.CreditRequest {
		if number == 1 {
			used = 0
		}
		return n.alone("update", number, used, want)
	})
}

// Service 1 has given back what it shared with service 2, but the rules cannot tell that service 2 has too.
func TestAGrantThatIsGivenBackApartHoldsNothing(t *testing.T) {
	if known.Bug(t, "0 s were granted") {
		return
	}
	n := withSeconds(t, 600)
	n.send(n.request("initial", 7, 0, inGroup(12, 0, 600))).OK(nil)
	if got := grantOf(n.send(n.request("update", 7, 1, inGroup(1, 10, 60), inGroup(2, 10, 0)))); got != 60 {
		t.Errorf("with money for 580 s, %d s were granted", got)
	}
}

// That gateway files services 1 and 2 together under 1, and service 2 alone under 2, just like a rating group whose grant has expired.
func TestTheEarlierGatewaysJointGrantCoversItsSecondService(t *testing.T) {
	if known.Bug(t, "is unpaid") {
		return
	}
	n := withSeconds(t, 4000)
	n.Call("buy", `{"account": "ada", "offer": "talk-month"}`).OK(nil)
	n.send(undated(n.request("initial", 7, 0, inGroup(0, 0, 12_000)))).OK(nil)
	n.send(undated(n.request("update", 7, 1, tariff.ServiceUse{Group: 2, Service: "voice", Used: 60}))).OK(nil)
	requirePaid(t, n.Book)
}

// That gateway files both services under their rating group.
func TestTheEarlierGatewayKeepsTwoServicesOfAGroupApart(t *testing.T) {
	if known.Bug(t, "600 s were granted") {
		return
	}
	n := withSeconds(t, 600)
	n.send(undated(n.request("initial", 7, 0, inGroup(0, 0, 600)))).OK(nil)
	if got := grantOf(n.send(undated(n.request("update", 7, 1, inGroup(0, 0, 600))))); got != 0 {
		t.Errorf("while the first service may still use all the money, %d s were granted to the second", got)
	}
}

// Each of 24 services has a grant from the earlier gateway, and uses a little of it.
func TestTheEarlierGatewaysGrantsLeaveRoomForNewOnes(t *testing.T) {
	n := withSeconds(t, 6000)
	var before, after []tariff.ServiceUse
	for group := range uint32(24) {
		before = append(before, tariff.ServiceUse{Group: 1 + group, Service: "voice", Want: 60})
		after = append(after, tariff.ServiceUse{Group: 1 + group, Part: 5, Service: "voice", Used: 10, Want: 60})
	}
	n.send(undated(n.request("initial", 7, 0, before...))).OK(nil)
	var reply tariff.Credit
	n.send(n.request("update", 7, 1, after...)).OK(nil).Reply.Decode(&reply)
	same(t, "the last grant", reply.Grants[23:], tariff.Grant{Units: 60})
}

// Service 1 uses 5 s more than its grant, while service 2 has a later one.
func TestAServiceThatOverrunsItsGrantLeavesALaterOneCovered(t *testing.T) {
	n := withSeconds(t, 100)
	n.send(n.request("initial", 7, 0, inGroup(1, 0, 10))).OK(nil)
	n.send(n.request("update", 7, 1, inGroup(2, 0, 10))).OK(nil)
	n.send(n.request("update", 7, 2, inGroup(1, 15, 0))).OK(nil)
	spendTheRest(n.Book)
	n.send(n.request("update", 7, 3, inGroup(2, 10, 0))).OK(nil)
	requirePaid(t, n.Book)
}
