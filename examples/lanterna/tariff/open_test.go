package tariff_test

import (
	"path/filepath"
	"testing"
	"time"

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

func TestACopyUnderAnUnrelatedNameIsNotChargedAgainJustAfterTheUpgrade(t *testing.T) {
	earlier := filepath.Join(release130(t), "v1")
	if known.Bug(t, "17 messages were charged as 18") {
		return
	}
	if used := copiedAcrossTheUpgrade(t, earlier, 17, 0); used != 17 {
		t.Errorf("17 messages were charged as %d", used)
	}
}

func TestARangeOfBusyAccountsIsLeftAloneBeforeV6(t *testing.T) {
	if known.Bug(t, "got failed out_of_") {
		return
	}
	busyPools(t, "v1").Call("provision", `{"first": 1, "count": 32}`).OK(`{"opened": 0}`)
}

func TestASecondBacklogIsChargedHoweverLongAfterTheFirst(t *testing.T) {
	if known.Bug(t, "got declined too_late") {
		return
	}
	n, _, second := afterALongBacklog(t)
	n.wait(10 * time.Minute)
	n.send(second).OK(nil)
}
