package machine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
)

// Promise 57. A repair has the layout of the rules before it, so those must return when it fails its probation.
func TestARepairThatFailsItsProbationIsRolledBack(t *testing.T) {
	s := &story{t: t, loader: loader{cannot: map[protocol.Hash]bool{}}, names: map[protocol.Hash]string{}}
	defer func() { s.m.Close() }()
	said := s.play(`start whole level=3
		call add key=a amount=1
		call add key=b amount=1
		upgrade tenths
		pause
		upgrade fixed repair window=10 allowed=0
		call crash key=a amount=1`)
	if s.m.Catalog().Active().Restores != 2 {
		t.Errorf("the rules that failed are still active:%s", said)
	}
}

// Calls behind the one that fails a repair may have been executed ahead, and records converted ahead. None of that may count.
func TestWorkAheadEndsWithAFailedRepair(t *testing.T) {
	const records = 200
	var states []outside
	for _, workers := range []int{1, 2, 6} {
		m := start(t, Genesis{Voters: 1, Level: release.Mended, Module: variant(t, "whole")}, Options{Workers: workers, Grain: 1})
		defer m.Close()
		for i := range records {
			apply(t, m, call(t, m, "add", `{"key": "k%d", "amount": 1}`, i))
		}
		a := &author{Rand: rand.New(rand.NewPCG(1, 1)), t: t, m: m}
		a.upgrade("tenths", false)
		a.activate("fixed", command.Activate{Repair: true, Probation: protocol.Terms{Window: 1000}})
		var batch [][]byte
		for i := range records {
			method := "add"
			if i == 0 {
				method = "crash"
			}
			c := call(t, m, method, `{"key": "k%d", "amount": 1}`, i)
			batch = append(batch, c.Append(nil))
		}
		batch = append(batch, command.Encode(command.Sweep{}))
		before := m.Index()
		for range 2 {
			if m.Rewind(before); m.Catalog().RepairNeeded {
				t.Fatal("a rewind left the migration without a conversion")
			}
			if err := m.Apply(m.Time(), batch, nil); err != nil {
				t.Fatal(err)
			}
			if left := m.unconverted(); left != records-1 {
				t.Errorf("with %d workers, %d of %d records are left, though only the failed call could convert one", workers, left, records)
			}
			states = append(states, observe(m))
		}
	}
	if len(slices.Compact(states)) != 1 {
		t.Errorf("the machines differ: %+v", states)
	}
}
