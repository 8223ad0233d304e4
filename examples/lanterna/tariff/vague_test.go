package tariff_test

import (
	"testing"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// Reports that lack the name of their grant.

func talking(group uint32, part uint64, used, want int64) tariff.ServiceUse {
	return tariff.ServiceUse{Group: group, Part: part, Service: "voice", Used: used, Want: want}
}

// withBundle returns a book on which Ada has 600 s left of a bundle, and 1,000,000 in money.
func withBundle(t *testing.T) *sdktest.Book {
	book := withAda(t, "v1", 7_000_000)
	book.Call("buy", `{"account": "ada", "offer": "talk-month"}`).OK(nil)
	charge(book, "voice", 11_400, "").OK(nil)
	return book
}

func expectLeft(t *testing.T, book *sdktest.Book, seconds, money int64) {
	t.Helper()
	if a := ada(book); a.Bundles[0].Units != seconds || a.Balance != money {
		t.Errorf("%d s and %d are left, and not %d s and %d", a.Bundles[0].Units, a.Balance, seconds, money)
	}
}

func TestAReportDrawsOnTheBundledGrantThatItMayMean(t *testing.T) {
	const list = 77
	for what, names := range map[string][2]name{
		"by its group":              {{100, single(1000)}, {100, 0}},
		"in a list":                 {{100, single(1000)}, {100, list}},
		"in a sum":                  {{100, single(1000)}, {100, tariff.SumPart}},
		"without its group":         {{100, single(1000)}, {0, single(1000)}},
		"with no name":              {{100, single(1000)}, {0, 0}},
		"by a service alone":        {{100, 0}, {0, single(1000)}},
		"with a group that is new":  {{0, single(1000)}, {100, single(1000)}},
		"in a group, asked without": {{0, 0}, {100, 0}},
	} {
		t.Run(what, func(t *testing.T) {
			book, asked, reported := withBundle(t), names[0], names[1]
			ask(book, "initial", 7, 0, talking(asked.group, asked.part, 0, 600)).OK(nil)
			ask(book, "update", 7, 1, talking(reported.group, reported.part, 120, 0)).OK(nil)
			expectLeft(t, book, 480, 1_000_000)
			if left := ada(book).Reservations[0]; left.Bundled != 480 || left.Ended {
				t.Errorf("the grant, which may still be in use, became %+v", left)
			}
		})
	}
}

func TestAReportTakesNoCoverThatItCannotMean(t *testing.T) {
	for _, other := range []name{{100, single(2)}, {101, 0}, {101, single(1)}, {0, single(2)}} {
		book := withBundle(t)
		ask(book, "initial", 7, 0, talking(100, single(1), 0, 600)).OK(nil)
		ask(book, "update", 7, 1, talking(other.group, other.part, 10, 0)).OK(nil)
		expectLeft(t, book, 600, 1_000_000-10*1500)
	}
}

// The group's report may be service 2's usage, and is drawn from service 1's grant.
func TestAGuessAtAGroupsReportCostsNoServiceItsCover(t *testing.T) {
	book := withBundle(t)
	ask(book, "initial", 7, 0, talking(100, single(1), 0, 300), talking(100, single(2), 0, 300)).OK(nil)
	ask(book, "update", 7, 1, talking(100, 0, 300, 0)).OK(nil)
	ask(book, "update", 7, 2, talking(100, single(1), 250, 0)).OK(nil)
	expectLeft(t, book, 50, 1_000_000)
}

// Service 1's last report is overtaken by service 2's grant, and by a report on that which names only the group.
func TestAGuessCostsAnOvertakenReportNoCover(t *testing.T) {
	for _, guessed := range []int64{100, 300} {
		book := withBundle(t)
		ask(book, "initial", 7, 0, talking(100, single(1), 0, 300)).OK(nil)
		ask(book, "update", 7, 2, talking(100, single(2), 0, 300)).OK(nil)
		ask(book, "update", 7, 3, talking(100, 0, guessed, 0)).OK(nil)
		ask(book, "update", 7, 1, talking(100, single(1), 250, 0)).OK(nil)
		expectLeft(t, book, 350-guessed, 1_000_000)
	}
}

func TestAGroupsReportSpendsBundledUnitsFirstAndThenMoneyAtTheGrantedPrice(t *testing.T) {
	book := withAda(t, "v1", 7_000_000)
	ask(book, "initial", 7, 0, talking(100, single(1), 0, 100)).OK(nil)
	book.Call("buy", `{"account": "ada", "offer": "talk-month"}`).OK(nil)
	ask(book, "update", 7, 1, talking(100, single(2), 0, 100)).OK(nil)
	book.Call("credit_control", inWorld(madeNow(book, "update", 7, 2, talking(100, 0, 130, 0)))).OK(nil)
	expectLeft(t, book, 11_900, 1_000_000-30*1500)
}
