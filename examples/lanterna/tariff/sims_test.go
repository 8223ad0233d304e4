package tariff_test

import (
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

func TestAnIMSIBelongsToTheFirstAccountThatRegistersIt(t *testing.T) {
	book := sdktest.Start(t, "../v6")
	book.Call("provision", `{"first": 1, "count": 2}`).OK(nil)
	var first struct{ IMSI string }
	book.Record("1").Decode(&first)
	book.Call("swap_sim", tariff.Swap{Account: "2", IMSI: first.IMSI}).OK(nil)
	book.Call("swap_sim", tariff.Swap{Account: "1", IMSI: first.IMSI}).Declined("imsi_taken")
	book.Call("swap_sim", tariff.Swap{Account: "1", IMSI: someIMSI}).OK(nil)
	book.Advance(day)
	var holder tariff.Holder
	book.Call("lookup", tariff.Card(first)).OK(nil).Reply.Decode(&holder)
	if holder.Account != "2" {
		t.Errorf("it belongs to %q", holder.Account)
	}
}
