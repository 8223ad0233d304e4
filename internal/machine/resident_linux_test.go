package machine

import (
	"runtime/debug"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/release"
)

func resident(t *testing.T) int64 {
	debug.FreeOSMemory()
	self, err := procfs.Self()
	if err != nil {
		t.Fatal(err)
	}
	status, err := self.NewStatus()
	if err != nil {
		t.Fatal(err)
	}
	return int64(status.RssAnon + status.VmSwap)
}

// The guard of a voter's memory counts only the receipts that are left.
func TestRecordsTakeOverTheMemoryOfExpiredReceipts(t *testing.T) {
	if known.Bug(t, `the process has grown by \d+ MiB`) {
		return
	}
	const count, each = 8000, 16 << 10
	m := start(t, Genesis{Voters: 1, Module: variant(t, "whole"), Level: release.Highest}, Options{})
	defer m.Close()
	set := func(key int) { apply(t, m, call(t, m, "set", `{"key": "%d", "pad": %d}`, key, each)) }
	set(0)
	before := resident(t)
	get := call(t, m, "get", `{"key": "0"}`)
	for i := range count {
		get.ID, get.Deadline = command.ID{1, byte(i), byte(i >> 8)}, m.Time()+int64(time.Minute)
		apply(t, m, get)
	}
	if err := m.Apply(m.Time()+int64(time.Hour), [][]byte{command.Encode(command.Ping{})}, nil); err != nil {
		t.Fatal(err)
	}
	for key := range count {
		set(key)
	}
	if grown, state := resident(t)-before, int64(m.Usage().Size()); grown > state*3/2 {
		t.Errorf("the process has grown by %d MiB, for a state of %d", grown>>20, state>>20)
	}
}
