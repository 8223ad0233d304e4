package machine

import (
	"bytes"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
)

func startWithRecords(t *testing.T, records int) (m *Machine, used int64) {
	m = start(t, Genesis{Voters: 1, Level: release.Highest, Module: variant(t, "whole"), Limits: settings.Limits{SweepRecords: 1}}, Options{})
	for i := range records {
		apply(t, m, call(t, m, "add", `{"key": "%d", "amount": 1}`, 100+i))
	}
	return m, m.catalog.Limits.StateBytes - m.room()
}

func TestACeilingRefusesNewRecordsBeforeLongerOnes(t *testing.T) {
	first, used := startWithRecords(t, 10)
	apply(t, first, command.Command{Body: command.SetCeiling{Ceiling: settings.Ceiling{NewRecords: used, Quotas: settings.Quotas{Records: used + 3, Receipts: 1}}}})
	m, err := Restore(bytes.NewReader(save(t, first.Snapshot())), Options{Loader: new(loader)})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	add := func(key string, amount int, id byte, want string) {
		t.Helper()
		c := call(t, m, "add", `{"key": %q, "amount": %d}`, key, amount)
		c.ID, c.Deadline = command.ID{id}, 60*second
		if r := receiptOf(t, m, c); r.Reason != want || r.Retryable != (want != "") {
			t.Errorf("adding %d to %s got %q, retryable: %v; want %q", amount, key, r.Reason, r.Retryable, want)
		}
	}
	const twoBytesLonger = 1_000_000
	add("new", 1, 0, protocol.StateFull)
	add("100", twoBytesLonger, 0, "")
	add("101", twoBytesLonger, 0, protocol.StateFull)
	add("101", 1, 1, "")
	add("101", 1, 2, protocol.ReceiptsFull)

	apply(t, m, command.Command{Body: command.SetCeiling{}})
	add("new", 1, 2, "")
}

func TestASweepLeavesTheLastRoomUnderACeilingToCalls(t *testing.T) {
	const records = 200
	m, used := startWithRecords(t, records)
	apply(t, m, command.Command{Body: command.SetCeiling{Ceiling: settings.Ceiling{NewRecords: used + 100, Quotas: settings.Quotas{Records: used + 300}}}})
	upgrade(t, m, variant(t, "tenths"))
	for range records {
		apply(t, m, command.Command{Body: command.Sweep{}})
	}
	left := m.Usage().Unconverted
	if g := m.Catalog().Migration; g == nil || !g.Paused {
		t.Fatalf("the migration is %+v", g)
	}
	for i := range records {
		receiptOf(t, m, call(t, m, "add", `{"key": "%d", "amount": 1}`, 100+i))
	}
	if grown := m.catalog.Limits.StateBytes - m.room() - used; grown > 300 || m.Usage().Unconverted == left {
		t.Errorf("the records grew by %d bytes, and calls converted %d", grown, left-m.Usage().Unconverted)
	}
}

func TestOnlyACeilingWithRoomResumesARestoredSweep(t *testing.T) {
	first, used := startWithRecords(t, 200)
	apply(t, first, command.Command{Body: command.SetCeiling{Ceiling: settings.Ceiling{NewRecords: used}}})
	upgrade(t, first, variant(t, "tenths"))
	apply(t, first, command.Command{Body: command.Sweep{}})
	m, err := Restore(bytes.NewReader(save(t, first.Snapshot())), Options{Loader: new(loader)})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	for _, more := range []int64{1, 1000} {
		apply(t, m, command.Command{Body: command.SetCeiling{Ceiling: settings.Ceiling{NewRecords: used + more}}})
		if got := m.Catalog().Sweeping(); got != (more > 1) {
			t.Errorf("with a ceiling that is %d bytes higher, the sweep runs: %v", more, got)
		}
	}
}

func TestACeilingNeedsLevel4(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Level: release.Mended, Module: variant(t, "whole")}, Options{})
	if r := receiptOf(t, m, command.Command{Body: command.SetCeiling{Ceiling: settings.Ceiling{NewRecords: 1}}}); r.Reason != protocol.WrongLevel {
		t.Errorf("got %q", r.Reason)
	}
}

func TestARefusalUnderTheCeilingAdvisesNoHigherQuota(t *testing.T) {
	m, _ := startWithRecords(t, 0)
	apply(t, m, command.Command{Body: command.SetCeiling{Ceiling: settings.Ceiling{Quotas: settings.Quotas{Receipts: 1}}}})
	var r Receipt
	for id := range byte(2) {
		add := call(t, m, "add", `{"key": "a", "amount": 1}`)
		add.ID, add.Deadline = command.ID{id + 1}, m.Time()+60e9
		r = receiptOf(t, m, add)
	}
	if r.Reason != protocol.ReceiptsFull || r.Detail != settings.UnderCeiling {
		t.Errorf("it got %s: %s", r.Reason, r.Detail)
	}
}
