package tariff_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/sdk/sdktest"
)

// These figures were worked out from RULES.md.

func expectEvents(t *testing.T, book *sdktest.Book, want ...string) {
	t.Helper()
	var got []string
	for _, e := range book.Events() {
		var n tariff.Notice
		e.Value.Decode(&n)
		got = append(got, fmt.Sprint(e.Time.UTC().Format(time.DateOnly), " ", e.Name, " ", n.Amount, " ", n.Balance))
	}
	if !slices.Equal(got, want) {
		t.Errorf("got the events %q, and not %q", got, want)
	}
}

func TestAPlanRenewsUntilTheMoneyRunsOutAndTheRestExpires(t *testing.T) {
	book := sdktest.Start(t, "../v6")
	book.Call("open", `{"account": "ada"}`).OK(nil)
	book.Call("topup", `{"account": "ada", "amount": 20000000}`).OK(`{"credited": 21000000, "balance": 21000000}`)
	book.Call("subscribe", `{"account": "ada", "offer": "data-month"}`).OK(nil)
	book.Advance(day)
	book.Upgrade("../v7")
	book.Advance(60 * day)
	expectEvents(t, book,
		"2030-01-07 renewed 8000000 13000000",
		"2030-02-06 renewed 8500000 4500000",
		"2030-02-06 low_balance 8500000 4500000",
		"2030-03-08 renewal_missed 8500000 4500000")

	book.Call("subscribe", `{"account": "ada"}`).OK(`{"renews": 0}`)
	book.Advance(1000 * day)
	expectEvents(t, book, "2031-02-07 credit_expired 4500000 0")
	book.Job("goodwill", `{"amount": 7}`)
	expectEvents(t, book, "2032-12-03 goodwill 7 7")
}

func TestV6ConvertsLayout2AsV5Does(t *testing.T) {
	converted := func(by string) string {
		book := sdktest.Start(t, "../v3")
		book.Call("provision", `{"first": 1, "count": 1}`).OK(nil)
		book.Upgrade(by)
		return book.Record("1").String()
	}
	if got, want := converted("../v6"), converted("../v5"); got != want {
		t.Errorf("the account became\n%s, and not\n%s", got, want)
	}
}

func TestAMendedAccountIsAsIfTheRewriteHadBeenSound(t *testing.T) {
	story := func(second, third string, options ...sdktest.Option) (between int64, last string) {
		book := sdktest.Start(t, "../v1")
		book.Call("provision", `{"first": 1, "count": 1}`).OK(nil)
		book.Upgrade(second, options...)
		book.Call("charge", `{"account": "1", "service": "data", "units": 70, "zone": "world"}`).OK(nil)
		between = statement(book, "1").DataUsed
		book.Upgrade(third)
		return between, book.Record("1").String()
	}
	whole, sound := story("../v3", "../v5")
	damaged, mended := story("../v3-wrong", "../v5-mend", sdktest.KeepOld())
	if damaged != 70 || whole <= damaged || mended != sound {
		t.Errorf("%d kB of %d were left, and then the account was\n%s, and not\n%s", damaged, whole, mended, sound)
	}
}

func TestTheCostliestRequestHasFuelToSpareByItsIMSI(t *testing.T) {
	book := sdktest.Start(t, "../v6")
	book.Call("provision", `{"first": 1, "count": 1, "pooled_every": 1}`).OK(nil)
	book.Call("swap_sim", `{"account": "1", "imsi": "001010000000001"}`).OK(nil)
	costliest.buyBundles(book)
	costliest.fill(book)
	r := costliest.request()
	r.Account = "imsi:001010000000001"
	if fuel := book.Call("credit_control", r).OK(nil).Fuel; fuel > 950_000 {
		t.Errorf("it took %d fuel", fuel)
	}
}

func TestANameTooLongForAKeyIsStillDeclined(t *testing.T) {
	book, long := sdktest.Start(t, "../v6"), strings.Repeat("9", 2000)
	book.Call("open", `{"account": "ada"}`).OK(nil)
	book.Call("topup", tariff.Payment{Account: long, Amount: 1}).Declined("bad_account")
	book.Call("transfer", tariff.Transfer{Account: "ada", To: long, Amount: 1}).Declined("bad_account")
	book.Call("credit_control", tariff.CreditRequest{Account: tariff.IMSIPrefix + long}).Declined("unknown_account")
}

// busyPools returns a book with 32 pooled accounts, each of which has 200 sessions and as many events.
func busyPools(t *testing.T, version string) *sdktest.Book {
	book := sdktest.Start(t, "../"+version)
	book.Call("provision", `{"first": 1, "count": 32, "pooled_every": 1}`).OK(nil)
	for i := range uint64(32 * 200) {
		for _, kind := range []string{"initial", "event"} {
			r := madeNow(book, kind, i, 0, seconds(0, 1))
			r.Account = fmt.Sprint(1 + i%32)
			book.Call("credit_control", r).OK(nil)
		}
	}
	return book
}

func TestARangeOfBusyAccountsIsLeftAloneBeforeV6(t *testing.T) {
	skipIfShort(t)
	if known.Bug(t, "got failed out_of_") {
		return
	}
	busyPools(t, "v1").Call("provision", `{"first": 1, "count": 32}`).OK(`{"opened": 0}`)
}

// Before v6, and for an account that v6 has not seen used, rules learn that a record exists only by reading all of it.
func TestARangeOfEightFitsInACommandHoweverBusyItsAccountsAre(t *testing.T) {
	skipIfShort(t)
	book := sdktest.Start(t, "../v5")
	book.Call("provision", `{"first": 1, "count": 8, "pooled_every": 1}`).OK(nil)
	accounts := []string{"1", "2", "3", "4", "5", "6", "7", "8"}
	costliest.fill(book, accounts...)
	for _, account := range accounts {
		for session := range uint64(2048) {
			late := wideRequest("event", 5000+session, 0, wideEntry(0, 0, 1))
			late.Account, late.Made = account, uint32(book.Now().Unix()-300)
			book.Call("credit_control", late).OK(nil)
		}
	}
	book.Call("provision", `{"first": 1, "count": 8}`).OK(`{"opened": 0}`)
	book.Upgrade("../v6")
	book.Call("enrol", `{"first": 1, "count": 8, "offer": "data-month"}`).OK(`{"enrolled": 8}`)
}

func TestARangeOfBusyAccountsIsEnrolledAndLeftAlone(t *testing.T) {
	skipIfShort(t)
	book := busyPools(t, "v6")
	book.Call("enrol", `{"first": 1, "count": 32, "offer": "data-month"}`).OK(`{"enrolled": 32}`)
	book.Call("provision", `{"first": 1, "count": 32}`).OK(`{"opened": 0}`)
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it fills accounts with thousands of calls, on one goroutine")
	}
}
