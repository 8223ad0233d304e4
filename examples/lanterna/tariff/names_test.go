package tariff_test

import (
	"testing"

	"example.com/rulebook/examples/lanterna/tariff"
)

// One quota for each name. Part 12 is a list of services.

var ambiguous = tariff.Grant{Refusal: "ambiguous_quota"}

func TestANameIsGrantedUnlessItOverlapsAGrant(t *testing.T) {
	minute := tariff.Grant{Units: 60}
	for name, c := range map[string]struct {
		first, second tariff.ServiceUse
		grant         tariff.Grant
	}{
		"two services":               {inGroup(single(1), 0, 60), inGroup(single(2), 0, 60), minute},
		"two groups":                 {inGroup(0, 0, 60), seconds(0, 60), minute},
		"a service of another group": {seconds(0, 60), inGroup(single(1), 0, 60), minute},
		"a service after its group":  {inGroup(0, 0, 60), inGroup(single(1), 0, 60), ambiguous},
		"a group after its service":  {inGroup(single(1), 0, 60), inGroup(0, 0, 60), ambiguous},
		"a name in another unit":     {octets(0, 1000), inGroup(0, 0, 60), minute},
		"a list":                     {seconds(0, 60), inGroup(12, 0, 60), ambiguous},
	} {
		t.Run(name, func(t *testing.T) {
			book, first := withAda(t, "v1", 1_000_000), tariff.Grant{Units: c.first.Want}
			ask(book, "initial", 7, 0, c.first, c.second).OK(credit(0, 1_000_000, first, c.grant))
			ask(book, "initial", 8, 0, c.first).OK(credit(0, 1_000_000, first))
			ask(book, "update", 8, 1, c.second).OK(credit(0, 1_000_000, c.grant))
		})
	}
}

func TestANameIsGrantedOnceInARequest(t *testing.T) {
	ask(withAda(t, "v1", 1_000_000), "initial", 7, 0, seconds(0, 60), seconds(0, 60)).OK(credit(0, 1_000_000, tariff.Grant{Units: 60}, ambiguous))
}

func TestASessionThatAsksOnlyForAListIsNotOpened(t *testing.T) {
	book := withAda(t, "v1", 1_000_000)
	before := book.Record("ada").String()
	ask(book, "initial", 7, 0, inGroup(12, 0, 60)).Declined("ambiguous_quota")
	book.Record("ada").Is(before)
}

func TestOneRequestGivesBackAGroupAndAsksForItsServices(t *testing.T) {
	book := withAda(t, "v1", 100*1500)
	ask(book, "initial", 7, 0, inGroup(0, 0, 100)).OK(nil)
	ask(book, "update", 7, 1, inGroup(single(1), 10, 40), inGroup(single(2), 10, 40), inGroup(0, 0, 0)).
		OK(credit(20*1500, 80*1500, tariff.Grant{Units: 40}, tariff.Grant{Units: 40, Final: true}, tariff.Grant{}))
}

// The grant is made in the world, and reported on from home.
func TestServicesAndListsReportOnTheirGroupsGrant(t *testing.T) {
	n := withSeconds(t, 480)
	n.send(inWorld(n.request("initial", 7, 0, inGroup(0, 0, 60)))).OK(nil)
	n.send(n.request("update", 7, 1, inGroup(single(1), 10, 0))).OK(credit(10*12_000, 50*12_000, tariff.Grant{}))
	n.send(n.request("update", 7, 2, inGroup(12, 20, 10))).OK(credit(20*12_000, 30*12_000, ambiguous))
	n.send(n.request("initial", 8, 0, seconds(0, 1))).Declined("insufficient_funds")
}

// The account has money for 300 s, and two services are granted 100 s each.
func TestAThirdServiceTakesNothingFromTheOthersGrants(t *testing.T) {
	book := withAda(t, "v1", 300*1500)
	ask(book, "initial", 7, 0, inGroup(single(1), 0, 100), inGroup(single(2), 0, 100)).OK(nil)
	before := ada(book).Reservations
	ask(book, "update", 7, 1, inGroup(single(3), 100, 0)).OK(credit(100*1500, 200*1500, tariff.Grant{}))
	same(t, "reservations", ada(book).Reservations, before...)
}

func TestAGrantThatAServiceUsedUpHoldsNothingMore(t *testing.T) {
	n := withSeconds(t, 180)
	n.send(n.request("initial", 7, 0, inGroup(0, 0, 60))).OK(nil)
	n.send(n.request("update", 7, 1, inGroup(single(5), 60, 120))).OK(credit(60*1500, 120*1500, tariff.Grant{Units: 120, Final: true}))
}

// The service has no rating group, and its identifier is 1.
func TestAServiceHasAQuotaBesideTheRatingGroupOfItsNumber(t *testing.T) {
	n := withSeconds(t, 130)
	service := func(used, want int64) tariff.ServiceUse { return talking(0, single(1), used, want) }
	n.send(n.request("initial", 7, 0, inGroup(0, 0, 60), service(0, 10))).OK(nil)
	r := n.request("update", 7, 1, service(60, 600))
	r.Former = []uint32{1}
	if got := grantOf(n.send(r)); got != 10 {
		t.Errorf("with money for 10 s, %d s were granted", got)
	}
}

// Service 3 is granted 600 s at home, and stays idle. In the world, service 1 uses one of two grants that it shares.
func TestAServiceInTwoSharedGrantsTakesNoOtherServicesTerms(t *testing.T) {
	n := withSeconds(t, 6000)
	n.send(n.request("initial", 7, 0, inGroup(single(3), 0, 600))).OK(nil)
	n.send(inWorld(n.request("update", 7, 1, inGroup(0, 0, 60), inGroup(12, 0, 60)))).OK(nil)
	n.send(inWorld(n.request("termination", 7, 2, inGroup(single(1), 60, 0)))).OK(nil)
	if spent := ada(n.Book).Spent; spent != 60*12_000 {
		t.Errorf("60 s that were granted in the world cost %d", spent)
	}
}
