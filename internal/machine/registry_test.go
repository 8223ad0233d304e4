package machine

import (
	"fmt"
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/schema"
)

func TestIDsAndStampsAreBounded(t *testing.T) {
	for name, c := range map[string]struct {
		tables, timers int
		restamps       uint32
		want           string
	}{
		"room for the kept table": {tables: lifecycle.MostIDs - 4, timers: lifecycle.MostIDs - 2, restamps: lifecycle.MostStamp - 2},
		"too many tables":         {tables: lifecycle.MostIDs - 3, want: protocol.TooLarge},
		"too many timers":         {timers: lifecycle.MostIDs - 1, want: protocol.TooLarge},
		"too high a stamp":        {restamps: lifecycle.MostStamp - 1, want: protocol.TooLarge},
	} {
		g := plotGenesis(t)
		g.Module = stepsModule(t, "c11t") // with three tables and one timer
		m := start(t, g, Options{})
		defer m.Close()
		u, r, first := *m.catalog, *m.catalog.Registry, *m.catalog.Active()
		d := *first.Description
		for i := range c.tables {
			d.Tables = append(d.Tables[:len(d.Tables):len(d.Tables)], schema.Table{Name: fmt.Sprint(i), Layout: 1})
		}
		for i := range c.timers {
			d.Timers = append(d.Timers[:len(d.Timers):len(d.Timers)], schema.Timer{Name: fmt.Sprint(i), Table: schema.RecordTable})
		}
		first.Description, r.Restamps = &d, c.restamps
		u.Versions = []lifecycle.Version{first}
		u.Registry = &r
		m.catalog = u.WithTimersPaused(false) // which derives the registry anew
		apply(t, m, commandsFor(t, m, words{"open", "a"})...)

		commands := commandsFor(t, m, words{"upgrade", "a21", "keep-old"})
		apply(t, m, commands[:len(commands)-1]...)
		if got := receiptOf(t, m, commands[len(commands)-1]); got.Reason != c.want {
			t.Errorf("with %s, the upgrade got %+v", name, got)
		}
	}
}

func TestATableHasTheLayoutOfItsEntry(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Module: variant(t, "whole")}, Options{})
	defer m.Close()
	apply(t, m, call(t, m, "add", `{"key": "a"}`))
	upgrade(t, m, variant(t, "tenths"))
	for layout, v := range map[uint32]lifecycle.Version{1: m.Catalog().Versions[0], 2: m.Catalog().Versions[1]} {
		if got := m.Catalog().TableIn(layout, entry.Records); got.Layout != layout || schema.SameRecord(got.Row, v.Description.Record) != nil {
			t.Errorf("in an entry of layout %d, the records have layout %d and the type %v", layout, got.Layout, got.Row)
		}
	}
}

// A replica that halts for damage rebuilds its state. One that went on would answer from a wrong entry.
func TestADamagedHeaderHalts(t *testing.T) {
	for position := range 2 { // the number of timers, and the first one's id
		m := start(t, plotGenesis(t), Options{})
		defer m.Close()
		apply(t, m, commandsFor(t, m, words{"open", "a", "tick=5"})...)
		value, _, _ := m.Peek([]byte("a"))
		value[position] ^= 0x40
		halt, ok := m.Apply(0, encodeAll(commandsFor(t, m, words{"look", "a"})), nil).(*Halt)
		if !ok || !halt.Damaged() {
			t.Errorf("with byte %d damaged, a read came to %v", position, halt)
		}
	}
}

// Replicas compare only the chain, so an event that is not in it could differ between their feeds.
func TestTheChainCoversTheLog(t *testing.T) {
	m := start(t, plotGenesis(t), Options{})
	defer m.Close()
	links := map[string]bool{}
	for _, log := range []string{"", "one", "two"} {
		d := &draft{decision: decision{logs: log != ""}, execution: execution{log: entry.Log(log)}}
		m.workers[0].link(d)
		links[string(d.link)] = true
	}
	if len(links) != 3 {
		t.Errorf("three logs made %d links", len(links))
	}
}

// Level 3 stores no registry, and level 4 hashes it. A replica that restarted before the raise must not fork at it.
func TestARestartBeforeTheRaiseChangesNoRegistry(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Level: release.Mended, Module: variant(t, "whole")}, Options{})
	defer m.Close()
	for _, line := range []string{"add a", "add b", "upgrade tenths", "upgrade tenths repair", "upgrade tenths at=9"} {
		apply(t, m, commandsFor(t, m, strings.Fields(line))...)
	}
	restarted := restore(t, save(t, m.Snapshot()), Options{Loader: new(loader)})
	defer restarted.Close()
	for _, c := range []command.Command{{Body: command.RaiseLevel{Level: uint32(release.Entries)}}, {Body: command.Sweep{}}} {
		apply(t, m, c)
		if apply(t, restarted, c); observe(m) != observe(restarted) {
			t.Fatalf("after a %v command, the two are\n%+v\n%+v", c.Kind(), observe(m), observe(restarted))
		}
	}
}
