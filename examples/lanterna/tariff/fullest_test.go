package tariff_test

import (
	"math"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// wide returns entries whose numbers take the most bytes.
func wide(n int, used, want int64) (entries []tariff.ServiceUse) {
	for i := range n {
		entries = append(entries, tariff.ServiceUse{Group: math.MaxUint32, Part: math.MaxUint64 - uint64(i%32), Service: "data", Used: used, Want: want})
	}
	return entries
}

func wideRequest(kind string, session uint64, number uint32, entries []tariff.ServiceUse) tariff.CreditRequest {
	return tariff.CreditRequest{
		Account: "1", Kind: kind, Session: math.MaxUint64 - session, Number: 1<<31 + number, Zone: "europe", Services: entries, Made: uint32(start), Kept: 3600,
	}
}

// fullest returns a book whose one account has all the sessions that it may, with hashes for ids as a gateway gives them.
// It holds 256 reservations of sessions, half of them 100 s older than the rest, and so many of `usage`.
func fullest(t *testing.T, version string, usages uint64) *sdktest.Book {
	book := sdktest.Start(t, "../"+version)
	book.Call("provision", `{"first": 1, "count": 1, "pooled_every": 1}`).OK(nil)
	for i := range uint64(260) {
		session, kind, entries := 259-i, "update", wide(1, 200, 0)
		switch {
		case session >= 256:
			kind = "termination"
		case session < 8:
			entries = wide(32, 200, 1e11)
		}
		if session == 3 {
			book.Advance(100 * time.Second)
		}
		book.Call("credit_control", wideRequest("initial", session, 0, nil)).OK(nil)
		book.Call("credit_control", wideRequest(kind, session, 65, entries)).OK(nil)
	}
	for id := range usages {
		book.Call("usage", tariff.Report{Account: "1", ID: math.MaxUint64 - id, Service: "data", Want: 1e8}).OK(nil)
	}
	return book
}

// Each request is the first to touch the record after an upgrade, so it must also convert it.
func TestTheFullestAccountFitsTheLimits(t *testing.T) {
	ofWholeGroup := wide(64, 1e12, 1e9)
	for i := range ofWholeGroup {
		ofWholeGroup[i].Part = 0
	}
	for _, request := range []tariff.CreditRequest{
		wideRequest("update", 3, 66, wide(64, 6e10, 1e9)),
		wideRequest("update", 3, 66, ofWholeGroup),
		wideRequest("termination", 3, 66, wide(64, 6e10, 1e9)),
		wideRequest("update", 999, 66, wide(64, 6e10, 1e9)),
		wideRequest("event", 999, 0, wide(64, 0, 1e9)),
	} {
		for _, c := range []struct {
			from, to string
			usages   uint64        // with none, there is room to grant
			wait     time.Duration // for half of the reservations to expire
		}{{"v2", "v3", 64, 0}, {"v4", "v5", 0, 0}, {"v4", "v5", 64, 0}, {"v2", "v3", 64, 250 * time.Second}, {"v4", "v5", 64, 250 * time.Second}} {
			book := fullest(t, c.from, c.usages)
			book.Advance(c.wait)
			if err := book.Activate("../" + c.to); err != nil {
				t.Fatal(err)
			}
			book.Call("credit_control", request).OK(nil)
			book.Call("account", `{"account": "1"}`).OK(nil)
		}
	}
}
