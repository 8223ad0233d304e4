package tariff_test

import (
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// rolledBack returns a book on which Ada has so much money, and v6 has come, begun something, and gone again.
func rolledBack(t *testing.T, v5 string, money int64, begin func(*sdktest.Book)) *sdktest.Book {
	book := sdktest.Start(t, v5)
	book.Upgrade(v6After(t, v5))
	book.Call("open", `{"account": "ada"}`).OK(nil)
	book.Call("topup", tariff.Payment{Account: "ada", Amount: money}).OK(nil)
	begin(book)
	if err := book.Rollback(); err != nil {
		t.Fatal(err)
	}
	return book
}

// v6After returns the v6 that can follow a v5. Release 1.3.0's has the records of release 1.4.0.
func v6After(t *testing.T, v5 string) string {
	if v5 == "../v5" {
		return "../v6"
	}
	return filepath.Join(release140(t), "v6")
}

// replace has a version of these rules follow a v5. From release 1.3.0's, that takes release 1.4.0's first.
func replace(t *testing.T, book *sdktest.Book, v5, version string) {
	if v5 == "../v5" {
		book.Upgrade("../" + version)
		return
	}
	book.Upgrade(filepath.Join(release140(t), version), sdktest.Force()) // The rehearsal would run a late timer before the calls that it replays.
	book.Upgrade("../from140/"+version, sdktest.Force())
}

func v5Of130(t *testing.T) string { return filepath.Join(release130(t), "v5") }

func giveTenDays(book *sdktest.Book) { book.Job("notice", `{"days": 0, "seconds": 864000}`) }

// That v5 cannot put off the timer, which comes due either while it is active or after v6 has returned.
func TestATopUpDuringARollbackLastsAYear(t *testing.T) {
	for _, wait := range []time.Duration{day, 20 * day} {
		book := rolledBack(t, v5Of130(t), 1_000_000, giveTenDays)
		book.Advance(wait)
		book.Call("topup", `{"account": "ada", "amount": 7000000}`).OK(nil)
		ends := sdktest.Epoch.UTC().Add(max(wait, 10*day) + 731*day).Format(time.DateOnly)
		replace(t, book, v5Of130(t), "v6")
		book.Advance(800 * day)
		expectEvents(t, book, ends+" credit_expired 8000000 0")
	}
}

func TestAnyUseDuringARollbackPutsOffTheExpiry(t *testing.T) {
	for method, args := range map[string]string{
		"charge":         `{"account": "ada", "service": "sms", "units": 1}`,
		"usage":          `{"account": "ada", "service": "data", "used": 1}`, // which her bundle pays for
		"credit_control": `{"account": "ada", "kind": "initial"}`,
		"buy":            `{"account": "ada", "offer": "data-day"}`,
		"refund":         `{"account": "ada", "amount": 1}`,
		"transfer":       `{"account": "1", "to": "ada", "amount": 1}`,
	} {
		t.Run(method, func(t *testing.T) { outlastsHerNotice(t, "../v5", method, args) })
	}
}

func TestUseUnderRelease130PutsOffTheExpiry(t *testing.T) {
	outlastsHerNotice(t, v5Of130(t), "charge", `{"account": "ada", "service": "sms", "units": 1}`)
	outlastsHerNotice(t, v5Of130(t), "usage", `{"account": "ada", "service": "voice", "want": 1}`)
}

func outlastsHerNotice(t *testing.T, v5, method, args string) {
	book := rolledBack(t, v5, 4_000_000, func(book *sdktest.Book) {
		book.Call("buy", `{"account": "ada", "offer": "data-day"}`).OK(nil)
		giveTenDays(book)
	})
	book.Call("provision", `{"first": 1, "count": 1}`).OK(nil)
	book.Call(method, args).OK(nil)
	before := ada(book).Balance
	replace(t, book, v5, "v6")
	if book.Advance(365 * day); ada(book).Balance != before {
		t.Errorf("her %d became %d within a year", before, ada(book).Balance)
	}
	if book.Advance(376 * day); ada(book).Balance != 0 {
		t.Error("her credit never expires")
	}
}

func TestARollbackAlonePutsOffNoExpiry(t *testing.T) {
	book := rolledBack(t, "../v5", 1_000_000, giveTenDays)
	book.Upgrade("../v6")
	book.Advance(10 * day)
	expectEvents(t, book, "2030-01-17 credit_expired 1000000 0")
}

func TestARenewalDuringARollbackPaysThePriceOfItsTime(t *testing.T) {
	book := rolledBack(t, "../v5", 40_000_000, func(book *sdktest.Book) {
		book.Call("subscribe", `{"account": "ada", "offer": "data-month"}`).OK(nil)
	})
	book.Advance(40 * day)
	book.Upgrade("../v7")
	book.Advance(30 * day)
	expectEvents(t, book, "2030-01-07 renewed 8000000 34000000", "2030-02-06 renewed 8000000 26000000", "2030-03-08 renewed 8500000 17500000")
}

func TestASessionByIMSIOutlastsARollback(t *testing.T) {
	book := rolledBack(t, "../v5", 1_000_000, func(book *sdktest.Book) {
		book.Call("swap_sim", tariff.Swap{Account: "ada", IMSI: someIMSI}).OK(nil)
		book.Call("credit_control", fromSIM("", someIMSI, "initial", 0, seconds(0, 60))).OK(nil)
	})
	book.Call("credit_control", fromSIM("", someIMSI, "termination", 1, seconds(60, 0))).OK(credit(70_001, 929_999, tariff.Grant{}))
}

func missedARenewal(t *testing.T, v5 string) *sdktest.Book {
	book := rolledBack(t, v5, 40_000_000, func(book *sdktest.Book) {
		book.Call("subscribe", `{"account": "ada", "offer": "data-month"}`).OK(nil)
	})
	book.Advance(5 * day)
	return book
}

func TestARenewalMissedUnderRelease130PaysThePriceOfItsTime(t *testing.T) {
	for _, first := range []string{"v5", "v6"} {
		book := missedARenewal(t, v5Of130(t))
		replace(t, book, v5Of130(t), first)
		book.Advance(day)
		book.Upgrade("../from140/v7")
		book.Advance(day)
		expectEvents(t, book, "2030-01-07 renewed 8000000 34000000")
	}
}

// underRelease130 returns a book on which that release's v6 has set Ada's timer.
func underRelease130(t *testing.T) *sdktest.Book {
	book := sdktest.Start(t, filepath.Join(release130(t), "v6"))
	book.Call("open", `{"account": "ada"}`).OK(nil)
	book.Call("topup", `{"account": "ada", "amount": 1000000}`).OK(nil)
	return book
}

// expectExpiry requires Ada's credit to last for so long, and at most two days more.
func expectExpiry(t *testing.T, book *sdktest.Book, after time.Duration) {
	t.Helper()
	if book.Advance(after - time.Second); ada(book).Balance == 0 {
		t.Errorf("her credit has expired within %v", after)
	}
	if book.Advance(2 * day); ada(book).Balance != 0 {
		t.Errorf("her credit outlasts %v", after)
	}
}

func TestAChargeDuringARollbackWithinRelease130PutsOffTheExpiry(t *testing.T) {
	book := underRelease130(t)
	book.Upgrade(v5Of130(t))
	book.Advance(300 * day)
	book.Call("charge", `{"account": "ada", "service": "sms", "units": 1}`).OK(nil)
	replace(t, book, v5Of130(t), "v6")
	expectExpiry(t, book, (65+730)*day)
}

func TestAnEventDuringARollbackWithinRelease130PutsOffANotice(t *testing.T) {
	book := underRelease130(t)
	giveTenDays(book)
	book.Upgrade(v5Of130(t))
	book.Advance(day)
	ask(book, "event", 1, 0, oneText).OK(nil)
	replace(t, book, v5Of130(t), "v6")
	expectExpiry(t, book, (9+730)*day)
}

func TestAMissedRenewalShortensNoBundle(t *testing.T) {
	book := missedARenewal(t, v5Of130(t))
	var bought tariff.Bought
	book.Call("buy", `{"account": "ada", "offer": "data-month"}`).OK(nil).Reply.Decode(&bought)
	replace(t, book, v5Of130(t), "v6")
	same(t, "bundles", ada(book).Bundles, tariff.Bundle{Offer: 30, Units: 8_000_000, Expires: bought.Expires})
}

// The first notice ends before the fresh one, at a midnight, or after it.
func TestAFreshNoticeReplacesOneOfRelease130(t *testing.T) {
	toMidnight := sdktest.Epoch.Truncate(day).Add(day).Sub(sdktest.Epoch)
	for _, first := range []time.Duration{time.Hour, toMidnight, 10 * day, 20 * day} {
		book := underRelease130(t)
		book.Job("notice", tariff.Warning{Seconds: uint32(first.Seconds())})
		replace(t, book, v5Of130(t), "v6")
		giveTenDays(book)
		expectExpiry(t, book, 10*day)
	}
}

// The timer waits under that v5, and is not told how late it runs.
func TestUseAfterTheTimerWasDueLastsAYearToo(t *testing.T) {
	book := rolledBack(t, v5Of130(t), 1_000_000, giveTenDays)
	book.Advance(300 * day)
	book.Call("charge", `{"account": "ada", "service": "sms", "units": 1}`).OK(nil)
	replace(t, book, v5Of130(t), "v5")
	if book.Advance(364 * day); ada(book).Balance == 0 {
		t.Error("her credit has expired within a year of a message")
	}
}

// The renewals run late, each with its due time as the present. In the longer rollback, so does the expiry.
func TestAMissedRenewalHidesNoUse(t *testing.T) {
	for method, args := range map[string]string{
		"topup":  `{"account": "ada", "amount": 5000000}`,
		"charge": `{"account": "ada", "service": "sms", "units": 1}`,
	} {
		for wait, money := range map[time.Duration]int64{20 * day: 9_000_000, 100 * day: 17_000_000} {
			book := rolledBack(t, v5Of130(t), money, func(book *sdktest.Book) {
				book.Call("subscribe", `{"account": "ada", "offer": "data-month"}`).OK(nil)
				if wait > 30*day {
					giveTenDays(book)
				}
			})
			book.Advance(wait)
			book.Call(method, args).OK(nil)
			replace(t, book, v5Of130(t), "v5")
			if book.Advance(364 * day); ada(book).Balance == 0 {
				t.Errorf("her credit has expired within a year of her %s after %v", method, wait)
			}
			if book.Advance(470 * day); ada(book).Balance != 0 {
				t.Error("her credit never expires")
			}
		}
	}
}

// Such an account has no expiry until its first renewal.
func TestAnAccountThatV6NeverSawUsedLastsAYearFromItsRenewal(t *testing.T) {
	for _, v5 := range []string{v5Of130(t), "../v5"} {
		book := sdktest.Start(t, v5)
		book.Call("open", `{"account": "ada"}`).OK(nil)
		book.Call("topup", `{"account": "ada", "amount": 9000000}`).OK(nil)
		book.Upgrade(v6After(t, v5))
		book.Call("subscribe", tariff.Subscription{Account: "ada", Cycle: tariff.Cycle{Offer: "data-month", At: book.Now().Add(10 * day).Unix()}}).OK(nil)
		book.Upgrade(v5, sdktest.Force())
		book.Call("charge", `{"account": "ada", "service": "sms", "units": 1}`).OK(nil)
		replace(t, book, v5, "v6")
		expectExpiry(t, book, 375*day)
	}
}

func TestTheConversionPutsOffNoExpiryThatRelease140Set(t *testing.T) {
	book := sdktest.Start(t, filepath.Join(release140(t), "v6"))
	book.Call("open", `{"account": "ada"}`).OK(nil)
	book.Call("topup", `{"account": "ada", "amount": 1000000}`).OK(nil)
	convert(book, "v6")
	expectExpiry(t, book, 365*day)
}
