package model

import (
	"slices"
	"testing"
)

// cc is a request for the account "a", at home.
func cc(kind string, session uint64, number uint32, services ...ServiceUse) *CreditControlArgs {
	return &CreditControlArgs{"a", kind, session, number, "", services, 0, 0, nil}
}

func texts(used, want int64) ServiceUse             { return ServiceUse{1, "sms", used, want, 0} }
func part(part uint64, used, want int64) ServiceUse { return ServiceUse{1, "sms", used, want, part} }
func octets(used, want int64) ServiceUse            { return ServiceUse{2, "data", used, want, 0} }

// cover is a reservation that was made at noon, at v1's rate for texts.
func cover(session uint64, number uint32, bought int64) Reservation {
	return Reservation{ID: session, Service: sms, Bought: bought, Rate: 40e6, Held: bought * 40_000, Expires: noon + 300, Session: true, Group: 1, Number: number}
}

// coverOf is a reservation of session 1 for a part, which is owed what it has lent.
func coverOf(part uint64, number uint32, bought, lent int64) Reservation {
	r := cover(1, number, bought)
	r.Part, r.Lent = part, lent
	return r
}

func dated(made int64, args *CreditControlArgs) *CreditControlArgs {
	args.Made, args.Kept = made, 300
	return args
}

func granted(charged, balance int64, grants ...Grant) *CreditControlReply {
	return &CreditControlReply{grants, 150, charged, balance}
}

func (s *story) declines(args *CreditControlArgs, reason string) {
	s.Helper()
	s.expect(args, declined(reason, &CreditControlReply{Balance: s.account(args.Account).Balance}))
}

func (s *story) sessionIDs() (ids []uint64) {
	for _, session := range s.account("a").Sessions {
		ids = append(ids, session.ID)
	}
	return ids
}

func TestCreditControlChecksComeInOrder(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 7})
	fax := ServiceUse{Service: "fax", Used: -1}
	tooMany := slices.Repeat([]ServiceUse{fax}, 205)
	s.declines(&CreditControlArgs{Account: "c"}, "unknown_account")
	s.declines(&CreditControlArgs{"a", "", 1, 0, "moon", tooMany, 0, 0, nil}, "unknown_kind")
	s.declines(&CreditControlArgs{"a", "update", 1, 0, "moon", tooMany, 0, 0, nil}, "unknown_zone")
	s.declines(cc("update", 1, 0, tooMany...), "bad_services")
	s.declines(cc("event", 1, 0), "bad_services")
	s.declines(cc("update", 1, 0, tooMany[1:]...), "unknown_service")
	s.declines(cc("update", 1, 0, texts(1e9+1, 0), fax), "bad_units")
	s.declines(cc("update", 1, 0, octets(0, 1e12+1)), "bad_units")
	s.declines(cc("event", 1, 0, texts(0, 0)), "bad_units")
	s.declines(cc("event", 1, 0, texts(-1, 1)), "bad_units")
	s.declines(cc("update", 1, 0, octets(1e12, 1e12)), "unknown_session")
	s.declines(cc("termination", 1, 0), "unknown_session")
}

func TestAnEventIsPaidWholeOrNotAtAll(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 100_000})
	s.declines(cc("event", 1, 0, texts(0, 2), texts(0, 1)), "insufficient_funds")
	s.ok(cc("event", 1, 0, texts(9, 1), octets(9, 1001)), &CreditControlReply{[]Grant{{Units: 1}, {Units: 1001}}, 0, 40_020, 59_980})
	s.same(len(s.account("a").Sessions), 0)
	s.do(cc("initial", 1, 0, texts(0, 1)))
	s.declines(cc("event", 1, 0, texts(0, 1)), "insufficient_funds") // the session holds it
}

func TestASessionSpendsBundlesThenMoney(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 4_100_000}, &BuyArgs{"a", "text-month"})
	s.ok(cc("initial", 9, 0, texts(0, 501), octets(0, 1500)), granted(0, 100_000, Grant{Units: 501}, Grant{Units: 1500}))
	s.same(s.account("a").Reservations, []Reservation{
		{ID: 9, Service: sms, Bundled: 500, Bought: 1, Rate: 40e6, Held: 40_000, Expires: noon + 300, Session: true, Group: 1},
		{ID: 9, Service: data, Bought: 2, Rate: 9750, Held: 20, Expires: noon + 300, Session: true, Group: 2},
	})
	s.ok(cc("update", 9, 1, texts(501, 5)), granted(40_000, 60_000, Grant{Units: 1, Final: true}))
	s.ok(cc("update", 9, 2, texts(2, 1)), granted(60_000, 0, Grant{Refusal: "insufficient_funds"}))
	s.same(s.account("a").Overrun, int64(20_000))
	s.same(len(s.account("a").Reservations), 1) // the group that no update named
	s.ok(cc("termination", 9, 3, texts(0, 1)), granted(0, 0, Grant{}))
	s.same(len(s.account("a").Reservations), 0)
	s.same(s.account("a").Sessions, []Session{{ID: 9, Latest: 3, Heard: noon, Closed: true}})
}

func TestAGrantOfAllThatIsLeftIsFinal(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 20}) // two kilobytes
	s.ok(cc("initial", 1, 0, octets(0, 1000)), granted(0, 20, Grant{Units: 1000}))
	s.ok(cc("update", 1, 1, octets(0, 1001)), granted(0, 20, Grant{Units: 1001, Final: true}))
	s.ok(cc("update", 1, 2, octets(0, 9000), octets(0, 1)), granted(0, 20, Grant{Units: 2000, Final: true}, Grant{Refusal: "insufficient_funds"}))
}

func TestOctetsCostTheSameHoweverTheyAreSplit(t *testing.T) {
	s := newStory(t, "v3")
	s.do(&TopupArgs{"a", 1000}, cc("initial", 1, 0, octets(1, 0)), cc("update", 1, 1, octets(999, 0), octets(1, 0)))
	s.do(cc("update", 1, 2, octets(400, 0)), cc("termination", 1, 3, octets(1600, 0)))
	a := s.account("a")
	s.same([]int64{a.DataUsed, a.Sessions[0].Spare, a.Spent, a.SpentFraction}, []int64{4, 999, 31, 252})
}

func TestNoNumberIsChargedTwice(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6})
	report := func(number uint32) *CreditControlArgs { return cc("update", 1, number, texts(1, 1)) }
	missing := func() uint64 { return s.account("a").Sessions[0].Missing }
	s.do(cc("initial", 1, 5), report(9))
	s.same(missing(), uint64(0b111))
	s.ok(report(9), granted(0, 960_000, Grant{Units: 1}))
	s.ok(report(7), granted(40_000, 920_000, Grant{Units: 1}))
	for _, number := range []uint32{7, 5, 4} {
		s.declines(report(number), "repeated")
	}
	s.do(report(72)) // 8 is now the oldest number remembered
	s.same(missing(), uint64(1<<63|(1<<62-1)))
	s.declines(report(6), "too_late")
	s.do(report(8), cc("termination", 1, 1<<32-1))
	s.same(missing(), uint64(1<<64-1))
	s.ok(report(1<<32-65), granted(40_000, 800_000, Grant{})) // charged, though the session is closed
	s.declines(report(1<<32-66), "too_late")

	s.do(cc("initial", 2, 0), cc("termination", 2, 1, texts(1, 0)))
	s.ok(cc("termination", 2, 1, texts(1, 0)), granted(0, 760_000, Grant{}))
	s.declines(cc("initial", 2, 2), "session_closed")
}

func TestAnOvertakenRequestLeavesALaterGrantCovered(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0), cc("update", 1, 4, texts(0, 10)))
	s.ok(cc("update", 1, 1, texts(1, 2)), granted(40_000, 960_000, Grant{Units: 2}))
	lender := coverOf(0, 4, 9, 1)
	lender.Margin = 40_000 // so the money for all ten is still set aside
	s.same(s.account("a").Reservations, []Reservation{lender, cover(1, 1, 2)})
	s.do(cc("update", 1, 5, texts(0, 1)))
	ended := cover(1, 1, 2)
	ended.Ended, ended.EndedBy = true, 5 // and kept, since 2 or 3 may still report on it
	s.same(s.account("a").Reservations, []Reservation{ended, cover(1, 5, 1)})
	s.do(cc("termination", 1, 2))
	s.same(s.account("a").Reservations, []Reservation{ended})
	s.do(cc("update", 1, 3))
	s.same(len(s.account("a").Reservations), 0)
}

func TestAGrantKeepsItsTerms(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 80_000}, cc("initial", 1, 0, texts(0, 2)))
	for id := range uint64(4) { // these neither draw on it nor count it
		s.do(&TopupArgs{"a", 10}, &UsageArgs{"a", id, "data", 0, 1, ""})
	}
	s.do(&TopupArgs{"a", 10})
	s.expect(&UsageArgs{"a", 4, "data", 0, 1, ""}, declined("too_many_reservations", &UsageReply{Balance: 80_050}))
	abroad := cc("termination", 1, 1, texts(2, 0))
	abroad.Zone = "world"
	s.ok(abroad, granted(80_000, 50, Grant{}))
	s.same(s.account("a").Overrun, int64(0))
}

func TestEachPartOfAGroupHasItsOwnCover(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 120_000}, cc("initial", 1, 0, part(7, 0, 2), part(8, 0, 1)))
	s.ok(cc("update", 1, 1, part(8, 1, 5)), granted(40_000, 80_000, Grant{Refusal: "insufficient_funds"}))
}

func TestADatedRequestIsChargedOnce(t *testing.T) {
	s := newStory(t)
	event, stray := dated(noon, cc("event", 1, 0, texts(0, 1))), dated(noon+1, cc("update", 2, 3, texts(1, 1)))
	s.do(&TopupArgs{"a", 1e6}, event)
	s.now += day
	s.declines(event, "too_late")
	s.declines(dated(noon, cc("initial", 3, 0)), "too_late")
	s.declines(dated(noon+1, cc("update", 2, 3, texts(0, 1))), "unknown_session")
	s.ok(stray, granted(40_000, 920_000, Grant{Refusal: "unknown_session"}))
	s.declines(stray, "too_late")
	s.same(len(s.account("a").Sessions), 0)
}

func TestAReportThatOvertookItsSessionIsChargedOnce(t *testing.T) {
	s := newStory(t)
	report := dated(noon, cc("update", 1, 1, texts(1, 0)))
	s.do(&TopupArgs{"a", 1e6}, report, dated(noon-1, cc("initial", 1, 0)), dated(noon+1, cc("update", 1, 2)))
	s.now += 300
	s.declines(report, "too_late")
}

func TestAReportDrawsOnAGrantToSeveralServices(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 80_000}, cc("initial", 1, 0, ServiceUse{1, "sms", 0, 2, 78}))
	abroad := cc("termination", 1, 1, ServiceUse{1, "sms", 1, 0, 7})
	abroad.Zone = "world"
	s.ok(abroad, granted(40_000, 40_000, Grant{}))
}

func TestALoanIsMadeUpFor(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 160_000}, cc("initial", 1, 0, part(7, 0, 2), part(0, 0, 2)))
	s.do(cc("update", 1, 1, part(8, 2, 0))) // it borrows all that part 7 had
	s.same(s.account("a").Reservations, []Reservation{coverOf(7, 0, 0, 2), cover(1, 0, 2)})
	s.do(cc("update", 1, 2, part(0, 0, 0)))
	s.same(s.account("a").Reservations, []Reservation{coverOf(7, 0, 2, 0)})
	abroad := cc("update", 1, 3, part(7, 2, 0))
	abroad.Zone = "world"
	s.ok(abroad, granted(80_000, 0, Grant{}))
	s.same([]int64{s.account("a").Overrun, int64(len(s.account("a").Reservations))}, []int64{0, 0})
}

func TestAnAccountRemembersSixteenEvents(t *testing.T) {
	s := newStory(t)
	event := func(made int64) *CreditControlArgs { return dated(made, cc("event", uint64(made), 0, texts(0, 1))) }
	s.do(&TopupArgs{"a", 1e6}, event(noon), cc("event", 1, 0, texts(0, 1)))
	s.now += day
	s.declines(cc("event", 1, 0, texts(0, 1)), "too_late")
	for age := range int64(14) {
		s.do(event(noon - 1 - age)) // each is older than the last, and still charged
	}
	events := s.account("a").Events
	s.same([]int64{int64(len(events)), events[0].At}, []int64{16, noon - 14})
	s.declines(event(noon-15), "too_late")
	s.declines(event(noon), "too_late")
}

func TestAnEventThatRanUndatedIsKnownByItsDatedCopy(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, cc("event", 1, 0, texts(0, 1)))
	s.same(s.account("a").Dated, int64(noon))
	s.now += 300
	s.declines(dated(noon-5, cc("event", 1, 0, texts(0, 1))), "too_late")
	s.declines(dated(noon+299, cc("event", 1, 0, texts(0, 1))), "too_late")
	s.declines(dated(noon+300, cc("event", 1, 0, texts(0, 1))), "too_late") // however fast the clock

	s.do(dated(noon+1, cc("event", 2, 0, texts(0, 1)))) // later than any that had no date
	s.now++
	s.declines(dated(noon+300, cc("event", 2, 0, texts(0, 1))), "too_late")
	s.do(dated(noon+301, cc("event", 2, 0, texts(0, 1))))
}

func TestAForgottenEventMayHaveRunUndated(t *testing.T) {
	s := newStory(t)
	event := func(made int64) *CreditControlArgs { return dated(made, cc("event", uint64(s.now), 0, texts(0, 1))) }
	s.do(&TopupArgs{"a", 1e6})
	for id := range uint64(18) {
		s.do(cc("event", id, 0, texts(0, 1)))
	}
	s.now += 299
	s.declines(event(noon+119), "too_late")
	s.do(event(noon + 120))
	s.now += 2
	s.declines(event(noon+120), "too_late")
	s.do(event(noon + 121))
}

func TestOnlyAnUndatedEntryMatchesAnyDate(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, dated(noon, cc("event", 1, 0, texts(0, 1))), cc("event", 2, 0, texts(0, 1)))
	s.now += 300
	s.do(dated(noon+300, cc("event", 1, 0, texts(0, 1))))
	s.declines(dated(noon+300, cc("event", 2, 0, texts(0, 1))), "too_late")
	s.same(s.account("a").Events, []Event{{1, 0, noon, false}, {2, 0, noon, true}, {1, 0, noon + 300, false}})
}

func TestABacklogIsChargedWhileTheUndatedEventIsRemembered(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e7}, cc("event", 0, 0, texts(0, 1)))
	s.now += hour
	for made := int64(noon - 20); made < noon+16; made++ { // the last one pushes it out
		s.do(dated(made, cc("event", uint64(made), 0, texts(0, 1))))
	}
	s.declines(dated(noon+120, cc("event", 1, 0, texts(0, 1))), "too_late")
	s.do(dated(noon+121, cc("event", 1, 0, texts(0, 1))))
}

func TestAnUndatedEventIsForgottenAtOnceOnlyAfterAClockTooFast(t *testing.T) {
	for fast, last := range map[int64]Event{1: {99, 0, noon + 1, true}, 120: {99, 0, noon + 120, true}, 121: {15, 0, noon + 121, false}} {
		s := newStory(t)
		s.do(&TopupArgs{"a", 1e6})
		for id := range uint64(16) {
			s.do(dated(noon+fast, cc("event", id, 0, texts(0, 1))))
		}
		s.do(cc("event", 99, 0, texts(0, 1)))
		s.same(s.account("a").Events[15], last)
		s.now += 300
		s.declines(dated(noon+120, cc("event", 99, 0, texts(0, 1))), "too_late")
	}
}

func TestAnUndatedEntryMatchesFromTheAgeOf180(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, cc("event", 1, 0, texts(0, 1)), cc("event", 2, 0, texts(0, 1)))
	s.now += 179
	s.do(dated(s.now, cc("event", 1, 0, texts(0, 1))))
	s.now++
	s.declines(dated(s.now, cc("event", 2, 0, texts(0, 1))), "too_late")
}

func TestAReportMayHaveRunThroughTheEarlierGateway(t *testing.T) {
	s := newStory(t)
	report := func(session uint64, made int64) *CreditControlArgs {
		return dated(made, cc("update", session, 1, texts(1, 0)))
	}
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 66))
	s.now += 299
	s.declines(report(1, noon+119), "too_late")
	s.declines(report(2, noon+119), "too_late")
	s.do(report(1, noon+120), report(2, noon+120))
	s.now += 2
	s.declines(report(3, noon+120), "too_late")
	s.do(report(3, noon+121))
}

func TestARiseOfKeptDoesNotCountForOlderEvents(t *testing.T) {
	s := newStory(t)
	event := func(session uint64, made int64, kept uint32) *CreditControlArgs {
		args := cc("event", session, 0, texts(0, 1))
		args.Made, args.Kept = made, kept
		return args
	}
	s.do(&TopupArgs{"a", 1e7})
	for id := range uint64(17) {
		s.do(event(id, noon, 300))
	}
	s.now += 300
	s.declines(event(0, noon, 7200), "too_late")
	for id := range uint64(16) {
		s.do(event(100+id, noon+2, 7200))
	}
	s.now += 300
	s.declines(event(0, noon, 7200), "too_late")
	s.do(event(200, noon+1, 7200)) // had it run, its receipt would have answered
}

func TestAReportBeyondTheWindowIsJudgedByItsDate(t *testing.T) {
	s := newStory(t)
	report := func(number uint32) *CreditControlArgs { return cc("update", 1, number, texts(1, 0)) }
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0), cc("update", 1, 66))
	before := s.account("a").Sessions
	s.declines(report(1), "too_late")
	s.ok(dated(noon, report(1)), granted(40_000, 960_000, Grant{}))
	s.same(s.account("a").Sessions, before)
	s.now += 300
	s.declines(dated(noon, report(1)), "too_late")
	s.do(report(2))
	s.declines(report(2), "repeated")
}

func TestAJoinedReportBorrowsFromOtherGroups(t *testing.T) {
	for name, c := range map[string]struct {
		kept, keptLater   uint32 // of the initial request, and of the report
		granted, reported uint32 // groups
		part              uint64 // of the grant
		price, margin     int64
	}{
		"a report in group 0": {0, 300, 1, 0, 0, 40_000, 0},
		"a grant in group 0":  {0, 0, 0, 1, 1<<32 + 1, 40_000, 0},
		"a grant not near":    {0, 0, 0, 1, 0, 40_000, 250_000},
		"a true rating group": {0, 300, 0, 1, 0, 250_000, 0},
		"no group 0":          {0, 300, 1, 5, 0, 250_000, 0},
		"no earlier gateway":  {300, 300, 1, 0, 0, 250_000, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			initial, abroad := cc("initial", 1, 0, ServiceUse{c.granted, "sms", 0, 2, c.part}), cc("update", 1, 1, ServiceUse{c.reported, "sms", 1, 0, 0})
			initial.Kept, abroad.Kept, abroad.Zone, abroad.Former = c.kept, c.keptLater, "world", []uint32{c.granted}
			s.do(&TopupArgs{"a", 1e6}, initial)
			s.ok(abroad, granted(c.price, 1e6-c.price, Grant{}))
			want := cover(1, 0, 2)
			if c.price == 40_000 {
				want = cover(1, 0, 1) // it has not ended, and nothing could repay it
			}
			if c.margin > 0 {
				want.Lent, want.Margin = 1, c.margin // its pool is in doubt
			}
			want.Group, want.Part = c.granted, c.part
			s.same(s.account("a").Reservations, []Reservation{want})
		})
	}
}

func TestAJoinedReportBorrowsFirstFromItsFormerGroup(t *testing.T) {
	for former, margins := range map[uint32][]int64{2: {0, 0}, 0: {40_000, 0}} {
		s := newStory(t)
		report := dated(noon, cc("update", 1, 1, ServiceUse{0, "sms", 1, 0, 1<<32 + 2}))
		report.Former = []uint32{former}
		s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0, texts(0, 2), ServiceUse{2, "sms", 0, 2, 0}), report)
		want := []Reservation{cover(1, 0, 2), coverOf(0, 0, 1, 1)}
		if former == 0 { // nothing is near, so the oldest lends
			slices.Reverse(want)
		}
		want[1].Group, want[0].Margin, want[1].Margin = 2, margins[0], margins[1]
		s.same(s.account("a").Reservations, want)
	}
}

func TestAnEndedGrantIsLeftToTheOvertakenReport(t *testing.T) {
	s := newStory(t)
	abroad := func(number uint32) *CreditControlArgs {
		args := cc("update", 1, number, texts(1, 0))
		args.Zone = "world"
		return args
	}
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0, texts(0, 2)), cc("update", 1, 2, texts(1, 0)))
	ended := cover(1, 0, 1) // it has lent nothing
	ended.Ended, ended.EndedBy = true, 2
	s.same(s.account("a").Reservations, []Reservation{ended})
	s.ok(abroad(3), granted(250_000, 710_000, Grant{}))
	s.ok(abroad(1), granted(40_000, 670_000, Grant{}))
}

func TestTheRoomOfAnUpgradeOutlastsAJoinedRequest(t *testing.T) {
	for wait, room := range map[int64]int{299: 64, 300: 32} {
		s := newStory(t)
		s.do(&TopupArgs{"a", 1e7}, cc("initial", 1, 0, ServiceUse{0, "sms", 0, 1, 0}), cc("termination", 1, 1))
		s.now += wait
		s.do(cc("initial", 2, 0, slices.Repeat([]ServiceUse{texts(0, 1)}, 65)...))
		s.same(len(s.account("a").Reservations), room)
	}
}

func TestALoanKeepsASessionJoined(t *testing.T) {
	s := newStory(t)
	later := func(number uint32, services ...ServiceUse) *CreditControlArgs {
		return dated(s.now, cc("update", 1, number, services...))
	}
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0, texts(0, 1)))
	s.now += 299
	s.do(later(1, ServiceUse{2, "sms", 0, 1, 0}, ServiceUse{3, "sms", 0, 1, 0}))
	s.do(later(2, ServiceUse{0, "sms", 2, 0, 0})) // it borrows from groups 1 and 2
	s.now++                                       // the earlier gateway's grant expires
	abroad := later(3, ServiceUse{2, "sms", 1, 0, 0})
	abroad.Zone = "world"
	s.ok(abroad, granted(40_000, 880_000, Grant{}))
}

func TestAnUpgradeHasRoomFor64Reservations(t *testing.T) {
	for wait, room := range map[int64]int{299: 64, 300: 32} {
		s := newStory(t)
		s.do(&TopupArgs{"a", 1e7}, cc("initial", 1, 0))
		s.now += wait
		s.do(dated(s.now, cc("update", 1, 1, slices.Repeat([]ServiceUse{texts(0, 1)}, 65)...)))
		s.same(len(s.account("a").Reservations), room)
	}
}

func TestARequestMayReplaceWhatItRemovedBeyondTheLimit(t *testing.T) {
	for removed, want := range map[int]int{0: 64, 3: 64, 32: 64, 33: 64, 64: 64} {
		s := newStory(t)
		s.do(&TopupArgs{"a", 1e7}, cc("initial", 1, 0))
		s.now += 299
		parts := make([]ServiceUse, 64)
		for i := range parts {
			parts[i] = part(uint64(i), 0, 1)
		}
		s.do(dated(s.now, cc("update", 1, 1, parts...)))
		s.now++ // the room of the upgrade ends
		s.do(dated(s.now, cc("update", 1, 2, append(parts[:removed], part(99, 0, 1))...)))
		s.same(len(s.account("a").Reservations), want)
	}
}

func TestAPooledAccountReplaces32AtATime(t *testing.T) {
	for removed, want := range map[int]int{32: 64, 33: 63} {
		s := newStory(t)
		update := func(number uint32, parts []ServiceUse) {
			args := dated(s.now, cc("update", 1, number, parts...))
			args.Account = "0"
			s.do(args)
		}
		s.do(&ProvisionArgs{Count: 1, PooledEvery: 1}, &TopupArgs{"0", 1e7}, &CreditControlArgs{Account: "0", Kind: "initial", Session: 1})
		s.now += 299
		parts := make([]ServiceUse, 64)
		for i := range parts {
			parts[i] = part(uint64(i), 0, 1)
		}
		update(1, parts[:32])
		update(2, parts[32:])
		s.now++ // the room of the upgrade ends
		update(3, append(parts[:removed], part(99, 0, 1)))
		s.same(len(s.account("0").Reservations), want)
	}
}

func TestAStrayReportHasTheSpareOfItsReservations(t *testing.T) {
	for used, want := range map[int64]int64{600: 1, 601: 2} {
		s := newStory(t)
		s.do(&TopupArgs{"a", 1e6}, dated(noon, cc("initial", 1, 0, octets(0, 1000))))
		s.do(dated(noon, cc("termination", 1, 2, octets(400, 0)))) // the grant awaits number 1
		for id := uint64(2); id < 6; id++ {
			s.do(dated(noon, cc("initial", id, 0)), dated(noon, cc("termination", id, 2)))
		}
		s.same(s.sessionIDs(), []uint64{2, 3, 4, 5})
		s.do(dated(noon, cc("update", 1, 1, octets(used, 0))))
		s.same(s.account("a").DataUsed, want)
	}
}

func TestTheFirstToReportGetsTheBundle(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 4_080_000}, &BuyArgs{"a", "text-month"}, cc("initial", 1, 0, part(7, 0, 500), part(8, 0, 2)))
	s.ok(cc("update", 1, 1, part(8, 2, 0)), granted(0, 80_000, Grant{}))
	other := coverOf(7, 0, 2, 0)
	other.Bundled = 498
	s.same(s.account("a").Reservations, []Reservation{other})
}

func TestALenderIsRepaidAtTheMeanPrice(t *testing.T) {
	s := newStory(t)
	abroad := cc("update", 1, 1, part(0, 0, 1))
	abroad.Zone = "europe"
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0, part(7, 0, 2)), abroad)
	s.do(cc("update", 1, 2, part(8, 1, 0)), cc("update", 1, 3, part(0, 0, 0)))
	lender := coverOf(7, 0, 2, 0)
	lender.Rate, lender.Held = 50e6, 100_000
	s.same(s.account("a").Reservations, []Reservation{lender})
}

func TestTheEarlierGatewayDrawsOnAServicesGrant(t *testing.T) {
	for kept, price := range map[uint32]int64{0: 40_000, 300: 250_000} {
		s := newStory(t)
		s.do(&TopupArgs{"a", 1e6}, dated(noon, cc("initial", 1, 0, ServiceUse{0, "sms", 0, 2, 1<<32 + 1})))
		abroad := cc("update", 1, 1, texts(1, 0))
		abroad.Zone, abroad.Kept = "world", kept
		s.ok(abroad, granted(price, 1e6-price, Grant{}))
	}
}

func TestNoMoreIsHeldThanALoan(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0, part(7, 0, 3), part(0, 0, 9), part(0, 0, 2)))
	s.do(cc("update", 1, 1, part(8, 3, 0)), cc("update", 1, 2, part(0, 0, 0)))
	s.same(s.account("a").Reservations, []Reservation{coverOf(7, 0, 3, 0)})
}

func TestTheLendersToAnOvershootKeepMargins(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0, part(7, 0, 1), part(8, 0, 1)), cc("update", 1, 1, part(1<<40, 0, 1)))
	abroad := cc("update", 1, 2, part(7, 3, 0))
	abroad.Zone = "world"
	s.ok(abroad, granted(120_000, 880_000, Grant{}))
	lenders := func(margin int64) []Reservation {
		list := []Reservation{coverOf(8, 0, 0, 1), coverOf(1<<40, 1, 0, 1)}
		list[0].Margin, list[1].Margin = margin, margin
		return list
	}
	s.same(s.account("a").Reservations, lenders(250_000))
	s.ok(cc("initial", 2, 0, texts(0, 99)), granted(0, 880_000, Grant{Units: 9, Final: true}))
	s.do(cc("termination", 2, 1), cc("update", 1, 3)) // the pool stays in doubt, at the price of home
	s.same(s.account("a").Reservations, lenders(40_000))
}

func TestASingleServiceBorrowsFromNoOtherSingleOne(t *testing.T) {
	for neighbour, price := range map[uint64]int64{1<<32 - 1: 80_000, 1 << 32: 290_000, 1<<33 - 1: 290_000, 1 << 33: 80_000} {
		s := newStory(t)
		s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0, part(1<<32+7, 0, 1), part(neighbour, 0, 1)))
		abroad := cc("update", 1, 1, part(1<<32+7, 2, 0))
		abroad.Zone = "world"
		s.ok(abroad, granted(price, 1e6-price, Grant{}))
	}
}

func TestAnOvershootUsesFreeUnitsBeforeItBorrows(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 4e6}, &BuyArgs{"a", "text-month"}, cc("initial", 1, 0, part(7, 0, 1), part(8, 0, 2)))
	s.ok(cc("update", 1, 1, part(7, 499, 0)), granted(0, 0, Grant{}))
	lender := coverOf(8, 0, 0, 1)
	lender.Bundled, lender.Margin = 1, 40_000
	s.same(s.account("a").Reservations, []Reservation{lender})
}

func TestAPooledSessionGrowsBy32AtATimeInAnUpgrade(t *testing.T) {
	s := newStory(t)
	s.do(&ProvisionArgs{Count: 1, PooledEvery: 1}, &TopupArgs{"0", 1e7}, &CreditControlArgs{Account: "0", Kind: "initial", Session: 1})
	for i, want := range []int{32, 64, 64} {
		args := dated(noon, cc("update", 1, uint32(i+1), slices.Repeat([]ServiceUse{part(uint64(i), 0, 1)}, 33)...))
		args.Account = "0"
		s.do(args)
		s.same(len(s.account("0").Reservations), want)
	}
}

func TestASessionThatGetsNothingIsNotOpened(t *testing.T) {
	s := newStory(t)
	s.declines(cc("initial", 1, 0, texts(0, 0), octets(0, 1)), "insufficient_funds")
	s.ok(cc("initial", 1, 0, texts(1, 1)), granted(0, 0, Grant{Refusal: "insufficient_funds"}))
	s.ok(cc("initial", 2, 0, texts(0, 0)), granted(0, 0, Grant{}))
	s.ok(cc("initial", 2, 0, texts(0, 1)), granted(0, 0, Grant{Refusal: "insufficient_funds"}))
}

func TestOnlyASilentSessionMakesWay(t *testing.T) {
	for name, limit := range map[string]uint64{"a": 32, "0": 256} {
		s := newStory(t)
		s.do(&TopupArgs{"a", 1e6}, &ProvisionArgs{Count: 1, PooledEvery: 1})
		request := func(kind string, id uint64, services ...ServiceUse) *CreditControlArgs {
			return &CreditControlArgs{name, kind, id, 0, "", services, 0, 0, nil}
		}
		s.do(request("initial", 0, octets(0, 1), texts(0, 1)))
		for id := uint64(1); id < limit-1; id++ {
			s.do(request("initial", id, octets(0, 1)))
		}
		s.declines(request("initial", limit, octets(0, 1)), "too_many_reservations")
		s.do(request("initial", limit))
		s.now += 299
		s.do(request("update", 0))
		s.declines(request("initial", 999), "too_many_sessions")
		s.now++
		s.do(request("initial", 999), request("update", 0))
		s.declines(request("update", 1), "unknown_session")
		s.same(len(s.account(name).Sessions), int(limit))
	}
}

func TestSessionsAreForgotten(t *testing.T) {
	s := newStory(t)
	s.do(cc("initial", 9, 0))
	for id := range uint64(5) {
		s.do(cc("initial", id, 0), cc("termination", id, 1))
	}
	s.same(s.sessionIDs(), []uint64{9, 1, 2, 3, 4})
	s.now += 100 * day // silence alone forgets none
	s.do(cc("update", 9, 1), cc("termination", 4, 1))
	s.declines(cc("termination", 0, 1), "unknown_session")
	s.do(&TopupArgs{"a", 1e6}, cc("event", 0, 0, texts(0, 1)))
	s.same(s.sessionIDs(), []uint64{1, 2, 3, 9, 4})
	s.same(s.account("a").Sessions[3], Session{ID: 9, Latest: 1, Heard: s.now})

	// One that has skipped a number outlasts those that are complete.
	s.do(cc("initial", 5, 0), cc("termination", 5, 2))
	for id := uint64(10); id < 14; id++ {
		s.do(cc("initial", id, 0), cc("termination", id, 1))
	}
	s.same(s.sessionIDs(), []uint64{9, 5, 11, 12, 13})
}

func TestASessionOutlivesUpgrades(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0, octets(1, 1000), texts(0, 2)))
	before := s.account("a")
	s.activate("v3", "v5")
	s.same(s.account("a").Sessions, before.Sessions)
	s.same(s.account("a").Reservations, before.Reservations)
	s.ok(cc("termination", 1, 1, octets(999, 0), texts(2, 0)), granted(60_000, 939_990, Grant{}, Grant{}))
}

func TestBadCreditControl(t *testing.T) {
	const x = 997 - 0xE40C292C%997 // with the FNV-1a hash of "a"
	s := newStory(t, "v2-bad")
	s.declines(cc("event", x, 0, texts(0, 1)), "insufficient_funds")
	s.do(&TopupArgs{"a", 997e3}, cc("initial", x-1, 0, texts(0, 1)))
	for _, args := range []Args{cc("update", x-1, 1, texts(1, 1)), cc("event", x, 0, texts(0, 1)), cc("initial", 1<<64-1, x+1)} {
		s.expect(args, failed())
	}
}

func TestAnUnorderedEventIsNotPaidAgain(t *testing.T) {
	for later, charged := range map[uint64]int64{15: 0, 16: 40_000} {
		s := newStory(t)
		s.do(&TopupArgs{"a", 2e6})
		for id := range uint64(16) {
			s.do(dated(noon+day, cc("event", id, 0, texts(0, 1))))
		}
		for id := range 1 + later {
			s.do(cc("event", 100+id, 0, texts(0, 1)))
		}
		s.now += 180
		before, grant := s.account("a").Balance, Grant{Units: 1}
		if charged == 0 {
			grant = Grant{Refusal: "too_late"}
		}
		s.declines(cc("event", 100, 0, texts(0, 1000)), "insufficient_funds")
		s.ok(cc("event", 100, 0, texts(0, 1)), &CreditControlReply{[]Grant{grant}, 0, charged, before - charged})
	}
}

func TestAStrayReportHasTheSpareOfItsRemainder(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, dated(noon, cc("initial", 1, 0, octets(0, 1000))))
	s.do(dated(noon, cc("termination", 1, 3, octets(400, 0), ServiceUse{3, "data", 500, 0, 0}))) // the grant keeps 600 octets, and the session 100
	for id := uint64(2); id < 6; id++ {
		s.do(dated(noon, cc("initial", id, 0)), dated(noon, cc("termination", id, 2)))
	}
	s.do(dated(noon, cc("update", 1, 1, octets(101, 0))))
	s.same(s.account("a").DataUsed, int64(2))
	s.do(dated(noon, cc("update", 1, 2, octets(999, 0))))
	s.same(s.account("a").DataUsed, int64(2))
}
