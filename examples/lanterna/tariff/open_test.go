package tariff_test

import (
	"path/filepath"
	"testing"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/sdk/sdktest"
)

func TestARollbackToRelease120ChargesABegunKilobyteOnce(t *testing.T) {
	earlier := filepath.Join(release120(t), "v1")
	if known.Bug(t, `"charged":10,"balance":80`) {
		return
	}
	book := withAda(t, "v1", 100)
	ask(book, "initial", 7, 0, octets(1, 0)).OK(credit(10, 90, tariff.Grant{}))
	book.Upgrade(earlier)
	ask(book, "update", 7, 1, octets(999, 0)).OK(credit(0, 90, tariff.Grant{}))
}

func TestAnIMSIFromBeforeV6IsNotGivenAway(t *testing.T) {
	if known.Bug(t, `want declined imsi_taken\s+got ok`) {
		return
	}
	book := sdktest.Start(t, "../v5")
	book.Call("provision", `{"first": 1, "count": 2}`).OK(nil)
	book.Upgrade("../v6")
	book.Call("swap_sim", tariff.Swap{Account: "2", IMSI: statement(book, "1").IMSI}).Declined("imsi_taken")
}

func TestAChargeDuringARollbackWithinRelease130PutsOffTheExpiry(t *testing.T) {
	v5, v6 := filepath.Join(release130(t), "v5"), filepath.Join(release130(t), "v6")
	if known.Bug(t, "her credit has expired 66 days after a message") {
		return
	}
	if book := chargedUnseen(t, v5, v6); ada(book).Balance == 0 {
		t.Error("her credit has expired 66 days after a message")
	}
}

func TestARenewalMissedUnderRelease130PaysThePriceOfItsTime(t *testing.T) {
	v5 := filepath.Join(release130(t), "v5")
	if known.Bug(t, "renewed 8500000") {
		return
	}
	book := missedARenewal(t, v5)
	book.Upgrade("../v7")
	book.Advance(day)
	expectEvents(t, book, "2030-01-07 renewed 8000000 34000000")
}

func TestACopyUnderAnUnrelatedNameIsNotChargedAgainJustAfterTheUpgrade(t *testing.T) {
	earlier := filepath.Join(release130(t), "v1")
	if known.Bug(t, "17 messages were charged as 18") {
		return
	}
	if used := copiedAcrossTheUpgrade(t, earlier, 17, 0); used != 17 {
		t.Errorf("17 messages were charged as %d", used)
	}
}
