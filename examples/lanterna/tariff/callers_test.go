package tariff_test

import (
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// madeNow returns a request of Ada's, as a gateway would send it.
func madeNow(book *sdktest.Book, kind string, session uint64, number uint32, entries ...tariff.ServiceUse) tariff.CreditRequest {
	return tariff.CreditRequest{Account: "ada", Kind: kind, Session: session, Number: number, Services: entries, Made: uint32(book.Now().Unix()), Kept: 300}
}

func TestNoCopyIsChargedUnderAnotherCallersName(t *testing.T) {
	for _, count := range []uint64{1, 17, 70, 300} {
		book := withAda(t, "v1", 9_000_000)
		var sent []tariff.CreditRequest
		send := func(r tariff.CreditRequest) {
			book.CallAs("network", "credit_control", r).OK(nil)
			sent = append(sent, r)
		}
		send(madeNow(book, "initial", 999, 0))
		for i := range count {
			send(madeNow(book, "event", i, 0, seconds(0, 1)))
			send(madeNow(book, "initial", 1000+i, 0, seconds(0, 1)))
			send(madeNow(book, "termination", 1000+i, 1, seconds(1, 0)))
			send(madeNow(book, "update", 2000+i, 1, seconds(1, 0))) // of no session
			send(madeNow(book, "update", 999, uint32(1+i), seconds(1, 0)))
			book.Advance(time.Second)
		}
		rand.New(rand.NewPCG(count, 0)).Shuffle(len(sent), func(i, j int) { sent[i], sent[j] = sent[j], sent[i] })
		for turn, caller := range []string{"network-2", "network-3"} {
			book.CallAs(caller, "credit_control", madeNow(book, "event", 500, uint32(turn), seconds(0, 1))).OK(nil)
			book.CallAs(caller, "credit_control", madeNow(book, "initial", uint64(600+turn), 0, seconds(1, 0))).OK(nil)
			for _, r := range sent {
				book.CallAs(caller, "credit_control", r)
			}
			book.Advance(time.Second)
		}
		if got, want := ada(book).VoiceUsed, int64(4*count+4); got != want {
			t.Errorf("%d s were charged as %d", want, got)
		}
	}
}

func TestAnotherRequestUnderAUsedNumberIsDeclined(t *testing.T) {
	book := withAda(t, "v1", 1_000_000)
	var last tariff.CreditRequest
	for number, kind := range []string{"initial", "update", "update"} {
		last = madeNow(book, kind, 7, uint32(number), seconds(1, 0))
		book.Call("credit_control", last).OK(nil)
	}
	book.Advance(370 * time.Second)
	delayed := madeNow(book, "update", 7, 2, seconds(9, 0))
	book.Advance(time.Hour)
	book.Call("credit_control", delayed).Declined("number_reused")

	book.Call("credit_control", madeNow(book, "event", 8, 0, seconds(0, 1))).OK(nil) // so the account has run one as new
	for _, r := range []tariff.CreditRequest{
		madeNow(book, "update", 7, 1, seconds(9, 0)),
		madeNow(book, "update", 7, 2, seconds(9, 0)),
		undated(madeNow(book, "termination", 7, 2, seconds(9, 0))),
	} {
		book.Call("credit_control", r).Declined("number_reused")
	}
	book.Call("credit_control", last).OK(credit(0, 994_000, tariff.Grant{}))
}

func TestACopyFromAFastClockReusesNoNumber(t *testing.T) {
	book := withAda(t, "v1", 1_000_000)
	book.Call("credit_control", madeNow(book, "initial", 7, 0)).OK(nil)
	update := madeNow(book, "update", 7, 1, seconds(9, 0))
	update.Made += 600
	for range 3 {
		book.Call("credit_control", update).OK(nil)
		book.Advance(6 * time.Minute)
	}
	if got := ada(book).VoiceUsed; got != 9 {
		t.Errorf("9 s were charged as %d", got)
	}
}

func TestAFastEventStopsNoSessionUnderANewName(t *testing.T) {
	book := withAda(t, "v1", 1_000_000)
	event := madeNow(book, "event", 99, 0, seconds(0, 1))
	event.Made += 3600
	book.CallAs("network", "credit_control", event).OK(nil)
	for session := range uint64(6) {
		book.CallAs("network", "credit_control", madeNow(book, "initial", session, 0)).OK(nil)
		book.CallAs("network", "credit_control", madeNow(book, "termination", session, 1)).OK(nil)
	}
	book.CallAs("network", "credit_control", madeNow(book, "initial", 7, 0)).OK(nil)
	book.Advance(time.Second)
	book.CallAs("network-2", "credit_control", madeNow(book, "update", 7, 1, seconds(60, 0))).OK(nil)
	book.CallAs("network-2", "credit_control", madeNow(book, "initial", 8, 0)).OK(nil)
}

func TestAnUndatedUpdateUnderAUsedNumberIsChargedOrRefused(t *testing.T) {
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

// copiedAcrossTheUpgrade sends messages under earlier rules, and copies under these and another name. It returns how many were charged.
func copiedAcrossTheUpgrade(t *testing.T, earlier string, messages uint64, wait time.Duration) int64 {
	n := networkUnder(t, earlier)
	n.Call("topup", `{"account": "ada", "amount": 50000000}`).OK(nil)
	for session := range messages {
		n.send(n.request("event", session, 0, oneText)).OK(nil)
	}
	convert(n.Book, "v1")
	n.Advance(wait)
	for session := range messages {
		n.CallAs("another", "credit_control", n.request("event", session, 0, oneText))
	}
	return ada(n.Book).SMSUsed
}

func TestACopyUnderAnUnrelatedNameIsNotChargedAgainJustAfterTheUpgrade(t *testing.T) {
	for _, release := range []string{release130(t), release140(t)} {
		for messages, wait := range map[uint64]time.Duration{16: 0, 17: 0, 40: 5 * time.Minute, 300: 0} {
			if used := copiedAcrossTheUpgrade(t, filepath.Join(release, "v1"), messages, wait); used != int64(messages) {
				t.Errorf("%d messages were charged as %d", messages, used)
			}
		}
	}
}

func TestTheFirstTermsStayUntilTheyAreReplaced(t *testing.T) {
	for _, version := range []string{"../v1", "../v6"} {
		book, key := sdktest.Start(t, version), tariff.Lookup{Account: tariff.TermsKey}
		store := func(caller, kind string, hash uint64) sdktest.Answer {
			return book.CallAs(caller, "credit_control", tariff.CreditRequest{Account: key.Account, Kind: kind, Session: hash})
		}
		book.Call("balance", key).Declined("unknown_account")
		store("a", "terms", 7).OK(nil)
		store("b", "terms", 7).OK(nil)
		store("b", "terms", 8).Declined("other_terms")
		store("b", "event", 8).Declined("bad_account")
		book.Call("topup", tariff.Payment{Account: key.Account, Amount: 1}).Declined("bad_account")
		book.Call("balance", key).Declined("stored_terms").Reply.Is(`{"balance": 7}`)
		store("b", "new_terms", 8).OK(nil)
		book.Call("balance", key).Declined("stored_terms").Reply.Is(`{"balance": 8}`)
	}
}

func TestAUsedNumberIsDeclinedWhateverTheClockSays(t *testing.T) {
	for _, busy := range []bool{false, true} {
		for _, later := range []uint32{1, 365} {
			n := newNetwork(t)
			r := n.request("initial", 7, 0, seconds(55, 0))
			r.Made -= 270
			n.send(r).OK(nil)
			if n.wait(365 * time.Second); busy {
				n.bustle()
			}
			r.Made += later
			if got := n.send(r); got.Reason != "number_reused" && got.Reason != "too_late" {
				t.Errorf("one that is dated %d s later got %s %s", later, got.Outcome, got.Reason)
			}
		}
	}
}
