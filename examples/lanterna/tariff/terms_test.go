package tariff_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
)

func TestAGrantKeepsItsTermsThroughADearerVersionAndZone(t *testing.T) {
	book := withAda(t, "v2", 160_000)
	ask(book, "initial", 7, 0, seconds(0, 60)).OK(nil)
	talk(book, 1, 0, 60).OK(`{"granted": 60, "balance": 160000}`)
	book.Upgrade("../v1")
	talk(book, 1, 60, 0).OK(`{"charged": 80000, "balance": 80000}`)
	abroad := tariff.CreditRequest{Account: "ada", Kind: "termination", Session: 7, Number: 1, Zone: "world", Services: []tariff.ServiceUse{seconds(30, 0)}}
	book.Call("credit_control", abroad).OK(credit(40_000, 40_000, tariff.Grant{}))
	requirePaid(t, book)
}

// A request that names no serving network counts as from home.
func TestAMinuteThatWasGrantedAbroadCostsItsPriceWhereverItIsReported(t *testing.T) {
	n := withSeconds(t, 1000)
	n.send(inWorld(n.request("initial", 7, 0, seconds(0, 60)))).OK(nil)
	n.send(n.request("termination", 7, 1, seconds(60, 0))).OK(credit(720_000, 780_000, tariff.Grant{}))
}

func TestAPriceCutAndANewBundleTakeEffectAtTheNextGrant(t *testing.T) {
	book := withAda(t, "v1", 6_000_000)
	ask(book, "initial", 7, 0, seconds(0, 60)).OK(nil)
	book.Upgrade("../v2")
	ask(book, "update", 7, 1, seconds(60, 60)).OK(credit(90_000, 5_910_000, tariff.Grant{Units: 60}))
	book.Call("buy", `{"account": "ada", "offer": "talk-month"}`).OK(nil)
	ask(book, "update", 7, 2, seconds(60, 60)).OK(credit(80_000, 830_000, tariff.Grant{Units: 60}))
	ask(book, "termination", 7, 3, seconds(60, 0)).OK(credit(0, 830_000, tariff.Grant{}))
}

// Service 2 is granted a bundle's last 300 s at home, and reports from the world. Service 1 is granted 300 s in the world, and reports at home.
func TestBundledUnitsStayWithTheServiceThatReservedThem(t *testing.T) {
	n := withSeconds(t, 12_000)
	n.Call("buy", `{"account": "ada", "offer": "talk-month"}`).OK(nil)
	charge(n.Book, "voice", 11_700, "").OK(nil)
	n.send(n.request("initial", 7, 0, inGroup(single(2), 0, 300))).OK(nil)
	n.send(inWorld(n.request("update", 7, 1, inGroup(single(1), 0, 300)))).OK(nil)
	n.send(n.request("update", 7, 2, inGroup(single(1), 300, 0))).OK(credit(300*12_000, 8_400_000, tariff.Grant{}))
	n.send(inWorld(n.request("termination", 7, 3, inGroup(single(2), 300, 0)))).OK(credit(0, 8_400_000, tariff.Grant{}))
}

func TestUsageLeavesTheReservationsOfASessionAlone(t *testing.T) {
	book := withAda(t, "v1", 1_000_000)
	ask(book, "initial", 7, 0, seconds(0, 10), seconds(0, 10)).OK(nil)
	before := ada(book).Reservations
	talk(book, before[0].ID, 5, 0).OK(nil)
	same(t, "reservations", ada(book).Reservations, before...)
}

func TestAReportOnOneServiceDrawsOnTheGrantToItsGroup(t *testing.T) {
	book := withAda(t, "v1", 3_000_000)
	book.Call("buy", `{"account": "ada", "offer": "data-week"}`).OK(nil)
	ask(book, "initial", 7, 0, octets(0, 1_000_000_000)).OK(nil)
	ask(book, "update", 7, 1, tariff.ServiceUse{Group: 1, Part: single(5), Service: "data", Used: 1_000_000_000}).OK(nil)
	requirePaid(t, book)
}

func TestATerminationLeavesCoverForTheReportThatItOvertook(t *testing.T) {
	book := withAda(t, "v1", 15_000)
	ask(book, "initial", 7, 0, seconds(0, 10)).OK(nil)
	ask(book, "termination", 7, 2, seconds(3, 0)).OK(nil)
	for session := range uint64(8) {
		ask(book, "initial", 10+session, 0).OK(nil)
		ask(book, "termination", 10+session, 1).OK(nil)
	}
	ask(book, "initial", 8, 0, seconds(0, 10)).Declined("insufficient_funds")
	ask(book, "update", 7, 1, seconds(5, 0)).OK(credit(7500, 3000, tariff.Grant{}))
	same(t, "reservations", ada(book).Reservations)
}

// Sessions use no more than they were granted, and their requests cross, while the peak begins, a bundle expires and the money runs out.
func TestWhatWasGrantedIsAlwaysPaid(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		book := withAda(t, []string{"v2", "v4"}[seed%2], 1_000_000+random.Int64N(3_000_000))
		book.Advance(20*time.Hour - time.Minute)
		book.Call("buy", `{"account": "ada", "offer": "data-day"}`).OK(nil)
		book.Advance(day - time.Minute)

		type quota struct {
			session uint64
			entry   int
		}
		entries := []tariff.ServiceUse{{Group: 1, Service: "data"}, {Group: 2, Part: single(1), Service: "data"}, {Group: 2, Part: single(2), Service: "data"}, {Group: 3, Service: "voice"}}
		left, numbers := map[quota]int64{}, map[uint64]uint32{}
		var flying []tariff.CreditRequest
		deliver := func(i int) {
			r := flying[i]
			flying = slices.Delete(flying, i, i+1)
			var reply tariff.Credit
			book.Call("credit_control", r).OK(nil).Reply.Decode(&reply)
			if r.Number+1 == numbers[r.Session] { // otherwise the network has moved on
				use := r.Services[0]
				use.Used, use.Want = 0, 0
				left[quota{r.Session, slices.IndexFunc(entries, func(e tariff.ServiceUse) bool { return reflect.DeepEqual(e, use) })}] = reply.Grants[0].Units
			}
		}
		for session := range uint64(3) {
			ask(book, "initial", session, 0).OK(nil)
			numbers[session] = 1
		}
		for range 140 {
			book.Advance(2 * time.Second)
			q := quota{random.Uint64N(3), random.IntN(len(entries))}
			use := entries[q.entry]
			use.Used, use.Want = left[q]>>random.IntN(2), 1+random.Int64N(map[string]int64{"data": 1e8, "voice": 300}[use.Service])
			left[q] = 0
			zone := []string{"", "", "europe", "world"}[random.IntN(4)]
			flying = append(flying, tariff.CreditRequest{Account: "ada", Kind: "update", Session: q.session, Number: numbers[q.session], Zone: zone, Services: []tariff.ServiceUse{use}, Kept: 300})
			numbers[q.session]++
			for len(flying) > random.IntN(5) {
				deliver(random.IntN(len(flying)))
			}
		}
		if unpaid := ada(book).Overrun; unpaid > 0 {
			t.Errorf("seed %d: %d is unpaid", seed, unpaid)
		}
	}
}
