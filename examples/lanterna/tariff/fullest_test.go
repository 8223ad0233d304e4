package tariff_test

import (
	"math"
	"path/filepath"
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

// fullest returns a book whose one account has all the sessions and events that it may, with hashes for ids as a gateway gives them.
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
	for session := range uint64(16) {
		book.Call("credit_control", wideRequest("event", 1000+session, 0, wide(1, 0, 1))).OK(nil)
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
		wideRequest("update", 3, 66, wide(tariff.MaxServices, 1e10, 1e6)),
		wideRequest("event", 999, 0, wide(tariff.MaxServices, 0, 1e9)),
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
	for _, c := range []struct{ used, first int64 }{{1e10 + 1000, 1e10 + 1000}, {3e9, 3e9}, {1e6, 6e11}, {1000, 1000}} {
		for _, group := range []uint32{0, ownGroup} {
			longestJoinedRequest(t, group, c.used, c.first)
		}
	}
}

// ownGroup has one of the reservations of longestJoinedRequest.
const ownGroup = math.MaxUint32 - 16*4 - 15

// longestJoinedRequest has a session that got 64 reservations under release 1.1.0 overshoot one or report under other names, so that every entry borrows.
func longestJoinedRequest(t *testing.T, group uint32, used, first int64) {
	book := sdktest.Start(t, filepath.Join(release110(t), "v5"))
	book.Call("provision", `{"first": 1, "count": 1, "pooled_every": 1}`).OK(nil)
	book.Call("topup", `{"account": "1", "amount": 1000000000000}`).OK(nil)
	send := func(kind string, session uint64, number uint32, entries []tariff.ServiceUse) {
		for i := range entries {
			entries[i].Group, entries[i].Part = math.MaxUint32-16*(number%65)-uint32(i), 0
		}
		r := undated(wideRequest(kind, session, number, entries))
		r.Zone = []string{"europe", "world"}[number%2]
		book.Call("credit_control", r).OK(nil)
	}
	for session := range uint64(256) {
		send("initial", session, 0, nil)
		send("update", session, 65, wide(1, 200, 0))
	}
	for batch := range uint32(16) {
		if batch == 0 {
			for _, offer := range []string{"data-day", "data-week", "data-month", "talk-month", "text-month"} {
				book.Call("buy", tariff.Order{Account: "1", Offer: offer}).OK(nil)
			}
		}
		send("update", uint64(3-batch/4), 66+batch%4, wide(16, 0, 1e10))
	}
	for id := range uint64(64) {
		book.Call("usage", tariff.Report{Account: "1", ID: 1<<52 + id, Service: "data", Want: 1e5})
	}
	book.Upgrade("../from110/v5")
	for number := range uint32(2) {
		entries := wide(tariff.MaxServices, used, 1e12)
		for i := range entries {
			if entries[i].Group = group; group == ownGroup {
				entries[i].Part = 0
			}
		}
		entries[0].Group, entries[0].Part, entries[0].Used = ownGroup, 0, first // it has a grant of its own
		entries[1].Group = 0
		if fuel := book.Call("credit_control", wideRequest("update", 0, 70+number, entries)).OK(nil).Fuel; fuel > 950_000 {
			t.Errorf("with %d octets each, a request took %d fuel", used, fuel)
		}
	}
}

// While gateways are replaced, a session holds 64 reservations: the older half bought, and the newer bundled. Its longest request
// is overtaken by those that ask for the newer half and end the older. Every entry borrows and exchanges, and then 32 are granted.
func TestTheLongestOvertakenRequestFitsTheFuel(t *testing.T) {
	for _, c := range []struct{ from, to string }{{"v1", "v2"}, {"v2", "v3"}, {"v4", "v5"}} {
		book := sdktest.Start(t, "../"+c.from)
		book.Call("provision", `{"first": 1, "count": 1, "pooled_every": 1}`).OK(nil)
		book.Call("topup", `{"account": "1", "amount": 1000000000000}`).OK(nil)
		send := func(session uint64, number uint32, zone string, entries []tariff.ServiceUse) {
			r := wideRequest("update", session, number, entries)
			r.Zone = zone
			book.Call("credit_control", r).OK(nil)
		}
		named := func(from, n int, used, want int64) []tariff.ServiceUse {
			entries := wide(n, used, want)
			for i := range entries {
				entries[i].Group, entries[i].Part = math.MaxUint32-uint32(from+i), math.MaxUint64
			}
			return entries
		}
		for session := range uint64(256) {
			book.Call("credit_control", wideRequest("initial", 255-session, 0, nil)).OK(nil)
			send(255-session, 65, "home", wide(1, 200, 0))
		}
		book.Call("credit_control", undated(wideRequest("update", 1, 66, nil))).OK(nil)
		for i := range 8 {
			send(0, uint32(66+i), "world", named(4*i, 4, 0, 1e8))
		}
		for _, offer := range []string{"data-week", "data-month", "talk-month", "text-month"} {
			book.Call("buy", tariff.Order{Account: "1", Offer: offer}).OK(nil)
		}
		send(0, 75, "home", named(32, 32, 0, 1e8))
		for session := range uint64(6) {
			send(2+session, 66, "home", wide(32, 0, 1e11))
		}
		send(0, 76, "world", named(0, 32, 1000, 0))
		if err := book.Activate("../" + c.to); err != nil {
			t.Fatal(err)
		}

		late := wideRequest("update", 0, 74, wide(tariff.MaxServices, 15e6+200, 0))
		for i := range late.Services {
			late.Services[i].Group, late.Services[i].Part = 0, single(uint64(i))
			late.Former = append(late.Former, 1+uint32(i))
			if i >= tariff.MaxServices-32 {
				late.Services[i].Want = 1e6
			}
		}
		if fuel := book.Call("credit_control", late).OK(nil).Fuel; fuel > 950_000 {
			t.Errorf("under %s, it took %d fuel", c.to, fuel)
		}
	}
}
