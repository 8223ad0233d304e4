package tariff_test

import (
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
)

// Reports that do not say exactly which grant they mean.

// alone is a request of session 7 for voice, for service 1 with no rating group.
func (n *network) alone(kind string, number uint32, used, want int64) tariff.CreditRequest {
	r := n.request(kind, 7, number, tariff.ServiceUse{Part: 1<<32 + 1, Service: "voice", Used: used, Want: want})
	r.Former = []uint32{1}
	return r
}

// withSeconds returns a network whose account has money for so many seconds.
func withSeconds(t *testing.T, seconds int64) *network {
	return &network{Book: withAda(t, "v1", seconds*1500), now: start}
}

func TestAServiceTakesNothingFromTheRatingGroupOfItsNumber(t *testing.T) {
	for _, used := range []int64{1, 60} {
		n := withSeconds(t, 130)
		n.send(undated(n.request("initial", 7, 0))).OK(nil) // the last request of the earlier gateway
		n.wait(time.Second)
		n.send(n.request("update", 7, 1, inGroup(0, 0, 60))).OK(nil)
		if got := grantOf(n.send(n.alone("update", 2, used, 600))); got != 70-used {
			t.Errorf("with money for %d s, %d s were granted", 70-used, got)
		}
	}
}

// The earlier gateway's grant may be the rating group's or the service's.
func TestAServiceDoesNotReleaseWhatMayBeARatingGroupsGrant(t *testing.T) {
	n := withSeconds(t, 70)
	n.send(undated(n.request("initial", 7, 0, inGroup(0, 0, 60)))).OK(nil)
	if got := grantOf(n.send(n.alone("update", 1, 1, 600))); got != 10 {
		t.Errorf("with 10 s unreserved, %d s were granted", got)
	}
}

// spendABundleAcrossGateways has the earlier gateway grant a whole bundle, and reports a part of it twice through the new one.
func spendABundleAcrossGateways(t *testing.T, update func(n *network, number uint32, used, want int64) tariff.CreditRequest) {
	n := &network{Book: withAda(t, "v1", 30_000_000), now: start}
	n.Call("buy", `{"account": "ada", "offer": "talk-month"}`).OK(nil)
	before := ada(n.Book).Balance
	n.send(undated(n.request("initial", 7, 0, inGroup(0, 0, 12_000)))).OK(nil)
	n.send(update(n, 1, 60, 300)).OK(nil)
	n.send(update(n, 2, 300, 60)).OK(nil)
	if cost := before - ada(n.Book).Balance; cost != 0 {
		t.Errorf("360 s of a bundle cost %d", cost)
	}
}

func TestAServiceUsesTheBundleThatTheEarlierGatewayReserved(t *testing.T) {
	spendABundleAcrossGateways(t, func(n *network, number uint32, used, want int64) tariff.CreditRequest {
		return n.alone("update", number, used, want)
	})
}

// The earlier gateway's grant has no part, so the service only borrows from it.
func TestAServiceOfARatingGroupUsesTheBundleThatTheEarlierGatewayReserved(t *testing.T) {
	spendABundleAcrossGateways(t, func(n *network, number uint32, used, want int64) tariff.CreditRequest {
		return n.request("update", 7, number, inGroup(5, used, want))
	})
}

func TestABundleCoversAServiceWhicheverGatewaysItGoesThrough(t *testing.T) {
	for route := range 16 {
		n := &network{Book: withAda(t, "v1", 6_000_000), now: start}
		n.Call("buy", `{"account": "ada", "offer": "talk-month"}`).OK(nil)
		var granted int64
		for number, kind := range []string{"initial", "update", "update", "termination"} {
			used := granted
			if number == 1 {
				used /= 2
			}
			r := n.alone(kind, uint32(number), used, 6000)
			if route>>number&1 == 1 {
				r = undated(n.request(kind, 7, uint32(number), inGroup(0, used, 6000)))
			}
			granted = grantOf(n.send(r))
		}
		if got := ada(n.Book).Overrun; got > 0 {
			t.Errorf("by route %04b, %d is unpaid", route, got)
		}
	}
}

// Services 1 and 2 are granted together, and go on apart.
func TestALoanHoldsNoMoreThanWasLent(t *testing.T) {
	n := withSeconds(t, 6000)
	n.send(n.request("initial", 7, 0, inGroup(12, 0, 100))).OK(nil)
	n.send(n.request("update", 7, 1, inGroup(1, 40, 10), inGroup(2, 40, 10))).OK(nil)
	for number := uint32(2); number < 60; number++ {
		n.send(n.request("update", 7, number, inGroup(1, 9, 10), inGroup(2, 9, 10))).OK(nil)
		var held int64
		all := ada(n.Book).Reservations
		for _, r := range all {
			held += r.Held
		}
		if want := int64(20 + 20); len(all) != 3 || held != want*1500 {
			t.Fatalf("after request %d, %d reservations hold %d s, and not three %d s", number, len(all), held/1500, want)
		}
	}
}

// The service's first report can have meant no other grant than the group's.
func TestAGrantThatAServiceUsedUpHoldsNothingMore(t *testing.T) {
	n := withSeconds(t, 180)
	n.send(undated(n.request("initial", 7, 0, inGroup(0, 0, 60)))).OK(nil)
	n.send(n.request("update", 7, 1, inGroup(5, 60, 120))).OK(nil)
	if got := grantOf(n.send(n.request("update", 7, 2, inGroup(5, 60, 60)))); got != 60 {
		t.Errorf("with money for 60 s, %d s were granted", got)
	}
}

func TestAGrantOfRelease110CoversAReportThatWasOvertaken(t *testing.T) {
	n := onRelease110(t, "v1", 7_000_000)
	n.Call("buy", `{"account": "ada", "offer": "talk-month"}`).OK(nil)
	ask(n.Book, "initial", 7, 0, seconds(0, 12_000)).OK(nil)
	ask(n.Book, "update", 7, 2).OK(nil)
	n.Upgrade("../from110/v1")
	ask(n.Book, "update", 7, 1, seconds(12_000, 0)).OK(nil)
	requirePaid(t, n.Book)
}
