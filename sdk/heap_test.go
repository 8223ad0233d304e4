package sdk_test

import (
	"testing"

	"example.com/rulebook/sdk/sdktest"
)

// The guest's own runtime does the counting. Every call starts from one image, so a call that reports
// as many objects as a call that does nothing has allocated none.
func TestTheNaturalWayStaysOffTheHeap(t *testing.T) {
	book := sdktest.Start(t, "testdata/natural/old")
	book.Call("put", `{"history": [{"note": "a", "amount": 1, "tags": ["x"]}, {"amount": 2}]}`).OK(nil)
	book.Upgrade("testdata/natural", sdktest.Force()) // which lacks put

	objects := func(v sdktest.Value) uint64 {
		var counted struct{ Objects uint64 }
		v.Decode(&counted)
		return counted.Objects
	}
	before := objects(book.Call("nothing", nil).OK(nil).Reply)
	expect := func(what string, want uint64, v sdktest.Value) {
		t.Helper()
		if got := objects(v) - before; got != want {
			t.Fatalf("%s allocated %d objects, want %d", what, got, want)
		}
	}
	expect("the control", 1, book.Call("allocate", nil).OK(nil).Reply)
	expect("a conversion", 0, book.Record("old").Value)
	expect("a decline", 0, book.Call("transfer", `{"from": "a", "to": "b", "amount": 5000}`).Declined("insufficient_funds").Reply)
	for range 100 {
		expect("a transfer", 0, book.Call("transfer", `{"from": "a", "to": "b", "note": "rent", "amount": 5}`).OK(nil).Reply)
	}
}
