package tariff_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// inGroup is an entry of voice, for one part of a rating group.
func inGroup(part uint64, used, want int64) tariff.ServiceUse {
	return tariff.ServiceUse{Group: 1, Part: part, Service: "voice", Used: used, Want: want}
}

// single is the part of just one service.
func single(service uint64) uint64 { return 1<<32 + service }

// spendTheRest has another session take and use all that the account has free.
func spendTheRest(book *sdktest.Book) {
	var rest tariff.Granted
	talk(book, 99, 0, 1e9).Reply.Decode(&rest)
	talk(book, 99, rest.Granted, 0).OK(nil)
}

// Part 12 is services 1 and 2 together. In one of the two orders, service 1's report takes the cover of service 3.
func TestAnEndedGrantMakesUpForALoan(t *testing.T) {
	for _, parts := range [][2]uint64{{3, 12}, {12, 3}} {
		book := withAda(t, "v1", 20*1500)
		ask(book, "initial", 7, 0, inGroup(parts[0], 0, 10), inGroup(parts[1], 0, 10)).OK(nil)
		ask(book, "update", 7, 1, inGroup(1, 10, 0)).OK(nil)
		ask(book, "update", 7, 2, inGroup(12, 0, 0)).OK(nil)
		spendTheRest(book)
		ask(book, "update", 7, 3, inGroup(3, 10, 0)).OK(nil)
		requirePaid(t, book)
		same(t, "reservations", ada(book).Reservations)
	}
}

func TestAServiceThatOverrunsItsGrantLeavesItsNeighboursAlone(t *testing.T) {
	book := withAda(t, "v1", 1_000_000)
	ask(book, "initial", 7, 0, inGroup(single(1), 0, 10), inGroup(single(2), 0, 10)).OK(nil)
	neighbours := ada(book).Reservations[0]
	ask(book, "update", 7, 1, inGroup(single(2), 15, 0)).OK(credit(22_500, 977_500, tariff.Grant{}))
	same(t, "reservations", ada(book).Reservations, neighbours)
}

// Grants go to the whole group, to pairs of its services and to single ones, and are reported on under any name that fits.
// Requests cross, the peak begins, a bundle expires, and whatever is released is spent at once.
func TestAGroupsGrantsArePaidHoweverTheyAreReported(t *testing.T) {
	// A service that has a grant of its own shares none, so parts 1 to 4 only report.
	names := map[uint64][]uint64{0: {0, 1, 3, 12, 5}, 12: {12, 1, 2, 0}, 34: {34, 3, 4, 0}, 5: {5, 5, 0}, 6: {6, 1256}}
	parts := []uint64{0, 12, 34, 5, 6}
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 2))
		book := withAda(t, []string{"v2", "v4"}[seed%2], 5_000_000)
		book.Advance(20*time.Hour + 5*time.Minute)
		book.Call("buy", `{"account": "ada", "offer": "talk-month"}`).OK(nil)
		charge(book, "voice", 11_900, "").OK(nil)
		book.Advance(30*day - 10*time.Minute)
		ask(book, "initial", 7, 0).OK(nil)

		left, until := map[uint64]int64{}, map[uint64]time.Time{}
		var number uint32
		var delayed []tariff.CreditRequest
		next := func(use tariff.ServiceUse) tariff.CreditRequest {
			if number++; slices.Contains(parts, use.Part) {
				left[use.Part] = 0
			}
			return tariff.CreditRequest{Account: "ada", Kind: "update", Session: 7, Number: number, Services: []tariff.ServiceUse{use}}
		}
		for range 30 {
			book.Advance(time.Duration(random.IntN(60)) * time.Second)
			for range 5 {
				part := parts[random.IntN(len(parts))]
				if !book.Now().Before(until[part]) || left[part] == 0 {
					book.Call("topup", tariff.Payment{Account: "ada", Amount: 30_000}).OK(nil)
					left[part], until[part] = grantOf(book.Call("credit_control", next(inGroup(part, 0, 40)))), book.Now().Add(300*time.Second)
				} else {
					used := left[part] >> random.IntN(3)
					left[part] -= used
					if r := next(inGroup(names[part][random.IntN(len(names[part]))], used, 0)); random.IntN(4) == 0 {
						delayed = append(delayed, r)
					} else {
						book.Call("credit_control", r).OK(nil)
					}
				}
				spendTheRest(book)
			}
			for ; len(delayed) > 0; delayed = delayed[1:] {
				book.Call("credit_control", delayed[0]).OK(nil)
			}
			// Usage with no cover would be paid with money that is held for other grants.
			account := ada(book)
			for _, r := range account.Reservations {
				account.Balance -= r.Held
			}
			if unpaid := account.Overrun - min(0, account.Balance); unpaid > 0 {
				t.Fatalf("seed %d: %d has no cover after request %d", seed, unpaid, number)
			}
		}
	}
}

// The account is the fullest. Each entry draws or borrows, and asks for more.
func TestTheMostEntriesFitInACommandsFuel(t *testing.T) {
	for name, parts := range map[string]struct{ first, count uint64 }{"own": {0, 32}, "borrowed": {32, 256}, "mixed": {0, 256}} {
		for _, used := range []int64{1e6, 1.5e10, 1e12} {
			for _, usages := range []uint64{0, 64} {
				for _, broke := range []bool{false, true} {
					book := fullest(t, "v2", usages)
					if broke {
						book.Call("usage", tariff.Report{Account: "1", Service: "sms", Used: 1e9}).OK(nil)
					}
					entries := wide(tariff.MaxServices, used, 1e6)
					for i := range entries {
						entries[i].Part = math.MaxUint64 - parts.first - uint64(i)%parts.count
					}
					fuel := book.Call("credit_control", wideRequest("update", 3, 66, entries)).OK(nil).Fuel
					t.Logf("%s, %d octets each, beside %d usages, broke %v: %d fuel", name, used, usages, broke, fuel)
				}
			}
		}
	}
}

// The account has money for two kilobytes. One goes to services 1 and 2 together, and between their reports another group uses what the first has paid for.
func TestAKilobyteThatIsReportedInPiecesStaysCovered(t *testing.T) {
	book := withAda(t, "v1", 20)
	entry := func(group uint32, part uint64, used, want int64) tariff.ServiceUse {
		return tariff.ServiceUse{Group: group, Part: part, Service: "data", Used: used, Want: want}
	}
	ask(book, "initial", 7, 0, entry(1, 12, 0, 1000), entry(2, 0, 0, 1000)).OK(nil)
	ask(book, "update", 7, 1, entry(1, 1, 1, 0)).OK(nil)
	granted := grantOf(ask(book, "update", 7, 2, entry(2, 0, 999, 1000)))
	ask(book, "termination", 7, 3, entry(1, 2, 999, 0), entry(2, 0, granted, 0)).OK(nil)
	requirePaid(t, book)
}
