package tariff_test

import (
	"slices"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// A kilobyte is paid for once, at its first octet.

// The account has money for two kilobytes. One goes to the group of services 1 and 2, and between their reports another group reports.
func TestAKilobyteThatIsReportedInPiecesStaysCovered(t *testing.T) {
	book := withAda(t, "v1", 20)
	entry := func(group uint32, part uint64, used, want int64) tariff.ServiceUse {
		return tariff.ServiceUse{Group: group, Part: part, Service: "data", Used: used, Want: want}
	}
	ask(book, "initial", 7, 0, entry(1, 0, 0, 1000), entry(2, 0, 0, 1000)).OK(nil)
	ask(book, "update", 7, 1, entry(1, single(1), 1, 0)).OK(nil)
	granted := grantOf(ask(book, "update", 7, 2, entry(2, 0, 999, 1000)))
	ask(book, "termination", 7, 3, entry(1, single(2), 999, 0), entry(2, 0, granted, 0)).OK(nil)
	requirePaid(t, book)
}

// The account has money for one kilobyte, which services 1 and 2 share. The termination overtakes the report
// of service 2. Then four more sessions end with a request missing, so the account forgets the first.
func TestAStrayReportPaysForNoKilobyteAgain(t *testing.T) {
	n := &network{Book: withAda(t, "v1", 10), now: start}
	entry := func(part uint64, used, want int64) tariff.ServiceUse {
		return tariff.ServiceUse{Group: 1, Part: part, Service: "data", Used: used, Want: want}
	}
	n.send(n.request("initial", 7, 0, entry(0, 0, 1000))).OK(nil)
	n.send(n.request("update", 7, 1, entry(single(1), 1, 0))).OK(nil)
	n.send(n.request("termination", 7, 3)).OK(nil)
	for session := range uint64(4) {
		n.send(n.request("initial", session, 0)).OK(nil)
		n.send(n.request("termination", session, 2)).OK(nil)
	}
	n.send(n.request("update", 7, 2, entry(single(2), 999, 0))).OK(nil)
	requirePaid(t, n.Book)
}

// Nothing is left of the session when the rest of its kilobyte is reported.
func TestAStrayReportWithNoReservationPaysForNoKilobyteAgain(t *testing.T) {
	n := newNetwork(t)
	n.send(n.request("initial", 7, 0, octets(0, 1000))).OK(nil)
	n.send(n.request("update", 7, 1, octets(1, 0))).OK(nil)
	n.send(n.request("termination", 7, 3)).OK(nil)
	for session := range uint64(4) {
		n.send(n.request("initial", session, 0)).OK(nil)
		n.send(n.request("termination", session, 2)).OK(nil)
	}
	n.send(n.request("update", 7, 2, octets(999, 0))).OK(nil)
	if used := ada(n.Book).DataUsed; used != 1 {
		t.Errorf("1000 octets were counted as %d kilobytes", used)
	}
}

// Rating group 2 has no grant, and reports beside a kilobyte that group 1 has begun.
func TestAStrayReportGetsNoOctetsThatAnotherEntryHasUsed(t *testing.T) {
	n := newNetwork(t)
	entry := func(group uint32, part uint64, used, want int64) tariff.ServiceUse {
		return tariff.ServiceUse{Group: group, Part: part, Service: "data", Used: used, Want: want}
	}
	n.send(n.request("initial", 7, 0, entry(1, 0, 0, 1000))).OK(nil)
	n.send(n.request("update", 7, 1, entry(1, single(1), 1, 0), entry(2, 0, 999, 0))).OK(nil)
	n.send(n.request("termination", 7, 3)).OK(nil)
	for session := range uint64(4) {
		n.send(n.request("initial", session, 0)).OK(nil)
		n.send(n.request("termination", session, 2)).OK(nil)
	}
	n.send(n.request("update", 7, 2, entry(1, single(2), 999, 0))).OK(nil)
	if used := ada(n.Book).DataUsed; used != 2 {
		t.Errorf("1999 octets were counted as %d kilobytes", used)
	}
}

// requireRoundedOnce ends so many sessions like that of the last test, waits, and ends one more. That one then sends three stray reports.
// The kilobytes that the account has paid for must be the octets reported and its spare ones.
func requireRoundedOnce(t *testing.T, others uint64, wait time.Duration) {
	n := newNetwork(t)
	end := func(sessions, from uint64, entries ...tariff.ServiceUse) {
		for session := from; session < from+sessions; session++ {
			n.send(n.request("initial", session, 0, tariff.ServiceUse{Group: 1, Service: "data", Want: 1000})).OK(nil)
			n.send(n.request("update", session, 1, entries...)).OK(nil)
			n.send(n.request("termination", session, 5)).OK(nil)
		}
	}
	shared := []tariff.ServiceUse{{Group: 1, Part: single(1), Service: "data", Used: 1}, {Group: 2, Service: "data", Used: 999}}
	end(others, 100, shared...)
	end(4, 200)
	n.wait(wait)
	end(1, 7, shared...)
	end(4, 300)
	total := 1000 * int64(others+1)
	for i, used := range []int64{999, 1, 1} {
		n.send(n.request("update", 7, 2+uint32(i), octets(used, 0))).OK(nil)
		total += used
		if paid, spare := ada(n.Book).DataUsed, spareOctets(n.Book, "ada"); paid*1000 != total+spare {
			t.Fatalf("%d octets were counted as %d kilobytes, with %d spare", total, paid, spare)
		}
	}
}

func TestStrayReportsShareWhatIsLeftOfAKilobyte(t *testing.T) {
	requireRoundedOnce(t, 15, 0)
	requireRoundedOnce(t, 16, 5*time.Minute)
}

func TestASeventeenthSessionsStrayReportGetsNoUsedOctets(t *testing.T) {
	requireRoundedOnce(t, 16, 0)
}

// The first session ends, and the second's grant expires, each in the middle of a kilobyte.
func TestSpareOctetsPassToTheAccount(t *testing.T) {
	n := newNetwork(t)
	n.send(n.request("initial", 7, 0, octets(0, 5000))).OK(nil)
	n.send(n.request("initial", 8, 0, octets(0, 5000))).OK(nil)
	n.send(n.request("update", 8, 1, tariff.ServiceUse{Group: 1, Part: single(1), Service: "data", Used: 100})).OK(nil)
	n.send(n.request("termination", 7, 1, octets(200, 0))).OK(nil)
	n.wait(5 * time.Minute)
	n.send(n.request("update", 8, 2, octets(1700, 0))).OK(credit(0, 5_000_000-20, tariff.Grant{}))
	n.send(n.request("update", 8, 3, octets(1, 0))).OK(credit(10, 5_000_000-30, tariff.Grant{}))
}

// spareOctets returns those that an account has paid for and not used, wherever they are stored.
func spareOctets(book *sdktest.Book, account string) (octets int64) {
	var record struct{ Past, Reservations []struct{ Spare int64 } }
	book.Record(account).Decode(&record)
	for _, holder := range slices.Concat(record.Past, record.Reservations) {
		octets += holder.Spare
	}
	return octets
}
