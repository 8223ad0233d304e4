package machine

import (
	"testing"

	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/proof/known"
)

// A call should hold a replica no longer than a step of the sweep may.
func TestOneCallConvertsNoMoreThanASweepStep(t *testing.T) {
	if known.Bug(t, `one call burned \d+ fuel in conversions`) {
		return
	}
	slow, err := build.Module(t.Context(), "testdata/slow")
	if err != nil {
		t.Fatal(err)
	}
	const records = 128
	m := startBank(t)
	for i := range records {
		apply(t, m, call(t, m, "add", `{"key": "%d", "amount": 1}`, i))
	}
	upgrade(t, m, slow)
	value, _, _ := m.Peek([]byte("0"))
	one, err := m.workers[0].conversion(table.Record{Key: []byte("0"), Value: value})
	if err != nil || one.Stuck != nil {
		t.Fatal(err, one.Stuck)
	}
	receiptOf(t, m, call(t, m, "count", `{}`))
	if burned := int64(records-m.Usage().Unconverted) * one.Fuel; burned > m.Catalog().Limits.SweepFuel+one.Fuel {
		t.Errorf("one call burned %d fuel in conversions", burned)
	}
}
