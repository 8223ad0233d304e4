package model

import (
	"slices"
	"testing"
)

// cc is a request for the account "a", at home.
func cc(kind string, session uint64, number uint32, services ...ServiceUse) *CreditControlArgs {
	args := &CreditControlArgs{Account: "a", Kind: kind, Session: session, Number: number, Services: services}
	if kind != "event" {
		args.Kept = 300
	}
	return args
}

func texts(used, want int64) ServiceUse { return ServiceUse{1, "sms", used, want, 0, nil} }
func one(id uint64, used, want int64) ServiceUse {
	return ServiceUse{1, "sms", used, want, 1<<32 + id, nil}
}
func list(used, want int64) ServiceUse   { return ServiceUse{1, "sms", used, want, 1 << 33, nil} }
func octets(used, want int64) ServiceUse { return ServiceUse{2, "data", used, want, 0, nil} }

// cover is a reservation that was made at noon, at v1's rate for texts.
func cover(session uint64, number uint32, bought int64) Reservation {
	return Reservation{ID: session, Service: sms, Bought: bought, Rate: 40e6, Held: bought * 40_000, Expires: noon + 300, Session: true, Group: 1, Number: number}
}

func abroad(args *CreditControlArgs) *CreditControlArgs {
	args.Zone = "world"
	return args
}

func dated(made int64, args *CreditControlArgs) *CreditControlArgs {
	args.Made, args.Kept = made, 300
	return args
}

func granted(charged, balance int64, grants ...Grant) *CreditControlReply {
	return &CreditControlReply{grants, 150, charged, balance}
}

func (s *story) leavesUnpaid(args *CreditControlArgs) {
	s.Helper()
	s.ok(args, &CreditControlReply{Grants: slices.Repeat([]Grant{{Refusal: "insufficient_funds"}}, len(args.Services)), Balance: s.account(args.Account).Balance})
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
	s.declines(&CreditControlArgs{"a", "", 1, 0, "moon", tooMany, 0, 0, nil, ""}, "unknown_kind")
	s.declines(&CreditControlArgs{"a", "update", 1, 0, "moon", tooMany, 0, 0, nil, ""}, "unknown_zone")
	s.declines(cc("update", 1, 0, tooMany...), "bad_services")
	s.declines(cc("event", 1, 0), "bad_services")
	s.declines(cc("initial", 1, 0, tooMany[1:]...), "unknown_service")
	s.declines(cc("initial", 1, 0, texts(1e9+1, 0), fax), "bad_units")
	s.declines(cc("initial", 1, 0, octets(0, 1e12+1)), "bad_units")
	s.declines(cc("event", 1, 0, texts(0, 0)), "bad_units")
	s.declines(cc("event", 1, 0, texts(-1, 1)), "bad_units")
	s.declines(cc("update", 1, 0, octets(1e12, 1e12)), "unknown_session")
	s.declines(cc("termination", 1, 0), "unknown_session")
}

func TestAnEventIsPaidWholeOrNotAtAll(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 100_000})
	s.leavesUnpaid(cc("event", 2, 0, texts(0, 2), texts(0, 1)))
	s.ok(cc("event", 1, 0, texts(9, 1), octets(9, 1001)), &CreditControlReply{[]Grant{{Units: 1}, {Units: 1001}}, 0, 40_020, 59_980})
	s.same(len(s.account("a").Sessions), 0)
	s.do(cc("initial", 1, 0, texts(0, 1)))
	s.leavesUnpaid(cc("event", 3, 0, texts(0, 1))) // the session holds it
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
	s.same(s.account("a").Sessions, []Session{{ID: 9, Latest: 3, Heard: noon, Closed: true, Opened: noon - day}})
}

func TestAGrantOfAllThatIsLeftIsFinal(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 20}) // two kilobytes
	s.ok(cc("initial", 1, 0, octets(0, 1000)), granted(0, 20, Grant{Units: 1000}))
	s.ok(cc("update", 1, 1, octets(0, 1001)), granted(0, 20, Grant{Units: 1001, Final: true}))
	s.ok(cc("update", 1, 2, octets(0, 9000), texts(0, 1)), granted(0, 20, Grant{Units: 2000, Final: true}, Grant{Refusal: "insufficient_funds"}))
}

func TestOctetsCostTheSameHoweverTheyAreSplit(t *testing.T) {
	s := newStory(t, "v3")
	s.do(&TopupArgs{"a", 1000}, cc("initial", 1, 0, octets(1, 0)), cc("update", 1, 1, octets(999, 0), octets(1, 0)))
	s.do(cc("update", 1, 2, octets(400, 0)), cc("termination", 1, 3, octets(1600, 0)))
	a := s.account("a")
	s.same([]int64{a.DataUsed, a.Spent, a.SpentFraction}, []int64{4, 31, 252})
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
	for number, reason := range map[uint32]string{7: "repeated", 5: "number_reused", 4: "too_late"} {
		s.declines(report(number), reason)
	}
	s.do(report(72)) // 8 is now the oldest number remembered
	s.same(missing(), uint64(1<<63|(1<<62-1)))
	s.declines(report(6), "too_late")
	s.do(report(8), cc("termination", 1, 1<<32-1))
	s.same(missing(), uint64(1<<64-1))
	s.ok(report(1<<32-65), granted(40_000, 800_000, Grant{Refusal: "session_closed"})) // charged, though the session is closed
	s.declines(report(1<<32-66), "too_late")

	s.do(cc("initial", 2, 0), cc("termination", 2, 1, texts(1, 0)))
	s.ok(cc("termination", 2, 1, texts(1, 0)), granted(0, 760_000, Grant{}))
	s.declines(cc("initial", 2, 2), "session_closed")
}

func TestAGrantKeepsItsTerms(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 80_000}, cc("initial", 1, 0, texts(0, 2)))
	for id := range uint64(4) { // these neither draw on it nor count it
		s.do(&TopupArgs{"a", 10}, &UsageArgs{"a", id, "data", 0, 1, ""})
	}
	s.do(&TopupArgs{"a", 10})
	s.expect(&UsageArgs{"a", 4, "data", 0, 1, ""}, declined("too_many_reservations", &UsageReply{Balance: 80_050}))
	s.ok(abroad(cc("termination", 1, 1, texts(2, 0))), granted(80_000, 50, Grant{}))
	s.same(s.account("a").Overrun, int64(0))
}

func TestEachPartOfAGroupHasItsOwnCover(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 120_000}, cc("initial", 1, 0, one(7, 0, 2), one(8, 0, 1)))
	s.ok(cc("update", 1, 1, one(8, 1, 5)), granted(40_000, 80_000, Grant{Refusal: "insufficient_funds"}))
}

func TestADatedRequestIsChargedOnce(t *testing.T) {
	s := newStory(t)
	event, stray := dated(noon, cc("event", 1, 0, texts(0, 1))), dated(noon+1, cc("update", 2, 3, texts(1, 1)))
	s.do(&TopupArgs{"a", 1e6}, event)
	s.now += day
	s.declines(event, "too_late")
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
	s.do(event(noon - 15))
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
	s.do(&TopupArgs{"a", 2e7})
	for id := range uint64(16 + 257) {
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
	s.now += day
	s.do(dated(s.now, cc("event", 2, 0, texts(0, 1))))
	s.declines(dated(noon+120, cc("event", 0, 0, texts(0, 1))), "too_late")
	s.do(dated(noon+121, cc("event", 1, 0, texts(0, 1))))
}

func TestAnUndatedEventIsKnownAfterAFastClock(t *testing.T) {
	for _, fast := range []int64{1, 120, 121} {
		s := newStory(t)
		s.do(&TopupArgs{"a", 1e6})
		for id := range uint64(16) {
			s.do(dated(noon+fast, cc("event", id, 0, texts(0, 1))))
		}
		s.do(cc("event", 99, 0, texts(0, 1)))
		s.now += 300
		s.declines(dated(noon+120, cc("event", 99, 0, texts(0, 1))), "too_late")
	}
}

func TestAnUndatedEntryMatchesAtAnyAge(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, cc("event", 1, 0, texts(0, 1)), cc("event", 2, 0, texts(0, 1)))
	s.now += 179
	s.declines(dated(s.now, cc("event", 1, 0, texts(0, 1))), "too_late")
	s.now++
	s.declines(dated(s.now, cc("event", 2, 0, texts(0, 1))), "too_late")
}

func TestAReportMayHaveRunWithoutItsDate(t *testing.T) {
	s := newStory(t)
	report := func(session uint64, made int64) *CreditControlArgs {
		return dated(made, cc("update", session, 1, texts(1, 0)))
	}
	s.do(&TopupArgs{"a", 1e6}, &CreditControlArgs{Account: "a", Kind: "initial", Session: 1, Number: 66})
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

func TestAnEndedGrantIsLeftToTheOvertakenReport(t *testing.T) {
	s := newStory(t)
	report := func(number uint32) *CreditControlArgs { return abroad(cc("update", 1, number, texts(1, 0))) }
	s.do(&TopupArgs{"a", 1e6}, cc("initial", 1, 0, texts(0, 2)), cc("update", 1, 2, texts(1, 0)))
	ended := cover(1, 0, 1)
	ended.Ended, ended.EndedBy = true, 2
	s.same(s.account("a").Reservations, []Reservation{ended})
	s.ok(report(3), granted(250_000, 710_000, Grant{}))
	s.ok(report(1), granted(40_000, 670_000, Grant{}))
}

func TestASessionThatGetsNothingIsNotOpened(t *testing.T) {
	s := newStory(t)
	s.declines(cc("initial", 1, 0, texts(0, 0), octets(0, 1)), "insufficient_funds")
	s.ok(cc("initial", 1, 0, texts(1, 1)), granted(0, 0, Grant{Refusal: "insufficient_funds"}))
	s.ok(cc("initial", 2, 0, texts(0, 0)), granted(0, 0, Grant{}))
	s.ok(cc("initial", 2, 1, texts(0, 1)), granted(0, 0, Grant{Refusal: "insufficient_funds"}))
}

func TestOnlyASilentSessionMakesWay(t *testing.T) {
	for name, limit := range map[string]uint64{"a": 32, "0": 256} {
		s := newStory(t)
		s.do(&TopupArgs{"a", 1e6}, &ProvisionArgs{Count: 1, PooledEvery: 1})
		request := func(kind string, id uint64, services ...ServiceUse) *CreditControlArgs {
			return &CreditControlArgs{name, kind, id, map[string]uint32{"update": 1}[kind], "", services, 0, 300, nil, ""}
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
		s.now += day
		s.do(request("initial", 1000))
		s.declines(request("update", 1), "unknown_session")
		s.same(len(s.account(name).Sessions), int(limit)+1)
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
	s.same(s.account("a").Sessions[3], Session{ID: 9, Latest: 1, Heard: s.now, Opened: noon - day})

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
	s.ok(cc("termination", 1, 1, octets(999, 0), texts(2, 0)), granted(80_000, 919_990, Grant{}, Grant{}))
}

func TestBadCreditControl(t *testing.T) {
	const x = 997 - 0xE40C292C%997 // with the FNV-1a hash of "a"
	s := newStory(t, "v2-bad")
	s.declines(cc("initial", x, 0, texts(0, 1)), "insufficient_funds")
	s.do(&TopupArgs{"a", 997e3}, cc("initial", x-1, 0, texts(0, 1)))
	for _, args := range []Args{cc("update", x-1, 1, texts(1, 1)), cc("event", x, 0, texts(0, 1)), cc("initial", 1<<64-1, x+1)} {
		s.expect(args, failed())
	}
}

func TestAnUnorderedEventIsNotPaidAgain(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 2e7})
	for id := range uint64(16) {
		s.do(dated(noon+day, cc("event", id, 0, texts(0, 1))))
	}
	for id := range uint64(256) {
		s.do(cc("event", 100+id, 0, texts(0, 1)))
	}
	s.declines(cc("event", 100, 0, texts(0, 1)), "too_late")
	s.do(cc("event", 999, 0, texts(0, 1)), cc("event", 100, 0, texts(0, 1)))
}
