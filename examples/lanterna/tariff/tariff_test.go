package tariff_test

import (
	"slices"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// These stories are worked by hand from RULES.md. Package replay holds the rules to the model at length.

const day = 24 * time.Hour

var start = sdktest.Epoch.Unix() // noon, so at peak

// withAda starts a version, with an account for Ada that has been topped up.
func withAda(t *testing.T, version string, amount int64) *sdktest.Book {
	book := sdktest.Start(t, "../"+version)
	book.Call("open", `{"account": "ada"}`).OK(`{"balance": 0}`)
	book.Call("topup", tariff.Payment{Account: "ada", Amount: amount}).OK(nil)
	return book
}

func ada(book *sdktest.Book) (s tariff.Statement) {
	book.Call("account", `{"account": "ada"}`).OK(nil).Reply.Decode(&s)
	return s
}

func charge(book *sdktest.Book, service string, units int64, zone string) sdktest.Answer {
	return book.Call("charge", tariff.Event{Account: "ada", Service: service, Units: units, Zone: zone})
}

func talk(book *sdktest.Book, id uint64, used, want int64) sdktest.Answer {
	return book.Call("usage", tariff.Report{Account: "ada", ID: id, Service: "voice", Used: used, Want: want})
}

// many returns how often a search repeats itself: fewer times in a short run.
func many[N int | uint64](usual, short N) N {
	if testing.Short() {
		return min(usual, short)
	}
	return usual
}

func same[T comparable](t *testing.T, what string, got []T, want ...T) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("%s: got %+v, want %+v", what, got, want)
	}
}

func TestPricesFollowTheHourAndTheZone(t *testing.T) {
	book := withAda(t, "v1", 1_000_000)
	charge(book, "voice", 60, "").OK(`{"charged": 90000, "balance": 910000}`)
	charge(book, "voice", 60, "world").OK(`{"charged": 720000, "balance": 190000}`)
	book.Advance(8*time.Hour - time.Second)
	charge(book, "data", 1, "home").OK(`{"charged": 10, "balance": 189990}`)
	book.Advance(time.Second)
	charge(book, "data", 1, "home").OK(`{"charged": 5, "balance": 189985}`)
}

func TestADeclineTellsTheBalanceAndChangesNothing(t *testing.T) {
	book := withAda(t, "v1", 39_999)
	before := book.Record("ada").String()
	charge(book, "sms", 1, "").Declined("insufficient_funds").Reply.Is(`{"balance": 39999}`)
	charge(book, "fax", 1, "").Declined("unknown_service").Reply.Is(`{"balance": 39999}`)
	book.Call("open", `{"account": "ada"}`).Declined("account_exists").Reply.Is(`{"balance": 39999}`)
	book.Call("transfer", `{"account": "ada", "to": "bob", "amount": 1}`).Declined("unknown_account").Reply.Is(`{"balance": 39999}`)
	book.Call("refund", `{"account": "ada", "amount": 1}`).Declined("refund_exceeds_spent")
	book.Record("ada").Is(before)
}

func TestAReservationHoldsMoneyUntilItEndsOrExpires(t *testing.T) {
	book := withAda(t, "v1", 100_000)
	talk(book, 1, 0, 60).OK(`{"granted": 60, "balance": 100000}`)
	talk(book, 2, 0, 60).OK(`{"granted": 6, "balance": 100000}`)
	talk(book, 3, 0, 60).Declined("insufficient_funds")
	talk(book, 2, 2, 0).OK(`{"charged": 3000, "balance": 97000}`)
	charge(book, "sms", 1, "").Declined("insufficient_funds")
	book.Advance(5 * time.Minute)
	charge(book, "sms", 1, "").OK(`{"charged": 40000, "balance": 57000}`)
}

func TestUsageBeyondTheBalanceIsAnOverrun(t *testing.T) {
	book := withAda(t, "v1", 100_000)
	talk(book, 1, 100, 60).OK(`{"granted": 0, "charged": 100000, "balance": 0}`)
	if got := ada(book).Overrun; got != 50_000 {
		t.Errorf("the overrun is %d", got)
	}
}

func TestAFifthSessionWaitsForAPlace(t *testing.T) {
	book := withAda(t, "v1", 1_000_000)
	for _, id := range []uint64{1, 2, 3, 4, 1} {
		talk(book, id, 0, 10).OK(nil)
		book.Advance(time.Second)
	}
	talk(book, 5, 0, 10).Declined("too_many_reservations")
	talk(book, 5, 2, 10).OK(`{"granted": 0, "charged": 3000, "balance": 997000}`)
	book.Advance(296 * time.Second) // for the longest silent to expire
	talk(book, 5, 0, 10).OK(`{"granted": 10, "balance": 997000}`)
	var open []uint64
	for _, r := range ada(book).Reservations {
		open = append(open, r.ID)
	}
	same(t, "sessions", open, 3, 4, 1, 5)
}

func TestBundlesAreSpentInOrderAndNotWorldwide(t *testing.T) {
	book := withAda(t, "v1", 20_000_000)
	book.Call("buy", `{"account": "ada", "offer": "data-day"}`).Declined("unknown_offer")
	book.Call("buy", `{"account": "ada", "offer": "data-month"}`).OK(nil)
	book.Call("buy", `{"account": "ada", "offer": "data-week"}`).OK(tariff.Bought{Charged: 3_000_000, Expires: start + 7*86400, Balance: 7_000_000})
	charge(book, "data", 1_500_000, "europe").OK(`{"charged": 0, "balance": 7000000}`)
	charge(book, "data", 1000, "world").OK(`{"charged": 95000, "balance": 6905000}`)
	same(t, "bundles", ada(book).Bundles,
		tariff.Bundle{Offer: 20, Units: 0, Expires: start + 7*86400},
		tariff.Bundle{Offer: 30, Units: 3_500_000, Expires: start + 30*86400})
}

func TestV2AddsABonusAndQuotes(t *testing.T) {
	book := withAda(t, "v1", 10_000_000)
	book.Upgrade("../v2")
	book.Call("quote", `{"account": "ada", "service": "sms", "units": 2}`).OK(`{"cost": 70000, "balance": 10000000}`)
	book.Call("topup", `{"account": "ada", "amount": 10000000}`).OK(`{"credited": 10500000, "balance": 20500000}`)
}

func TestV3CarriesFractionsAndKeepsReservations(t *testing.T) {
	book := withAda(t, "v2", 100_000)
	charge(book, "voice", 1, "").OK(`{"charged": 1334, "balance": 98666}`)
	talk(book, 1, 0, 60).OK(nil)
	book.Upgrade("../v3")
	same(t, "reservations", ada(book).Reservations, tariff.ShownReservation{ID: 1, Service: 1, Held: 80_000, Expires: start + 300, Bought: 60, Rate: 1_333_333})
	charge(book, "voice", 1, "").OK(`{"charged": 1334, "balance": 97332}`)
	charge(book, "voice", 1, "").OK(`{"charged": 1333, "balance": 95999}`)
	if s := ada(book); s.BalanceFraction != 334 || s.SpentFraction != 666 {
		t.Errorf("the fractions are %d and %d", s.BalanceFraction, s.SpentFraction)
	}
}

func TestV3RollsABundleOverOnce(t *testing.T) {
	book := withAda(t, "v1", 5_000_000)
	book.Call("buy", `{"account": "ada", "offer": "text-month"}`).OK(nil)
	book.Upgrade("../v3")
	same(t, "the gift", ada(book).Rollover, tariff.Bundle{Offer: 50, Units: 50, Expires: start + 30*86400})
	charge(book, "sms", 60, "").OK(`{"charged": 0, "balance": 1000000}`)
	book.Advance(30 * day)
	charge(book, "sms", 1, "").OK(`{"charged": 0, "balance": 1000000}`)
	same(t, "the rollover", ada(book).Rollover, tariff.Bundle{Offer: 50, Units: 489, Expires: start + 60*86400})
	book.Advance(30 * day)
	charge(book, "sms", 1, "").OK(`{"charged": 35000, "balance": 965000}`)
}

func TestV5RewardsLoyalty(t *testing.T) {
	book := withAda(t, "v4", 600_000_000)
	charge(book, "sms", 2490, "world").OK(`{"charged": 498000000, "balance": 132000000}`)
	book.Advance(10 * day)
	book.Upgrade("../v5") // 4,980 points for money and 10 for days
	const topup = `{"account": "ada", "amount": 10000000}`
	book.Call("topup", topup).OK(`{"credited": 10500000, "balance": 142500000}`)
	book.Call("topup", topup).OK(`{"credited": 11000000, "balance": 153500000}`)
	book.Call("buy", `{"account": "ada", "offer": "data-day"}`).OK(tariff.Bought{Charged: 900_000, Expires: start + 11*86400 + 12*3600, Balance: 152_600_000})
}

func TestABadCommandFailsAfterWritingAndChangesNothing(t *testing.T) {
	book := withAda(t, "bad", 1)
	book.Call("open", `{"account": "bob"}`).OK(nil)
	book.Call("topup", `{"account": "ada", "amount": 5000000}`).OK(nil)
	before := book.Record("ada").String()
	// The hash of "ada" is 943263163, and these amounts take it to an even and an odd multiple of 997.
	book.Call("transfer", `{"account": "ada", "to": "bob", "amount": 531}`).Failed("trap")
	book.Call("transfer", `{"account": "ada", "to": "bob", "amount": 1528}`).Failed("out_of_fuel")
	book.Record("ada").Is(before)
	book.Call("balance", `{"account": "bob"}`).OK(`{"balance": 0}`)
}
