package tariff_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
)

func TestASessionOfTwoServicesRunsOutOfMoney(t *testing.T) {
	book := withAda(t, "v1", 100_000)
	ask(book, "initial", 7, 0, octets(0, 1_000_000), seconds(0, 30)).OK(credit(0, 100_000, tariff.Grant{Units: 1_000_000}, tariff.Grant{Units: 30}))
	// The data keeps its 9,750, which leaves 45,250 for voice at 1,500 a second.
	ask(book, "update", 7, 1, seconds(30, 60)).OK(credit(45_000, 55_000, tariff.Grant{Units: 30, Final: true}))
	ask(book, "initial", 8, 0, seconds(0, 60)).Declined("insufficient_funds").Reply.Is(`{"balance": 55000}`)
	ask(book, "update", 7, 2, seconds(30, 60)).OK(credit(45_000, 10_000, tariff.Grant{Refusal: "insufficient_funds"}))
	ask(book, "termination", 7, 3).OK(credit(0, 10_000))
	same(t, "reservations", ada(book).Reservations)
	ask(book, "update", 7, 4, seconds(1, 0)).Declined("session_closed")
	ask(book, "update", 8, 1, seconds(1, 0)).Declined("unknown_session")
}

func TestNoOctetIsLostToRounding(t *testing.T) {
	book := withAda(t, "v2", 1_000_000)
	ask(book, "initial", 7, 0, octets(0, 1500)).OK(credit(0, 1_000_000, tariff.Grant{Units: 1500}))
	total := int64(0)
	for i, used := range []int64{1, 998, 1, 1, 2999, 1499, 400, 102} {
		if i == 4 {
			book.Upgrade("../v3")
		}
		ask(book, "update", 7, uint32(i+1), octets(used, 1500)).OK(nil)
		total += used
		if got := ada(book).DataUsed; got != (total+999)/1000 {
			t.Fatalf("%d octets were counted as %d kilobytes", total, got)
		}
	}
}

func TestEachNumberIsChargedOnceInAnyOrder(t *testing.T) {
	book := withAda(t, "v1", 1_000_000)
	ask(book, "initial", 7, 0, seconds(0, 10)).OK(nil)
	ask(book, "update", 7, 3, seconds(1, 10)).OK(nil)
	ask(book, "update", 7, 1, seconds(2, 10)).OK(nil)
	book.Advance(time.Hour)
	ask(book, "update", 7, 1, seconds(2, 10)).Declined("repeated")
	ask(book, "update", 7, 3, seconds(1, 10)).OK(credit(0, 995_500, tariff.Grant{Units: 10}))
	ask(book, "termination", 7, 4, seconds(4, 0)).OK(nil)
	ask(book, "update", 7, 2, seconds(8, 10)).OK(credit(12_000, 977_500, tariff.Grant{Refusal: "session_closed"}))
	ask(book, "termination", 7, 4, seconds(4, 0)).OK(credit(0, 977_500, tariff.Grant{}))
	book.Advance(day)
	ask(book, "termination", 7, 4, seconds(4, 0)).OK(credit(0, 977_500, tariff.Grant{}))
	if got := ada(book).VoiceUsed; got != 15 {
		t.Errorf("15 seconds were counted as %d", got)
	}
}

func TestAnOvertakenRequestLeavesALaterGrantCovered(t *testing.T) {
	book := withAda(t, "v1", 15_000)
	ask(book, "initial", 7, 0).OK(nil)
	ask(book, "update", 7, 2, seconds(0, 10)).OK(credit(0, 15_000, tariff.Grant{Units: 10, Final: true}))
	ask(book, "update", 7, 1, seconds(0, 0)).OK(nil)
	ask(book, "initial", 8, 0, seconds(0, 10)).Declined("insufficient_funds")
}

func TestAnAbandonedSessionGivesBackItsMoneyAndItsPlace(t *testing.T) {
	book := withAda(t, "v1", 32*1500)
	for session := range uint64(32) {
		ask(book, "initial", session, 0, seconds(0, 1)).OK(nil)
	}
	ask(book, "initial", 32, 0, seconds(0, 1)).Declined("too_many_sessions")
	book.Advance(5 * time.Minute)
	ask(book, "initial", 32, 0, seconds(0, 60)).OK(credit(0, 48_000, tariff.Grant{Units: 32, Final: true}))
	ask(book, "termination", 0, 1, seconds(1, 0)).OK(credit(1500, 46_500, tariff.Grant{}))
	book.Advance(day)
	ask(book, "initial", 33, 0).OK(nil)
	ask(book, "termination", 1, 1, seconds(1, 0)).Declined("unknown_session")
	ask(book, "termination", 2, 1, seconds(1, 0)).OK(credit(1500, 45_000, tariff.Grant{}))
}

func TestAnEventIsPaidWhollyOrNotAtAll(t *testing.T) {
	book := withAda(t, "v1", 41_000)
	text := tariff.ServiceUse{Service: "sms", Want: 1}
	before := statement(book, "ada")
	ask(book, "event", 6, 0, seconds(0, 100)).OK(`{"grants": [{"refusal": "insufficient_funds"}], "balance": 41000}`)
	ask(book, "event", 7, 0, text, seconds(0, 1)).OK(`{"grants": [{"refusal": "insufficient_funds"}, {"refusal": "insufficient_funds"}], "balance": 41000}`)
	if after := statement(book, "ada"); !reflect.DeepEqual(after, before) {
		t.Errorf("%+v became %+v", before, after)
	}
	ask(book, "event", 8, 0, text, octets(0, 1)).OK(`{"grants": [{"units": 1}, {"units": 1}], "charged": 40010, "balance": 990}`)
}

func TestAnEntryThatCannotBeRatedDiscardsNoOthersUsage(t *testing.T) {
	for refusal, entry := range map[string]tariff.ServiceUse{
		"unknown_service": {Group: 2, Service: "fax", Used: 1},
		"bad_units":       {Group: 2, Service: "voice", Used: 1e9 + 1, Want: 1},
	} {
		book := withAda(t, "v1", 100*1500)
		ask(book, "initial", 7, 0, entry).Declined(refusal)
		ask(book, "event", 8, 0, oneText, entry).Declined(refusal)
		ask(book, "initial", 7, 0, seconds(0, 10)).OK(nil)
		ask(book, "update", 7, 1, entry, seconds(10, 10)).OK(credit(10*1500, 90*1500, tariff.Grant{Refusal: refusal}, tariff.Grant{Units: 10}))
	}
}

// Every argument may be left out, as a caller without a gateway will.
func TestASessionNeedsNoDateNoKeptAndNoRatingGroups(t *testing.T) {
	book := withAda(t, "v1", 100_000)
	book.Call("credit_control", `{"account": "ada", "kind": "initial", "services": [{"service": "voice", "want": 10}, {"service": "sms", "want": 1}]}`).
		OK(credit(0, 100_000, tariff.Grant{Units: 10}, tariff.Grant{Units: 1}))
	// The message keeps its 40,000, which leaves 45,000 for voice.
	book.Call("credit_control", `{"account": "ada", "kind": "update", "number": 1, "services": [{"service": "voice", "used": 10, "want": 60}]}`).
		OK(credit(15_000, 85_000, tariff.Grant{Units: 30, Final: true}))
	book.Call("credit_control", `{"account": "ada", "kind": "termination", "number": 2, "zone": "world", "services": [{"service": "sms", "used": 1}]}`).
		OK(credit(40_000, 45_000, tariff.Grant{}))
	same(t, "reservations", ada(book).Reservations)
}

// The account holds all the reservations that it may, of sessions and of `usage`.
func TestAFullAccountRenewsItsGrantsAndRefusesMore(t *testing.T) {
	book := withAda(t, "v1", 1_000_000)
	var groups []tariff.ServiceUse
	for group := range uint32(32) {
		groups = append(groups, tariff.ServiceUse{Group: group, Service: "voice", Want: 1})
	}
	talk(book, 1, 0, 1).OK(nil)
	granted := slices.Repeat([]tariff.Grant{{Units: 1}}, 32)
	ask(book, "initial", 7, 0, groups...).OK(credit(0, 1_000_000, granted...))
	ask(book, "initial", 8, 0, seconds(0, 1)).Declined("too_many_reservations")
	ask(book, "update", 7, 1, append(groups, seconds(0, 1))...).OK(credit(0, 1_000_000, append(granted, tariff.Grant{Refusal: "too_many_reservations"})...))
}
