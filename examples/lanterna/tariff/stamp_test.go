package tariff_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/sdk/sdktest"
)

// Release 1.5.0's 5G gateway dates an event by its own time, and this one by its steady time, with the other as its stamp.
// Whichever has the first copy, and whichever rules have the second, the event is paid for once.
func TestAnEventWithTwoDatesIsChargedOnce(t *testing.T) {
	old := filepath.Join(lanternaAt(t, "1944ce245b5f4c5101a6cd48b1d08079a34fe376"), "v1")
	for _, skew := range []int64{-600, 600} {
		for _, between := range []uint64{0, 300} { // the latter leaves no trace
			for history := range 4 {
				rollsBack, newFirst := history&1 != 0, history&2 != 0
				t.Run(fmt.Sprint(skew, between, rollsBack, newFirst), func(t *testing.T) {
					book := sdktest.Start(t, old)
					book.Call("open", tariff.Lookup{Account: "1"})
					book.Call("topup", tariff.Payment{Account: "1", Amount: 1e9})
					book.Upgrade("../v1")
					event := func(id uint64) tariff.CreditRequest {
						return tariff.CreditRequest{
							Account: "1", Kind: "event", Session: id, Made: uint32(book.Now().Unix()), Kept: 300,
							Former: []uint32{1}, Services: []tariff.ServiceUse{{Service: "sms", Want: 1}},
						}
					}
					first, second := event(1000), event(1000)
					second.Services = append(second.Services, tariff.ServiceUse{Part: tariff.StampPart + uint64(second.Made)})
					if second.Made = uint32(int64(second.Made) + skew); newFirst {
						first, second = second, first
					}
					if ran := book.Call("credit_control", first); ran.Outcome != "ok" {
						t.Fatal(ran.Reason)
					}
					book.Advance(20 * time.Minute)
					for id := range between {
						book.Call("credit_control", event(id))
					}
					if rollsBack {
						book.Rollback()
					}
					if ran := book.Call("credit_control", second); ran.Outcome != "declined" {
						t.Errorf("the copy is %s", ran.Outcome)
					}
				})
			}
		}
	}
}

// The later dates of forgotten events cover the earlier dates of those that are still to come.
func TestABusyAccountServesEventsWhoseTwoDatesAreAlwaysApart(t *testing.T) {
	if known.Bug(t, "is declined too_late") {
		return
	}
	book := sdktest.Start(t, "../v1")
	book.Call("open", tariff.Lookup{Account: "1"})
	book.Call("topup", tariff.Payment{Account: "1", Amount: 1e9})
	for id := range uint64(400) {
		now := book.Now().Unix()
		ran := book.Call("credit_control", tariff.CreditRequest{
			Account: "1", Kind: "event", Session: id, Made: uint32(now - 305), Kept: 300, Former: []uint32{1},
			Services: []tariff.ServiceUse{{Service: "sms", Want: 1}, {Part: tariff.StampPart + uint64(now)}},
		})
		if ran.Outcome != "ok" {
			t.Fatalf("event %d is %s %s", id, ran.Outcome, ran.Reason)
		}
		book.Advance(time.Second)
	}
}
