package tariff_test

import (
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

const someIMSI = "001010000000001"

func TestALateCopyIsNotChargedToTheNextHolderOfItsIMSI(t *testing.T) {
	book := sdktest.Start(t, "../v6")
	for _, name := range []string{"ada", "bob"} {
		book.Call("open", tariff.Lookup{Account: name}).OK(nil)
		book.Call("topup", tariff.Payment{Account: name, Amount: 1_000_000}).OK(nil)
	}
	request := func(kind string, number uint32, used int64) tariff.CreditRequest {
		return tariff.CreditRequest{
			Account: tariff.IMSIPrefix + someIMSI, Kind: kind, Session: 7, Number: number, Made: uint32(book.Now().Unix()), Kept: 300,
			Services: []tariff.ServiceUse{{Service: "sms", Used: used, Want: 2}},
		}
	}
	book.Call("swap_sim", tariff.Swap{Account: "ada", IMSI: someIMSI}).OK(nil)
	requests := []tariff.CreditRequest{request("update", 1, 2), request("event", 0, 0)}

	// They are still hers after she has been given the same SIM again.
	book.Advance(time.Minute)
	book.Call("swap_sim", tariff.Swap{Account: "ada", IMSI: someIMSI}).OK(nil)
	for _, r := range requests {
		book.Call("credit_control", r).OK(nil)
	}

	book.Call("swap_sim", tariff.Swap{Account: "ada", IMSI: "001010000000002"}).OK(nil)
	book.Advance(time.Hour)
	book.Call("swap_sim", tariff.Swap{Account: "bob", IMSI: someIMSI}).OK(nil)
	for _, r := range requests {
		if got := book.Call("credit_control", r); got.Reason != "unknown_account" {
			t.Errorf("a copy of her %s got %s %v", r.Kind, got.Outcome, got.Reply)
		}
	}
	book.Call("balance", `{"account": "bob"}`).OK(`{"balance": 1000000}`)
	book.Call("credit_control", request("event", 0, 0)).OK(nil)
}

// fromSIM makes a request that names a SIM, and its account unless that is empty.
func fromSIM(account, imsi, kind string, number uint32, entries ...tariff.ServiceUse) tariff.CreditRequest {
	if account == "" {
		account, imsi = tariff.IMSIPrefix+imsi, ""
	}
	return tariff.CreditRequest{Account: account, IMSI: imsi, Kind: kind, Session: 7, Number: number, Services: entries}
}

func expectHolder(t *testing.T, book *sdktest.Book, imsi, want string) {
	t.Helper()
	var holder tariff.Holder
	if book.Call("lookup", tariff.Card{IMSI: imsi}).OK(nil).Reply.Decode(&holder); holder.Account != want {
		t.Errorf("%s belongs to %q, and not to %q", imsi, holder.Account, want)
	}
}

func TestAProvisionedIMSIIsNotGivenAway(t *testing.T) {
	book := sdktest.Start(t, "../v6")
	book.Call("provision", `{"first": 1, "count": 32}`).OK(nil)
	imsi := statement(book, "1").IMSI
	book.Call("swap_sim", tariff.Swap{Account: "2", IMSI: imsi}).Declined("imsi_taken")
	expectHolder(t, book, imsi, "1")
}

func TestAnIMSIFromBeforeV6IsNotGivenAway(t *testing.T) {
	for _, versions := range [][]string{{"v5", "v6"}, {"v1", "v3", "v7"}} {
		book := sdktest.Start(t, "../"+versions[0])
		book.Call("provision", `{"first": 1, "count": 2}`).OK(nil)
		for _, version := range versions[1:] {
			book.Upgrade("../" + version)
		}
		imsi := statement(book, "1").IMSI
		book.Call("swap_sim", tariff.Swap{Account: "2", IMSI: imsi}).Declined("imsi_taken")

		// It is free once its owner has given it up.
		book.Call("swap_sim", tariff.Swap{Account: "1", IMSI: someIMSI}).OK(nil)
		book.Advance(time.Hour)
		book.Call("swap_sim", tariff.Swap{Account: "2", IMSI: imsi}).OK(nil)
	}
}

func TestAnIMSIOfAnEarlierReleaseIsNotGivenAway(t *testing.T) {
	book := sdktest.Start(t, filepath.Join(release140(t), "v4"))
	book.Call("provision", `{"first": 1, "count": 2}`).OK(nil)
	convert(book, "v4")
	book.Upgrade("../after140/v6")
	imsi := statement(book, "1").IMSI
	book.Call("swap_sim", tariff.Swap{Account: "2", IMSI: imsi}).Declined("imsi_taken")
	book.Call("swap_sim", tariff.Swap{Account: "2", IMSI: "001010000000001"}).Declined("imsi_taken")
	book.Call("swap_sim", tariff.Swap{Account: "2", IMSI: "234150000000001"}).OK(nil)
	book.Call("swap_sim", tariff.Swap{Account: "1", IMSI: imsi}).OK(nil)
	book.Call("sims_registered", `{}`).OK(nil)
	book.Upgrade("../from140/v7")
	book.Call("swap_sim", tariff.Swap{Account: "2", IMSI: imsi}).Declined("imsi_taken")
	book.Call("swap_sim", tariff.Swap{Account: "2", IMSI: "001010000000001"}).OK(nil)
}

// givenAway returns a book on which release 1.4.0's rules have given account 1's IMSI to account 2.
func givenAway(t *testing.T) (_ *sdktest.Book, imsi string) {
	book := sdktest.Start(t, filepath.Join(release140(t), "v5"))
	book.Call("provision", `{"first": 1, "count": 2}`).OK(nil)
	book.Upgrade(filepath.Join(release140(t), "v6"))
	imsi = statement(book, "1").IMSI
	book.Call("swap_sim", tariff.Swap{Account: "2", IMSI: imsi}).OK(nil)
	book.Upgrade("../from140/v6", sdktest.Force()) // It would have declined that call.
	book.Call("sims_registered", `{}`).OK(nil)
	return book, imsi
}

func TestAnAccountFromBeforeV6TakesItsIMSIBack(t *testing.T) {
	book, imsi := givenAway(t)
	book.Call("swap_sim", tariff.Swap{Account: "1", IMSI: imsi}).OK(nil)
	book.Call("swap_sim", tariff.Swap{Account: "2", IMSI: imsi}).Declined("imsi_taken")
	book.Call("swap_sim", tariff.Swap{Account: "2", IMSI: someIMSI}).OK(tariff.Swapped{})
	book.Advance(day)
	expectHolder(t, book, imsi, "1")
}

func TestAnOldSIMOnlyReportsBesideItsNumberToo(t *testing.T) {
	for pooled := range uint64(2) {
		book := sdktest.Start(t, "../v6")
		book.Call("provision", tariff.Range{First: 1, Count: 1, PooledEvery: pooled}).OK(nil)
		before := statement(book, "1")
		old := before.IMSI
		book.Call("credit_control", fromSIM("1", old, "initial", 0, seconds(0, 60))).OK(nil)
		book.Call("swap_sim", tariff.Swap{Account: "1", IMSI: someIMSI}).OK(nil)
		book.Call("credit_control", fromSIM("1", old, "update", 1, seconds(60, 60))).OK(nil)
		if after := statement(book, "1"); after.VoiceUsed != before.VoiceUsed+60 || len(after.Reservations) > 0 {
			t.Errorf("60 s were charged as %d, and %+v was granted", after.VoiceUsed-before.VoiceUsed, after.Reservations)
		}
		for range 2 {
			book.Call("credit_control", fromSIM("1", old, "event", 0, seconds(0, 60))).Declined("unknown_account")
			book.Advance(day)
		}
		book.Call("credit_control", fromSIM("1", someIMSI, "event", 0, seconds(0, 60))).OK(nil)
		if pooled > 0 {
			book.Call("credit_control", fromSIM("1", "001010000000002", "event", 1, seconds(0, 60))).OK(nil)
		}
	}
}

func TestAnIMSIStaysRetiredUntilAFastClocksDatesHavePassed(t *testing.T) {
	book := withAda(t, "v6", 1_000_000)
	book.Call("open", `{"account": "bob"}`).OK(nil)
	book.Call("swap_sim", tariff.Swap{Account: "ada", IMSI: someIMSI}).OK(nil)
	event := fromSIM("", someIMSI, "event", 0, seconds(0, 1))
	event.Made = uint32(start + 7200)
	book.Call("credit_control", event).OK(nil)
	book.Call("swap_sim", tariff.Swap{Account: "ada", IMSI: "001010000000002"}).OK(nil)
	book.Advance(2 * time.Hour)
	book.Call("swap_sim", tariff.Swap{Account: "bob", IMSI: someIMSI}).Declined("imsi_taken")
	book.Advance(time.Hour)
	book.Call("swap_sim", tariff.Swap{Account: "bob", IMSI: someIMSI}).OK(nil)
	book.Call("credit_control", event).Declined("unknown_account")
}

func TestEverySIMThatIsSwappedOutIsRetired(t *testing.T) {
	book := sdktest.Start(t, "../v5")
	book.Call("provision", `{"first": 1, "count": 2}`).OK(nil)
	book.Upgrade("../v6")
	unregistered := statement(book, "1").IMSI
	book.Call("swap_sim", tariff.Swap{Account: "1", IMSI: someIMSI}).OK(nil)
	book.Call("swap_sim", tariff.Swap{Account: "2", IMSI: unregistered}).Declined("imsi_taken")
	book.Call("swap_sim", tariff.Swap{Account: "1", IMSI: unregistered}).OK(nil)
	book.Advance(day)
	book.Call("credit_control", fromSIM("1", someIMSI, "event", 0, seconds(0, 1))).Declined("unknown_account")
}

func TestWhoTakesAnIMSIBackPaysForNoEarlierUse(t *testing.T) {
	book, imsi := givenAway(t)
	report := fromSIM("", imsi, "termination", 1, seconds(60, 0))
	report.Made = uint32(book.Now().Unix())
	for range 2 {
		book.Advance(time.Minute)
		book.Call("swap_sim", tariff.Swap{Account: "1", IMSI: imsi}).OK(nil)
		book.Call("credit_control", report).Declined("unknown_account")
	}
}

func TestAnUndatedCopyDoesNotFollowItsIMSIToTheNextHolder(t *testing.T) {
	book := sdktest.Start(t, "../v6")
	for _, name := range []string{"ada", "bob"} {
		book.Call("open", tariff.Lookup{Account: name}).OK(nil)
		book.Call("topup", tariff.Payment{Account: name, Amount: 1_000_000}).OK(nil)
	}
	event := tariff.CreditRequest{
		Account: tariff.IMSIPrefix + someIMSI, Kind: "event", Session: 7, Kept: 300, Services: []tariff.ServiceUse{{Service: "sms", Want: 2}},
	}
	book.Call("swap_sim", tariff.Swap{Account: "ada", IMSI: someIMSI}).OK(nil)
	book.Call("credit_control", event).OK(nil)
	book.Call("swap_sim", tariff.Swap{Account: "ada", IMSI: "001010000000002"}).OK(nil)
	book.Advance(time.Hour)
	book.Call("swap_sim", tariff.Swap{Account: "bob", IMSI: someIMSI})
	book.Call("credit_control", event)
	var bob struct{ Balance int64 }
	if book.Call("balance", `{"account": "bob"}`).OK(nil).Reply.Decode(&bob); bob.Balance != 1_000_000 {
		t.Errorf("bob has paid %d for ada's event", 1_000_000-bob.Balance)
	}
	event.Session++
	book.Call("credit_control", event).OK(nil)
}

func TestADatedCopyIsNotChargedToWhoTakesItsIMSIBack(t *testing.T) {
	for _, fast := range []uint32{0, 5} {
		book, imsi := givenAway(t)
		event := madeNow(book, "event", 7, 0, oneText)
		event.Account, event.Made = tariff.IMSIPrefix+imsi, event.Made+fast
		book.Call("credit_control", event).OK(nil)
		book.Call("swap_sim", tariff.Swap{Account: "1", IMSI: imsi}).OK(nil)
		book.Advance(6 * time.Minute)
		book.Call("credit_control", event).Declined("unknown_account")
		event.Session, event.Made = 8, event.Made+1
		book.Call("credit_control", event).OK(nil)
	}
}

func TestARetiredSIMsLastReportIsNotChargedToTheNextHolder(t *testing.T) {
	book := withAda(t, "v6", 1_000_000)
	book.Call("open", `{"account": "bob"}`).OK(nil)
	book.Call("swap_sim", tariff.Swap{Account: "ada", IMSI: someIMSI}).OK(nil)
	book.Call("swap_sim", tariff.Swap{Account: "ada", IMSI: "001010000000002"}).OK(nil)
	book.Advance(3570 * time.Second)
	report := fromSIM("", someIMSI, "termination", 1, seconds(60, 0))
	report.Made = uint32(book.Now().Unix() + 100)
	book.Call("credit_control", report).OK(nil)
	book.Advance(100 * time.Second)
	book.Call("swap_sim", tariff.Swap{Account: "bob", IMSI: someIMSI}).Declined("imsi_taken")
	book.Advance(time.Second)
	book.Call("swap_sim", tariff.Swap{Account: "bob", IMSI: someIMSI}).OK(nil)
	book.Call("credit_control", report).Declined("unknown_account")
}

// The owner registers it, or swaps it out.
func TestTheOwnerOfAForgottenIMSIPaysForNoEarlierUse(t *testing.T) {
	for _, keeps := range []bool{true, false} {
		book, imsi := givenAway(t)
		report := fromSIM("", imsi, "termination", 1, seconds(60, 0))
		report.Made = uint32(book.Now().Unix())
		book.Call("credit_control", report).OK(nil)
		book.Call("swap_sim", tariff.Swap{Account: "2", IMSI: someIMSI}).OK(nil)
		if book.Advance(time.Hour); !keeps {
			imsi = "001010000000002"
		}
		book.Call("swap_sim", tariff.Swap{Account: "1", IMSI: imsi}).OK(nil)
		book.Call("credit_control", report).Declined("unknown_account")
	}
}

func TestWhoIsProvisionedWithAForgottenIMSIPaysForNoEarlierUse(t *testing.T) {
	const one = `{"first": 1, "count": 1}`
	elsewhere := sdktest.Start(t, "../v6")
	elsewhere.Call("provision", one).OK(nil)
	imsi := statement(elsewhere, "1").IMSI

	book := networkUnder(t, filepath.Join(release140(t), "v6")).Book // which gave out any IMSI
	book.Call("swap_sim", tariff.Swap{Account: "ada", IMSI: imsi}).OK(nil)
	book.Upgrade("../from140/v6", sdktest.Force())
	book.Call("sims_registered", `{}`).OK(nil)
	event := madeNow(book, "event", 7, 0, oneText)
	event.Account = tariff.IMSIPrefix + imsi
	book.Call("credit_control", event).OK(nil)
	book.Call("swap_sim", tariff.Swap{Account: "ada", IMSI: someIMSI}).OK(nil)
	book.Advance(time.Hour)
	book.Call("provision", one).OK(nil)
	book.Call("credit_control", event).Declined("unknown_account")
	event.Session, event.Made = 8, uint32(book.Now().Unix())
	book.Call("credit_control", event).OK(nil)
}
