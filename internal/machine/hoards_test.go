package machine

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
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
	m := start(t, Genesis{Voters: 1, Level: 4, Module: variant(t, "whole"), Limits: settings.Limits{LongReceiptBytes: quota}}, Options{})
	defer m.Close()
	add := call(t, m, "add", `{"key": "a", "amount": 1}`)
	add.Life = 3600e9
	hoard(t, m, "mallory", add)
	apply(t, m, command.Command{By: "operator", Body: command.Revoke{Name: "mallory"}})
	fillsTo := func(by string, want uint64) {
		t.Helper()
		hoard(t, m, by, add)
		if got := m.Usage().LongReceiptBytes; got < want*97/100 || got > want*103/100 {
			t.Errorf("the receipts take %d bytes, want about %d", got, want)
		}
	}
	fillsTo("first", quota+quota/settings.Overdraft)
	apply(t, m, command.Command{Body: command.RaiseLevel{Level: 5}})
	apply(t, m, command.Command{Body: command.SetCeiling{Ceiling: settings.Ceiling{Quotas: settings.Quotas{LongReceipts: quota * 3 / 2}}}})
	fillsTo("second", quota*3/2)
	apply(t, m, command.Command{Body: command.SetCeiling{}})
	fillsTo("third", 2*quota)
}

func TestOneCallerLeavesTheOthersHalfOfTheLongLivedReceipts(t *testing.T) {
	const quota = 128 << 10
	for _, sequence := range []uint64{0, 1} {
		m := start(t, Genesis{Voters: 1, Level: 5, Module: variant(t, "whole"), Limits: settings.Limits{LongReceiptBytes: quota}}, Options{})
		defer m.Close()
		add := call(t, m, "add", `{"key": "a", "amount": 1}`)
		if add.Sequence = sequence; sequence == 0 {
			add.Life = 3600e9
		}
		hogged := hoard(t, m, "mallory", add)
		loaded := restore(t, save(t, m.Snapshot()), m.options)
		defer loaded.Close()
		for _, m := range []*Machine{m, loaded} {
			if ran := hoard(t, m, "shop", add); ran < hogged*48/100 {
				t.Errorf("the other caller ran %d calls, after the first had run %d", ran, hogged)
			}
			if ran := hoard(t, m, "mallory+2", add) + hoard(t, m, "third", add); ran > 0 || m.Usage().LongReceiptBytes > quota*151/100 {
				t.Errorf("%d more calls ran, and the receipts take %d bytes", ran, m.Usage().LongReceiptBytes)
			}
		}
		if m.Digest() != loaded.Digest() {
			t.Error("a machine that was loaded from a snapshot judged otherwise")
		}
	}
}

// The flood comes first in each second, and takes all that it may. The shop needs about two fifths of the quota.
func TestAFloodLeavesRoomForAnotherCallersReceipts(t *testing.T) {
	const quota, life, each = 256 << 10, 300, 6
	for _, c := range []struct{ shopFrom, floodFrom int64 }{{0, life + 10}, {10, 0}} {
		m := start(t, Genesis{Voters: 1, Level: 5, Module: variant(t, "whole"), Limits: settings.Limits{ReceiptBytes: quota}}, Options{})
		defer m.Close()
		add := call(t, m, "add", `{"key": "a", "amount": 1}`)
		add.Life = life * second
		for now := range int64(3 * life) {
			if err := m.Apply(m.Time()+second, [][]byte{command.Encode(command.Ping{})}, nil); err != nil {
				t.Fatal(err)
			}
			if now >= c.floodFrom {
				fill(t, m, "mallory", add, math.MaxInt)
			}
			if now >= c.shopFrom && fill(t, m, "shop", add, each) < each {
				t.Fatalf("%+v: the shop was refused after %d s", c, now)
			}
		}
		if share := m.receipts.ShortShare(m.privateIDOf(&command.Command{By: "shop"})); share < quota/3 {
			t.Errorf("the shop holds only %d bytes", share)
		}
	}
}

func TestReceiptsBorrowOnlyFromLevel5AndWhatTheRecordsLeave(t *testing.T) {
	const quota = 64 << 10
	for _, c := range []struct {
		level                  int
		records, ceiling, want int64
	}{{4, quota, 0, quota * 10 / 9}, {5, quota, 0, quota * 3 / 2}, {5, quota / 4, 0, quota * 5 / 4}, {5, quota, quota * 4 / 3, quota * 4 / 3}} {
		m := start(t, Genesis{Voters: 1, Level: c.level, Module: variant(t, "whole"), Limits: settings.Limits{StateBytes: c.records, ReceiptBytes: quota}}, Options{})
		defer m.Close()
		apply(t, m, command.Command{Body: command.SetCeiling{Ceiling: settings.Ceiling{Quotas: settings.Quotas{Receipts: c.ceiling}}}})
		add := call(t, m, "add", `{"key": "a", "amount": 1}`)
		hoard(t, m, "mallory", add)
		hoard(t, m, "shop", add)
		if got := int64(m.Usage().ReceiptBytes); got < c.want*99/100 || got > c.want*101/100 {
			t.Errorf("%+v: the receipts take %d bytes", c, got)
		}
	}
}

func TestReplacingAKeyCostsItsSuccessorNoRoom(t *testing.T) {
	const quota = 128 << 10
	// room returns how many long-lived receipts shop+2 gets, once another caller has taken all that it may.
	room := func(level int, revoked ...string) int {
		m := start(t, Genesis{Voters: 1, Level: level, Module: variant(t, "whole"), Limits: settings.Limits{LongReceiptBytes: quota}}, Options{})
		defer m.Close()
		add := call(t, m, "add", `{"key": "a", "amount": 1}`)
		add.Life = 3600e9
		hoard(t, m, "bulk", add)
		for _, name := range revoked {
			apply(t, m, command.Command{By: "operator", Body: command.Revoke{Name: name}})
		}
		return hoard(t, m, "shop+2", add)
	}
	half, whole := room(6), room(6, "bulk")
	if got := room(6, "shop"); got != half {
		t.Errorf("beside a full quota it got %d receipts, and %d before shop was revoked", got, half)
	}
	if got := room(6, "bulk", "shop"); got != whole {
		t.Errorf("beside a revoked name's hoard it got %d receipts, and %d before shop was revoked", got, whole)
	}
	if got := room(5, "shop"); got > half/3 {
		t.Errorf("at level 5 it got %d receipts, where release 1.4.0 gives it only the overdraft", got)
	}
}
