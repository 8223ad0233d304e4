package machine

import (
	"fmt"
	"strings"
	"testing"
)

func TestOneCallersReceiptsShutOutNoOtherOnceItIsRevoked(t *testing.T) {
	keyed := func(by string, calls int) (script string) {
		for id := range calls {
			script += fmt.Sprintf("call add key=a amount=1 id=%d life=24h by=%s\n", id, by)
		}
		return script
	}
	refusals := func(script string) int {
		_, said := played(t, "start whole level=5 long_receipt_bytes=32768\n"+script)
		return strings.Count(said, "refused receipts_full")
	}
	hoard, shop := keyed("mallory", 800)+"revoke mallory\n", keyed("shop", 200)
	if refusals(shop) > 0 || refusals(hoard) == 0 {
		t.Fatal("the quota must hold the shop's receipts, and not the hoard")
	}
	if refused := refusals(hoard+shop) - refusals(hoard); refused > 0 {
		t.Errorf("of the shop's 200 calls, %d were refused", refused)
	}
	if more := refusals(hoard+keyed("shop", 800)) - refusals(hoard); more < refusals(keyed("shop", 800)) {
		t.Errorf("only %d of 800 calls were refused, so the shop has more than the quota", more)
	}
	if more := refusals(hoard+keyed("mallory+2", 800)) - refusals(hoard); more != refusals(hoard) {
		t.Errorf("the hoarder's successor was refused %d times, and not %d", more, refusals(hoard))
	}
}

func TestAHoardGivesWayOnlyFromLevel5AndWithinTheCeiling(t *testing.T) {
	const quota = 32 << 10
	m := start(t, Genesis{Voters: 1, Level: 4, Module: variant(t, "whole"), Limits: Limits{LongReceiptBytes: quota}}, Options{})
	defer m.Close()
	add := call(t, m, "add", `{"key": "a", "amount": 1}`)
	add.Life = 3600e9
	hoard(t, m, "mallory", add)
	apply(t, m, Command{Kind: Revoke, Name: "mallory", By: "operator"})
	fillsTo := func(by string, want uint64) {
		t.Helper()
		hoard(t, m, by, add)
		if got := m.Usage().LongReceiptBytes; got < want*97/100 || got > want*103/100 {
			t.Errorf("the receipts take %d bytes, want about %d", got, want)
		}
	}
	fillsTo("first", quota+quota/Overdraft)
	apply(t, m, Command{Kind: RaiseLevel, Level: 5})
	apply(t, m, Command{Kind: SetCeiling, Ceiling: Ceiling{Quotas: Quotas{LongReceipts: quota * 3 / 2}}})
	fillsTo("second", quota*3/2)
	apply(t, m, Command{Kind: SetCeiling})
	fillsTo("third", 2*quota)
}
