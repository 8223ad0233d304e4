package sdktest

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/internal/build"
)

func TestAnUpgradeThatAPlanWouldBlockIsRefused(t *testing.T) {
	const jars = "../../cmd/rulebook/testdata/jars/"
	for rules, code := range map[string]string{"leaky": "total_changed", "broken": "records_stuck", "stingy": "method_broken"} {
		book := Start(t, jars+"v1")
		for range 30 {
			book.Call("fill", `{"first": 1, "last": 20}`).OK(nil)
		}
		if err := book.Activate(jars + rules); err == nil || !strings.Contains(err.Error(), code+": ") {
			t.Errorf("%s got %v, and not %s", rules, err, code)
		}
		if err := book.Activate(jars+rules, Force()); err != nil || book.machine.Catalog().Active().Number != 2 {
			t.Errorf("by force, %s got %v, and version %d is active", rules, err, book.machine.Catalog().Active().Number)
		}
	}
}

func TestARewriteKeepsItsOldRowsUnasked(t *testing.T) {
	const jars = "../../cmd/rulebook/testdata/jars/"
	book := Start(t, jars+"v1")
	book.Call("fill", `{"first": 1, "last": 1}`).OK(nil)
	if book.Upgrade(jars + "mended"); !book.HasRow("record@1", "1") {
		t.Error("the old row is gone")
	}
}

func TestOnlyARepairFollowsOneThatWasRolledBackOverTimers(t *testing.T) {
	const dues = "../../cmd/rulebook/testdata/dues/"
	book := Start(t, dues+"cheap")
	book.PauseTimers()
	book.Call("join", `{"first": 1, "last": 1}`).OK(nil)
	book.Advance(time.Second)
	book.must(errors.Join(book.Repair(dues+"dear"), book.Rollback()))
	if err := book.Activate(dues + "dear"); err == nil || !strings.HasPrefix(err.Error(), "repair_needed") {
		t.Errorf("an upgrade got %v", err)
	}
	book.must(book.Repair(dues + "dear"))
}

func TestOnlyARepairThatSaysSoShedsOldRows(t *testing.T) {
	wasm, err := build.Module(t.Context(), "../../internal/machine/testdata/rules")
	if err != nil {
		t.Fatal(err)
	}
	variant := func(name string) string {
		path := filepath.Join(t.TempDir(), name+".wasm")
		if err := os.WriteFile(path, bytes.Replace(wasm, []byte("variant="+strings.Repeat("_", len(name))), []byte("variant="+name), 1), 0o644); err != nil {
			t.Fatal(err)
		}
		return path
	}
	book, fourth := Start(t, variant("whole")), variant("fourth")
	book.Call("set", `{"key": "a", "pad": 60000}`).OK(nil)
	book.Upgrade(variant("fixed"))
	book.Upgrade(variant("hundredths"))
	book.must(book.Activate(fourth, KeepOld(), Force()))
	if err := book.Repair(fourth); err == nil || !strings.HasPrefix(err.Error(), "records_stuck") {
		t.Fatalf("a repair with no option got %v", err)
	}
	if err := book.Repair(fourth, NoKeepOld()); err != nil || book.Sweep() != nil {
		t.Errorf("the key is still stuck, or %v", err)
	}
}
