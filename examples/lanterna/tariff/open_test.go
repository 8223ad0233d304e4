package tariff_test

import (
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/sdk/sdktest"
)

func TestAnEventThatWasStoredForAnHourIsChargedAfterLaterOnes(t *testing.T) {
	if known.Bug(t, "got declined too_late") {
		return
	}
	n := newNetwork(t)
	stored := n.request("event", 1, 0, oneText)
	n.wait(time.Hour)
	n.browse(16)
	n.send(stored).OK(nil)
}

func TestAnUndatedReportOfACrowdedOutSessionIsCharged(t *testing.T) {
	if known.Bug(t, "a late report of 10 s was charged as 0") {
		return
	}
	n := newNetwork(t)
	n.undated = true
	n.send(n.crowdOut())
	if used := ada(n.Book).VoiceUsed; used != 10 {
		t.Errorf("a late report of 10 s was charged as %d", used)
	}
}

// A gateway passes on such requests only with --accept-undated.
func TestAnUndatedCopyIsNotChargedAgainAfterFiveMinutes(t *testing.T) {
	if known.Bug(t, "1 message and 10 s were charged as 2 and 20") {
		return
	}
	n := newNetwork(t)
	n.undated = true
	n.replay(t, 1)
}

func TestAnUndatedCopyDoesNotFollowItsIMSIToTheNextHolder(t *testing.T) {
	if known.Bug(t, `bob has paid \d+ for ada's event`) {
		return
	}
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
}

func TestARollbackToRelease120ChargesABegunKilobyteOnce(t *testing.T) {
	earlier := filepath.Join(release120(t), "v1")
	if known.Bug(t, `"charged":10,"balance":80`) {
		return
	}
	book := withAda(t, "v1", 100)
	ask(book, "initial", 7, 0, octets(1, 0)).OK(credit(10, 90, tariff.Grant{}))
	book.Upgrade(earlier)
	ask(book, "update", 7, 1, octets(999, 0)).OK(credit(0, 90, tariff.Grant{}))
}

func TestAnUndatedUpdateUnderAUsedNumberIsChargedOrRefused(t *testing.T) {
	if known.Bug(t, "reports of 10 and 20 s were accepted, and charged as 10") {
		return
	}
	n := newNetwork(t)
	n.undated = true
	n.send(n.request("initial", 1, 0, seconds(0, 10))).OK(nil)
	n.send(n.request("update", 1, 1, seconds(10, 20))).OK(nil)
	n.wait(6 * time.Minute)
	got := n.send(n.request("update", 1, 1, seconds(20, 20)))
	if used := ada(n.Book).VoiceUsed; got.Outcome == "ok" && used != 30 {
		t.Errorf("reports of 10 and 20 s were accepted, and charged as %d", used)
	}
}

func TestALateCopyOfAnEventThatLackedCreditIsNotCharged(t *testing.T) {
	if known.Bug(t, "the copy of a refused message was charged") {
		return
	}
	book := sdktest.Start(t, "../v1")
	book.Call("open", tariff.Lookup{Account: "ada"}).OK(nil)
	event := tariff.CreditRequest{
		Account: "ada", Kind: "event", Session: 7, Made: uint32(book.Now().Unix()), Kept: 300, Services: []tariff.ServiceUse{oneText},
	}
	if book.Call("credit_control", event); ada(book).SMSUsed != 0 {
		t.Fatal("an empty account sent a message")
	}
	book.Call("topup", tariff.Payment{Account: "ada", Amount: 1_000_000}).OK(nil)
	book.Advance(6 * time.Minute)
	if book.Call("credit_control", event); ada(book).SMSUsed != 0 {
		t.Error("the copy of a refused message was charged")
	}
}

func TestAnIMSIFromBeforeV6IsNotGivenAway(t *testing.T) {
	if known.Bug(t, `want declined imsi_taken\s+got ok`) {
		return
	}
	book := sdktest.Start(t, "../v5")
	book.Call("provision", `{"first": 1, "count": 2}`).OK(nil)
	book.Upgrade("../v6")
	book.Call("swap_sim", tariff.Swap{Account: "2", IMSI: statement(book, "1").IMSI}).Declined("imsi_taken")
}

func TestAChargeDuringARollbackWithinRelease130PutsOffTheExpiry(t *testing.T) {
	v5, v6 := filepath.Join(release130(t), "v5"), filepath.Join(release130(t), "v6")
	if known.Bug(t, "her credit has expired 66 days after a message") {
		return
	}
	if book := chargedUnseen(t, v5, v6); ada(book).Balance == 0 {
		t.Error("her credit has expired 66 days after a message")
	}
}

func TestARenewalMissedUnderRelease130PaysThePriceOfItsTime(t *testing.T) {
	v5 := filepath.Join(release130(t), "v5")
	if known.Bug(t, "renewed 8500000") {
		return
	}
	book := missedARenewal(t, v5)
	book.Upgrade("../v7")
	book.Advance(day)
	expectEvents(t, book, "2030-01-07 renewed 8000000 34000000")
}
