package main

import (
	"testing"

	"example.com/rulebook/sdk/sdktest"
)

func TestAnIncidentIsPaidOnce(t *testing.T) {
	book := sdktest.Start(t, ".")
	rest := `{"account": "bo", "amount": 1, "incident": "c", "covers": ["version-2.2"], "after": ["a"]}`
	book.Call("adjust", rest).Declined("out_of_turn")
	book.Call("adjust", `{"account": "bo", "amount": 3, "incident": "a", "covers": ["version-2"]}`).OK(nil)
	book.Call("adjust", `{"account": "bo", "amount": 3, "incident": "b", "covers": ["version-2", "version-3"]}`).Declined("already_adjusted")
	book.Call("adjust", rest).OK(nil)
	book.Call("adjust", rest).Declined("already_adjusted")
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
