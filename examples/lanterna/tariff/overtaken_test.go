package tariff_test

import (
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
)

func TestAReportThatIsOvertakenByAnyNumberIsChargedOrRefused(t *testing.T) {
	for _, withoutDate := range []bool{false, true} {
		n := newNetwork(t)
		n.undated = withoutDate
		n.send(n.request("initial", 7, 0, seconds(0, 10))).OK(nil)
		report := n.request("update", 7, 1, seconds(10, 0))
		n.send(n.request("update", 7, 66)).OK(nil)
		if !withoutDate {
			n.send(report).OK(credit(15_000, 4_985_000, tariff.Grant{}))
			n.wait(5 * time.Minute)
		}
		n.send(report).Declined("too_late")
	}
}

// Part 12 is services 1 and 2 together. The account has a bundle and no money. Request 1 never comes in the first two cases.
func TestAGrantThatIsOverDoesNotKeepAServiceFromASharedOne(t *testing.T) {
	type uses = []tariff.ServiceUse
	for name, requests := range map[string]map[uint32]uses{
		"it awaits an overtaken request": {0: {inGroup(1, 0, 60)}, 2: {inGroup(1, 60, 0), inGroup(12, 0, 11_940)}},
		"the shared one is as old":       {0: {inGroup(1, 0, 60), inGroup(12, 0, 11_940)}, 2: {inGroup(1, 60, 0)}},
		"it was given back jointly":      {0: {inGroup(1, 0, 60), inGroup(2, 0, 60)}, 1: {}, 2: {inGroup(12, 0, 12_000)}},
	} {
		t.Run(name, func(t *testing.T) {
			book := withAda(t, "v1", 6_000_000)
			book.Call("buy", `{"account": "ada", "offer": "talk-month"}`).OK(nil)
			for number, kind := range []string{"initial", "update", "update"} {
				if entries, comes := requests[uint32(number)]; comes {
					ask(book, kind, 7, uint32(number), entries...).OK(nil)
				}
			}
			ask(book, "update", 7, 3, inGroup(1, 6000, 0)).OK(nil)
			requirePaid(t, book)
		})
	}
}
