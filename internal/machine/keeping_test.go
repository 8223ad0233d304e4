package machine

import (
	"bytes"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
)

func TestOldRowsTakeNoneOfAKeysRoom(t *testing.T) {
	m := startAt(t, release.Highest)
	fill := func() {
		t.Helper()
		for pad := 64 << 10; pad > 64<<10-16; pad-- {
			if receiptOf(t, m, call(t, m, "set", `{"key": "new%d", "pad": %d}`, m.Index(), pad)).Outcome == OK {
				apply(t, m, call(t, m, "set", `{"key": "a", "pad": %d}`, pad))
				if r := receiptOf(t, m, call(t, m, "set", `{"key": "a", "pad": %d}`, pad+1)); r.Reason != protocol.RecordTooLarge {
					t.Fatalf("one more byte got %+v", r)
				}
				return
			}
		}
		t.Fatal("no record fits")
	}
	for _, name := range []string{"fixed", "hundredths"} {
		apply(t, m, call(t, m, "set", `{"key": "a", "pad": 65500}`))
		apply(t, m, upgradeCommands(m, variant(t, name), words{"keep-old"})...)
		if apply(t, m, command.Command{Body: command.Sweep{}}); m.Catalog().Migration != nil {
			t.Fatalf("the rewrite to %s came to %+v", name, m.Catalog().Migration)
		}
	}
	fill()
	loaded := restore(t, save(t, m.Snapshot()), m.options)
	defer loaded.Close()
	apply(t, loaded, call(t, loaded, "get", `{"key": "a"}`))
	if value, _, _ := loaded.Peek([]byte("a")); len(value) < 3*65500 {
		t.Errorf("the key holds only %d bytes", len(value))
	}
}

func TestOldRowsDoNotKeepAStuckRecordFromBeingReplaced(t *testing.T) {
	m := startAt(t, release.Highest)
	apply(t, m, call(t, m, "set", `{"key": "a", "note": "panic"}`))
	apply(t, m, upgradeCommands(m, variant(t, "tenths"), words{"keep-old"})...)
	apply(t, m, command.Command{Body: command.Sweep{}}, call(t, m, "set", `{"key": "a", "note": "anew"}`))
	if value, _, _ := m.Peek([]byte("a")); m.Catalog().Migration != nil || !bytes.Contains(value, []byte("panic")) {
		t.Errorf("the key holds %q, and the migration is %+v", value, m.Catalog().Migration)
	}
}

func TestAStuckRecordWithManyOldRowsCanBeReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		pad  int
		fits bool
	}{"its row fits beside them": {10, true}, "a repair lets its row go": {60_000, false}} {
		m := startAt(t, release.Highest)
		for _, name := range []string{"fixed", "hundredths"} {
			apply(t, m, call(t, m, "set", `{"key": "a", "pad": 60000}`))
			apply(t, m, append(upgradeCommands(m, variant(t, name), words{"keep-old"}), command.Command{Body: command.Sweep{}})...)
		}
		apply(t, m, call(t, m, "set", `{"key": "a", "note": "panic", "pad": %d}`, c.pad))
		apply(t, m, append(upgradeCommands(m, variant(t, "fourth"), words{"keep-old"}), command.Command{Body: command.Sweep{}})...)
		replace := call(t, m, "set", `{"key": "a", "note": "anew"}`)
		if !c.fits {
			if r := receiptOf(t, m, replace); r.Reason != protocol.RecordStuck {
				t.Errorf("%s: before the repair, it got %+v", name, r)
			}
			apply(t, m, upgradeCommands(m, variant(t, "fourth"), words{"repair"})...)
		}
		if r := receiptOf(t, m, replace); r.Outcome != OK || m.Catalog().Migration != nil {
			t.Errorf("%s: it got %+v", name, r)
		}
		if value, _, _ := m.Peek([]byte("a")); len(value) < 120_000 || bytes.Contains(value, []byte("panic")) != c.fits {
			t.Errorf("%s: the key holds the wrong old rows, in %d bytes", name, len(value))
		}
	}
}
