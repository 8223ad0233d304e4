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
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0))
	s.now += 1e8
	s.do(abroad(cc("update", 1, 1, slices.Repeat([]ServiceUse{texts(1e9, 0)}, 204)...)))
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

func TestAVagueReportDrawsOnTheGrantsThatItMayMean(t *testing.T) {
	for _, vague := range []ServiceUse{{Group: 1}, {Group: 1, Part: 1}, {Group: 1, Part: 1 << 33}, {}, {Part: 1<<32 + 7}} {
		s := newStory(t)
		vague.Service, vague.Used = "sms", 1
		s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0, one(7, 0, 2)))
		s.ok(abroad(cc("update", 1, 1, vague)), granted(40_000, 960_000, Grant{}))
		left := cover(1, 0, 1)
		left.Part, left.Shared = 1<<32+7, true
		s.same(s.account("a").Reservations, []Reservation{left})
	}
	for _, other := range []ServiceUse{{Group: 2}, {Group: 1, Part: 1<<32 + 8}, {Part: 1<<32 + 8}} {
		s := newStory(t)
		other.Service, other.Used = "sms", 1
		s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0, one(7, 0, 2)))
		s.ok(abroad(cc("update", 1, 1, other)), granted(250_000, 750_000, Grant{}))
	}
}

func TestAPoolSpendsBundlesFirstAndMakesUpForAWrongGuess(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 5e6}, cc("initial", 1, 0, one(7, 0, 2)), &BuyArgs{"a", "text-month"}, cc("update", 1, 1, one(8, 0, 2)))
	s.ok(abroad(cc("update", 1, 2, texts(2, 0))), granted(0, 1e6, Grant{}))
	s.ok(abroad(cc("update", 1, 3, one(8, 2, 0))), granted(80_000, 920_000, Grant{})) // its own has gone, so it has no source

	s = newStory(t)
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0, one(7, 0, 2), one(8, 0, 2)), cc("update", 1, 1, texts(1, 0)))
	s.ok(abroad(cc("update", 1, 2, one(7, 2, 0))), granted(80_000, 880_000, Grant{}))
}

func TestAVagueReportIsRecountedInTheUnitOfAGrantThatItMayMean(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0, one(7, 0, 2)))
	report := ServiceUse{Service: "data", Part: 1<<32 + 7, Others: []OtherUse{{"voice", 9}, {"sms", 1}}}
	s.ok(abroad(cc("update", 1, 1, report)), granted(40_000, 960_000, Grant{Recounted: true}))
}

func TestAReportOfMoreThanThereWasTimeForIsNotCharged(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e12}, dated(noon-40, cc("initial", 1, 0, texts(0, 5))))
	s.now += 60
	s.ok(cc("update", 1, 1, texts(10_006, 1), octets(1, 0)), granted(10, 1e12-10, Grant{Refusal: "bad_units"}, Grant{}))
	s.ok(cc("update", 1, 2, texts(10_005, 0)), granted(400_200_000, 1e12-400_200_010, Grant{}))
	s.declines(cc("initial", 2, 0, texts(873_001, 0)), "bad_units")
	s.do(cc("initial", 2, 0, texts(873_000, 0)), &UsageArgs{"a", 1, "voice", 0, 5, ""})
	s.expect(&UsageArgs{"a", 1, "voice", 87_306, 0, ""}, declined("bad_units", &UsageReply{Balance: s.account("a").Balance}))
	s.do(&UsageArgs{"a", 1, "voice", 87_305, 0, ""})
}
