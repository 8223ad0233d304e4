package machine

import (
	"bytes"
	"testing"

	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/release"
)

// Each conversion has fuel of its own, so that a call cannot tell whether the sweep came first. Their number is bounded.
func TestOneCallConvertsOnlyTheRecordsThatItMayTouch(t *testing.T) {
	slow, err := build.Module(t.Context(), "testdata/slow")
	if err != nil {
		t.Fatal(err)
	}
	const records = 128 // which the method reads
	count := func(touches int64, swept bool) (Receipt, uint64) {
		m := start(t, Genesis{Voters: 1, Level: release.Highest, Module: variant(t, "whole"), Limits: Limits{Touches: touches}}, Options{})
		defer m.Close()
		for i := range records + 10 {
			apply(t, m, call(t, m, "add", `{"key": "%d", "amount": 1}`, i))
		}
		upgrade(t, m, slow)
		for swept && m.Catalog().Sweeping() {
			apply(t, m, Command{Kind: Sweep})
		}
		return receiptOf(t, m, call(t, m, "count", `{}`)), records + 10 - m.Usage().Unconverted
	}
	early, converted := count(0, false)
	late, _ := count(0, true)
	if early.Outcome != OK || !bytes.Equal(early.Reply, late.Reply) || converted != records {
		t.Errorf("the call converted %d records and got %+v; after the sweep it gets %+v", converted, early, late)
	}
	if r, converted := count(20, false); r.Outcome != Failed || converted > 20 {
		t.Errorf("a call that may touch 20 records converted %d, and got %+v", converted, r)
	}
}
