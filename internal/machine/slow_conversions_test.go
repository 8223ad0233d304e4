package machine

import (
	"bytes"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
)

// Each conversion has fuel of its own, so that a call cannot tell whether the sweep came first. Their number and their sum are bounded.
func TestOneCallConvertsOnlyTheRecordsThatItMayTouch(t *testing.T) {
	slow, err := build.Module(t.Context(), "testdata/slow")
	if err != nil {
		t.Fatal(err)
	}
	const records = 128 // which the method reads
	count := func(touches int64, swept bool) (r Receipt, mostConverted, inAll uint64) {
		m := start(t, Genesis{Voters: 1, Level: release.Highest, Module: variant(t, "whole"), Limits: settings.Limits{Touches: touches}}, Options{})
		defer m.Close()
		for i := range records + 10 {
			apply(t, m, call(t, m, "add", `{"key": "%d", "amount": 1}`, i))
		}
		upgrade(t, m, slow)
		for swept && m.Catalog().Sweeping() {
			apply(t, m, command.Command{Body: command.Sweep{}})
		}
		for tries := 0; tries == 0 || r.Reason == protocol.CatchingUp && tries < records; tries++ {
			before := m.Usage().Unconverted
			r = receiptOf(t, m, call(t, m, "count", `{}`))
			mostConverted = max(mostConverted, before-m.Usage().Unconverted)
		}
		return r, mostConverted, records + 10 - m.Usage().Unconverted
	}
	early, converted, inAll := count(0, false)
	late, _, _ := count(0, true)
	if early.Outcome != OK || !bytes.Equal(early.Reply, late.Reply) || converted > records/3 || inAll != records {
		t.Errorf("one try converted %d records of %d, and the call got %+v; after the sweep it gets %+v", converted, inAll, early, late)
	}
	if r, _, converted := count(10, false); r.Outcome != Failed || converted > 10 {
		t.Errorf("a call that may touch 10 records converted %d, and got %+v", converted, r)
	}
}

// A call should hold a replica no longer than a step of the sweep may.
func TestOneCallConvertsNoMoreThanASweepStep(t *testing.T) {
	slow, err := build.Module(t.Context(), "testdata/slow")
	if err != nil {
		t.Fatal(err)
	}
	const records = 128
	m := start(t, Genesis{Voters: 1, Level: release.Highest, Module: variant(t, "whole")}, Options{})
	defer m.Close()
	for i := range records {
		apply(t, m, call(t, m, "add", `{"key": "%d", "amount": 1}`, i))
	}
	upgrade(t, m, slow)
	value, _, _ := m.Peek([]byte("0"))
	one, err := m.workers[0].conversion(table.Record{Key: []byte("0"), Value: value, Layout: 1})
	if err != nil || one.Stuck != nil {
		t.Fatal(err, one.Stuck)
	}
	receiptOf(t, m, call(t, m, "count", `{}`))
	if burned := int64(records-m.Usage().Unconverted) * one.Fuel; burned > m.Catalog().Limits.SweepFuel+one.Fuel {
		t.Errorf("one call burned %d fuel in conversions", burned)
	}
}
