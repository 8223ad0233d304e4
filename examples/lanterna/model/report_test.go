package model

import (
	"slices"
	"testing"
)

var ambiguous = Grant{Refusal: "ambiguous_quota"}

func TestOverlappingQuotasAreRefused(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6})
	s.declines(cc("initial", 1, 0, list(0, 1)), "ambiguous_quota")
	s.ok(cc("initial", 1, 0, one(7, 0, 1), one(7, 0, 1), texts(0, 1), one(8, 0, 1)), granted(0, 1e6, Grant{Units: 1}, ambiguous, ambiguous, Grant{Units: 1}))
	s.ok(cc("update", 1, 1, texts(0, 2), one(7, 0, 0), one(8, 0, 0)), granted(0, 1e6, Grant{Units: 2}, Grant{}, Grant{}))
	s.ok(cc("update", 1, 2, one(7, 0, 1)), granted(0, 1e6, ambiguous))
}

func TestAReportPaysItsGroupsPriceAndThenThatOfTheMoment(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, abroad(cc("initial", 1, 0, texts(0, 3))))
	s.ok(cc("update", 1, 1, one(7, 1, 0)), granted(250_000, 750_000, Grant{}))
	s.ok(cc("update", 1, 2, list(3, 1)), granted(540_000, 210_000, ambiguous))
	s.same(len(s.account("a").Reservations), 0)
}

func TestAnOvershootTakesNothingFromItsNeighbour(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0, one(7, 0, 1), one(8, 0, 2)))
	s.ok(abroad(cc("update", 1, 1, one(7, 2, 0))), granted(290_000, 710_000, Grant{}))
	s.ok(abroad(cc("update", 1, 2, one(8, 2, 0))), granted(80_000, 630_000, Grant{}))
}

func TestAnOvertakenRequestIsToldOfTheLaterGrant(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0), cc("update", 1, 4, texts(0, 10)))
	s.now += 239
	s.ok(cc("update", 1, 1, texts(1, 20)), &CreditControlReply{[]Grant{{Units: 10}}, 30, 40_000, 960_000})
	s.same(s.account("a").Reservations, []Reservation{cover(1, 4, 10)})
	s.now++
	s.ok(cc("update", 1, 2, texts(0, 20)), granted(0, 960_000, ambiguous))
}

func TestAVoidEntryDiscardsNoOthersUsage(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0))
	s.ok(cc("update", 1, 1, octets(1e12+1, 0), texts(1, 0), ServiceUse{Service: "fax"}),
		granted(40_000, 960_000, Grant{Refusal: "bad_units"}, Grant{}, Grant{Refusal: "unknown_service"}))
}

func TestARequestWithNoKeptIsGrantedLikeAnyOther(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0))
	report := cc("update", 1, 1, texts(1, 1))
	report.Kept = 0
	s.ok(report, granted(40_000, 960_000, Grant{Units: 1}))
}

func TestTheRestOfAKilobyteOutlastsItsGrantAndItsSession(t *testing.T) {
	s := newStory(t)
	byOne := ServiceUse{Group: 2, Service: "data", Used: 1, Part: 1 << 32}
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0, octets(0, 5000)), cc("update", 1, 1, byOne))
	s.same(s.account("a").Reservations[0].Spare, int64(999))
	s.now += 300
	s.do(cc("initial", 2, 0, octets(999, 0)))
	s.same(s.account("a").DataUsed, int64(1))
	s.do(cc("update", 2, 1, octets(1, 0)))
	s.same(s.account("a").DataUsed, int64(2))
}

func TestTheDearestRequestFillsOverrun(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, abroad(cc("initial", 1, 0, slices.Repeat([]ServiceUse{texts(1e9, 0)}, 204)...)))
	a := s.account("a")
	s.same([]int64{a.Balance, a.Overrun, a.SMSUsed}, []int64{0, 1e15, 204e9})
}

func TestTextsAndOctetsMayShareAName(t *testing.T) {
	s := newStory(t)
	sameName := octets(0, 1000)
	sameName.Group = 1
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0), cc("update", 1, 2, texts(0, 5)))
	s.ok(cc("update", 1, 1, sameName, sameName), granted(0, 1e6, Grant{Units: 1000}, ambiguous))
}

func TestAReportIsRecountedInTheUnitOfItsGrant(t *testing.T) {
	report := func(number uint32, others ...OtherUse) *CreditControlArgs {
		return cc("update", 1, number, ServiceUse{Group: 1, Service: "data", Used: 1000, Part: 1 << 32, Others: others})
	}
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, abroad(cc("initial", 1, 0, texts(0, 3))))
	text := OtherUse{"sms", 1}
	s.ok(report(1, OtherUse{"fax", 1}, OtherUse{"sms", -1}, text), granted(10, 999_990, Grant{}))
	s.ok(report(2, OtherUse{"voice", 9}, text), granted(250_000, 749_990, Grant{Recounted: true}))
	s.ok(report(2, text), granted(0, 749_990, Grant{Recounted: true}))
	last := cc("update", 1, 3, ServiceUse{Group: 1, Service: "data", Want: 1500, Others: []OtherUse{text}})
	s.ok(last, granted(250_000, 499_990, Grant{Units: 1500, Recounted: true}))
	s.same(len(s.account("a").Reservations), 1)
}

func TestASumMayNotHideAServicesGrant(t *testing.T) {
	s := newStory(t)
	sum := ServiceUse{Group: 1, Service: "sms", Used: 1, Part: 1}
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0, one(7, 0, 1)), cc("initial", 2, 0, texts(0, 1)))
	s.declines(cc("update", 1, 1, sum), "bad_services")
	s.ok(abroad(cc("update", 2, 1, sum)), granted(40_000, 960_000, Grant{}))
}
