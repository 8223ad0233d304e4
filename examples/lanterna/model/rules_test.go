package model

import (
	"encoding/json"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"
)

const noon = 20000*day + 12*hour

// A story drives one ledger. Its expected figures were worked out by hand from RULES.md.
type story struct {
	*testing.T
	ledger *Ledger
	now    int64
}

// newStory starts at noon with the empty accounts "a" and "b", and then activates the labels.
func newStory(t *testing.T, labels ...string) *story {
	s := &story{t, New(), noon}
	s.ok(&OpenArgs{"a"}, &OpenReply{})
	s.ok(&OpenArgs{"b"}, &OpenReply{})
	s.activate(labels...)
	return s
}

func (s *story) activate(labels ...string) {
	s.Helper()
	for _, label := range labels {
		v, err := ParseVersion(label)
		if err == nil {
			err = s.ledger.Activate(v, time.Unix(s.now, 0))
		}
		if err != nil {
			s.Fatal(err)
		}
	}
}

func (s *story) apply(args Args) Answer { return s.ledger.Apply(time.Unix(s.now, 999_999_999), args) }

// expect also checks that a command which is not ok changes nothing.
func (s *story) expect(args Args, want Answer) {
	s.Helper()
	before := s.ledger.Clone()
	if got := s.apply(args); !got.Equal(want) {
		s.Fatalf("%s %+v\n got %v\nwant %v", args.Method(), args, got, want)
	}
	if want.Outcome != OK && !s.ledger.Equal(before) {
		s.Fatalf("%s %+v changed the ledger", args.Method(), args)
	}
}

func (s *story) ok(args Args, reply any) {
	s.Helper()
	s.expect(args, ok(reply))
}

func (s *story) do(commands ...Args) {
	s.Helper()
	for _, args := range commands {
		if got := s.apply(args); got.Outcome != OK {
			s.Fatalf("%s %+v: %v", args.Method(), args, got)
		}
	}
}

func (s *story) account(name string) *AccountReply {
	return s.apply(&AccountArgs{name}).Reply.(*AccountReply)
}

func (s *story) same(got, want any) {
	s.Helper()
	if !sameReply(got, want) {
		s.Fatalf("got %+v, want %+v", got, want)
	}
}

func TestDeclinesComeInOrder(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 7})
	s.expect(&QuoteArgs{"a", "sms", 1, ""}, Answer{Outcome: Refused, Reason: "unknown_method"})
	s.expect(&BuyArgs{"a", "data-day"}, declined("unknown_offer", &BuyReply{Balance: 7}))
	s.activate("v2")
	for _, c := range []struct {
		args   Args
		reason string
		reply  any
	}{
		{&OpenArgs{""}, "bad_account", &OpenReply{}},
		{&OpenArgs{"a"}, "account_exists", &OpenReply{7}},
		{&BalanceArgs{strings.Repeat("x", 33)}, "bad_account", &BalanceReply{}},
		{&AccountArgs{"c"}, "unknown_account", &AccountReply{}},
		{&TopupArgs{"c", 0}, "unknown_account", &TopupReply{}},
		{&TopupArgs{"a", maxAmount + 1}, "bad_amount", &TopupReply{0, 7}},
		{&ChargeArgs{"a", "fax", 0, "moon"}, "unknown_service", &ChargeReply{0, 7}},
		{&ChargeArgs{"a", "sms", 0, "moon"}, "unknown_zone", &ChargeReply{0, 7}},
		{&ChargeArgs{"a", "sms", 0, ""}, "bad_units", &ChargeReply{0, 7}},
		{&ChargeArgs{"a", "sms", maxUnits, "world"}, "insufficient_funds", &ChargeReply{0, 7}},
		{&QuoteArgs{"a", "sms", maxUnits + 1, ""}, "bad_units", &QuoteReply{0, 7}},
		{&UsageArgs{"a", 1, "sms", -1, 0, ""}, "bad_units", &UsageReply{0, 0, 7}},
		{&UsageArgs{"a", 1, "sms", 0, 1, ""}, "insufficient_funds", &UsageReply{0, 0, 7}},
		{&BuyArgs{"a", "data-day"}, "insufficient_funds", &BuyReply{0, 0, 7}},
		{&TransferArgs{"a", "a", 0}, "bad_amount", &TransferReply{0, 7}},
		{&TransferArgs{"a", "a", 8}, "same_account", &TransferReply{0, 7}},
		{&TransferArgs{"a", "", 8}, "bad_account", &TransferReply{0, 7}},
		{&TransferArgs{"a", "c", 8}, "unknown_account", &TransferReply{0, 7}},
		{&TransferArgs{"a", "b", 8}, "insufficient_funds", &TransferReply{0, 7}},
		{&RefundArgs{"a", 1}, "refund_exceeds_spent", &RefundReply{0, 7}},
		{&ProvisionArgs{Count: 33}, "bad_range", &ProvisionReply{}},
		{&ProvisionArgs{First: 1e15 + 1, Count: 1}, "bad_range", &ProvisionReply{}},
	} {
		s.expect(c.args, declined(c.reason, c.reply))
	}
}

func TestPeakRunsFromEightToTwenty(t *testing.T) {
	s := newStory(t, "v2")
	for offset, cost := range map[int64]int64{-4*hour - 1: 667, -4 * hour: 1334, 8*hour - 1: 1334, 8 * hour: 667} {
		s.now = noon + offset
		s.ok(&QuoteArgs{"a", "voice", 1, "home"}, &QuoteReply{Cost: cost})
	}
}

func TestLayoutOneRoundsUpAndLayoutTwoCarries(t *testing.T) {
	s := newStory(t, "v2")
	s.do(&TopupArgs{"a", 10_000})
	second := &ChargeArgs{"a", "voice", 1, ""}
	s.ok(second, &ChargeReply{1334, 8666})
	s.activate("v3")
	s.ok(second, &ChargeReply{1334, 7332})
	s.ok(second, &ChargeReply{1333, 5999})
	s.same(s.account("a"), &AccountReply{Layout: 2, Balance: 5999, BalanceFraction: 334, Credited: 10_000,
		Spent: 4000, SpentFraction: 666, VoiceUsed: 3, OpenedAt: noon, ToppedUpAt: noon})
	s.expect(&RefundArgs{"a", 4001}, declined("refund_exceeds_spent", &RefundReply{0, 5999}))
	s.ok(&RefundArgs{"a", 4000}, &RefundReply{4000, 9999})
}

func TestBonus(t *testing.T) {
	s := newStory(t)
	s.ok(&TopupArgs{"a", 10e6}, &TopupReply{10e6, 10e6})
	s.activate("v2")
	s.ok(&TopupArgs{"a", 10e6}, &TopupReply{10.5e6, 20.5e6})
	s.ok(&TopupArgs{"a", 9_999_999}, &TopupReply{9_999_999, 30_499_999})
	s.activate("v3", "v5")
	s.ok(&TopupArgs{"b", 500e6}, &TopupReply{525e6, 525e6}) // earns the 5,000 points
	s.ok(&TopupArgs{"b", 10e6}, &TopupReply{11e6, 536e6})
}

func TestReservationsHoldUnitsAndMoney(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 4_100_000}, &BuyArgs{"a", "text-month"})
	s.ok(&UsageArgs{"a", 1, "sms", 0, 600, ""}, &UsageReply{502, 0, 100_000})
	s.same(s.account("a").Reservations, []Reservation{{ID: 1, Service: sms, Bundled: 500, Bought: 2, Rate: 40e6, Held: 80_000, Expires: noon + 300}})
	s.now += 299
	s.expect(&ChargeArgs{"a", "sms", 1, ""}, declined("insufficient_funds", &ChargeReply{0, 100_000}))
	s.ok(&UsageArgs{"a", 2, "sms", 3, 1, ""}, &UsageReply{0, 100_000, 0}) // paid even from held money
	s.same(s.account("a").Overrun, int64(20_000))
	s.now++
	s.expect(&ChargeArgs{"a", "sms", 1, "world"}, declined("insufficient_funds", &ChargeReply{}))
	s.ok(&ChargeArgs{"a", "sms", 500, "europe"}, &ChargeReply{})
	s.same(s.account("a").Bundles, []Bundle{{50, 0, noon + 30*day}})
}

func TestNoReservationMakesWay(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, &ProvisionArgs{First: 0, Count: 1, PooledEvery: 1})
	for name, limit := range map[string]int{"a": 4, "0": 64} {
		for id := range uint64(limit) {
			s.do(&UsageArgs{name, id, "data", 0, 1, ""})
		}
		s.expect(&UsageArgs{name, 99, "data", 0, 1, ""}, declined("too_many_reservations", &UsageReply{Balance: s.account(name).Balance}))
		s.do(&UsageArgs{name, 99, "data", 1, 1, ""}) // its usage is kept, and it gets nothing
		s.do(&UsageArgs{name, 1, "sms", 0, 1, ""})
		r := s.account(name).Reservations
		s.same([]uint64{uint64(len(r)), r[0].ID, r[len(r)-1].ID}, []uint64{uint64(limit), 0, 1})
	}
}

func TestLimits(t *testing.T) {
	s := newStory(t)
	for range 1000 {
		s.do(&TopupArgs{"a", maxAmount})
	}
	s.do(&TopupArgs{"b", 1})
	s.expect(&TopupArgs{"a", 1}, declined("limit_reached", &TopupReply{0, 1e15}))
	s.expect(&TransferArgs{"b", "a", 1}, declined("limit_reached", &TransferReply{0, 1}))
	for range 6400 {
		s.do(&UsageArgs{"a", 0, "data", maxUnits, maxUnits, "world"}, &UsageArgs{"a", 0, "sms", 873_000, maxUnits, "world"})
	}
	s.same(s.account("a").Overrun, int64(1e15))
	s.expect(&RefundArgs{"a", 1}, declined("limit_reached", &RefundReply{}))
}

func TestConversionsUseTheTimeOfActivation(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 20e6}, &BuyArgs{"a", "data-month"}, &BuyArgs{"a", "data-week"})
	s.do(&TopupArgs{"b", 20e6}, &BuyArgs{"b", "talk-month"}, &BuyArgs{"b", "text-month"})
	s.now += 7 * day
	s.activate("v4")
	s.same(s.account("a").Rollover, []Bundle{{20, 1e6, noon + 37*day}})
	s.do(&ChargeArgs{"a", "data", 1e6 + 1, ""}) // rollover goes first
	s.now += day
	s.activate("v5")
	s.now += 100 * day
	s.same(s.account("a").Rollover, []Bundle{{20, 0, 20038 * day}})
	s.same(s.account("a").Bundles, []Bundle{{30, 4e6 - 1, 20031 * day}})
	s.same(s.account("b").Rollover, []Bundle{{40, 1200, 20038 * day}}) // the welcome gift
	s.same(s.account("b").Points, int64(100+8))

	s.ok(&TransferArgs{"a", "b", 1}, &TransferReply{1, 6_999_999})
	s.same([]int{len(s.account("a").Bundles), len(s.account("b").Bundles)}, []int{0, 2})
	s.ok(&BuyArgs{"a", "data-day"}, &BuyReply{900_000, 20110 * day, 6_099_999})
	s.do(&BuyArgs{"a", "data-day"})
	s.same(s.account("a").Bundles, []Bundle{{10, 1e6, 20110 * day}})
}

func TestAnExpiredBundleReplacesItsRollover(t *testing.T) {
	s := newStory(t, "v3")
	s.do(&TopupArgs{"a", 9e6})
	for range 3 {
		s.do(&BuyArgs{"a", "data-day"})
		s.now += day
	}
	s.same(s.account("a").Rollover, []Bundle{{10, 500_000, noon + 32*day}})
}

// The expected accounts come from a second transcription of "The seed", in another language.
func TestProvision(t *testing.T) {
	text, err := os.ReadFile("testdata/seeded.json")
	if err != nil {
		t.Fatal(err)
	}
	var want []*AccountReply
	if err := json.Unmarshal(text, &want); err != nil {
		t.Fatal(err)
	}
	s := newStory(t)
	args := &ProvisionArgs{First: 30, Count: 7, Seed: 7, LowPPM: 400_000, PooledEvery: 4}
	var credited int64
	for _, a := range want {
		credited += a.Credited
	}
	s.do(&OpenArgs{"36"}, &OpenArgs{"030"})
	s.ok(args, &ProvisionReply{6, credited})
	s.ok(args, &ProvisionReply{})
	for i, a := range want {
		s.same(s.account(strconv.Itoa(30+i)), a)
	}
	s.activate("v3", "v5")
	got := s.account("30")
	s.same(len(got.Postcode), 5)
	s.same(got.Address+", "+got.Postcode, want[0].Address)

	late := newStory(t, "v3", "v5")
	late.do(args)
	late.same(late.account("30"), got)
}

func TestBad(t *testing.T) {
	const x = 997 - 0xE40C292C%997 // with the FNV-1a hash of "a"
	s := newStory(t, "v1-bad")
	s.expect(&RefundArgs{"a", x}, declined("refund_exceeds_spent", &RefundReply{}))
	s.do(&TopupArgs{"a", 997e6}, &ChargeArgs{"a", "sms", 1, ""}, &TopupArgs{"a", x + 1})
	for _, args := range []Args{
		&TopupArgs{"a", x}, &RefundArgs{"a", x}, &TransferArgs{"a", "b", x},
		&ChargeArgs{"a", "data", x, ""}, &UsageArgs{"a", 1<<64 - 1, "data", x + 1, 5, ""},
	} {
		s.expect(args, Answer{Outcome: Failed, Reason: "any"})
		s.activate("v1")
		s.do(args)
		s.activate("v1-bad")
	}
}
