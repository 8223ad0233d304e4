package main

import (
	"testing"

	"example.com/rulebook/sdk/sdktest"
)

func TestAnIncidentIsPaidOnce(t *testing.T) {
	book := sdktest.Start(t, ".")
	book.Call("adjust", Adjustment{"bo", 4, "version-2"}).OK(nil)
	book.Call("adjust", Adjustment{"bo", 4, "version-2"}).Declined("already_adjusted")
	book.Call("add", Change{"bo", -5}).Declined("overdrawn")
	book.Call("add", Change{"bo", -4}).OK(nil)
}

func TestAnAccountCannotBeOverdrawn(t *testing.T) {
	book := sdktest.Start(t, ".")
	book.Call("add", `{"account": "ada", "amount": 5}`).OK(`{"balance": 5}`)
	book.Call("add", Change{"ada", -6}).Declined("overdrawn")
	book.Call("add", Change{"ada", -2}).OK(Account{3})
	book.Record("ada").Is(Account{3})
}
