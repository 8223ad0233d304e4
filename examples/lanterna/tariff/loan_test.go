package tariff_test

import (
	"math"
	"testing"

	"example.com/rulebook/examples/lanterna/tariff"
)

// Services 1 and 2 are granted the last 600 s of a bundle together, and service 1 goes on alone.
func TestServicesThatGoOnApartUseTheirBundleBeforeMoney(t *testing.T) {
	book := withAda(t, "v2", 30_000_000)
	book.Call("buy", `{"account": "ada", "offer": "talk-month"}`).OK(nil)
	charge(book, "voice", 11_400, "").OK(nil)
	before := ada(book).Balance
	ask(book, "initial", 7, 0, inGroup(12, 0, 600)).OK(nil)
	ask(book, "update", 7, 1, inGroup(1, 60, 300), inGroup(2, 0, 0)).OK(nil)
	ask(book, "update", 7, 2, inGroup(1, 300, 60)).OK(nil)
	if cost := before - ada(book).Balance; cost != 0 {
		t.Errorf("360 s of a bundle's 600 cost %d", cost)
	}
}

// Each entry draws on bought units, and exchanges them for bundled ones. The record must be converted first.
func TestTheMostExchangesFitInACommandsFuel(t *testing.T) {
	for _, used := range []int64{1e5, 1e6, 1e8, 1e9} {
		for _, parts := range []uint64{1, 16} {
			book := fullest(t, "v2", 0)
			for _, offer := range []string{"data-day", "data-week", "data-month"} {
				book.Call("buy", tariff.Order{Account: "1", Offer: offer}).OK(nil)
			}
			book.Call("credit_control", wideRequest("update", 3, 66, wide(32, 0, 1e9))).OK(nil)
			for id := range uint64(64) {
				book.Call("usage", tariff.Report{Account: "1", ID: math.MaxUint64 - id, Service: "data", Want: 1e8}).OK(nil)
			}
			if err := book.Activate("../v3"); err != nil {
				t.Fatal(err)
			}
			entries := wide(tariff.MaxServices, used, 1e6)
			for i := range entries {
				entries[i].Part = math.MaxUint64 - 16 - uint64(i)%parts
			}
			t.Log(book.Call("credit_control", wideRequest("update", 3, 67, entries)).OK(nil).Fuel)
		}
	}
}
