package sdktest

import (
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/release"
)

type size struct{ Lists int64 }

// startAtLevel2 starts the rules in testdata/nested at that level, and returns a function that raises it.
func startAtLevel2(t *testing.T) (b *Book, raise func()) {
	b = Start(t, "testdata/nested")
	genesis := machine.Genesis{Voters: 1, Level: release.ChangingVoters, Module: b.machine.Catalog().Module(1)}
	m, err := machine.New(genesis, machine.Options{Loader: loader{}})
	b.must(err)
	t.Cleanup(m.Close)
	b.machine = m
	return b, func() { b.apply(machine.Command{Kind: machine.RaiseLevel, Level: release.Mended}) }
}

func expect(t *testing.T, a Answer, outcome, reason string) {
	t.Helper()
	if a.Outcome != outcome || a.Reason != reason {
		t.Errorf("got %s %s, want %s %s", a.Outcome, a.Reason, outcome, reason)
	}
}

// Level 2 stores records that it cannot read. Level 3 reads most of those, and stores no others.
func TestLevel3StoresOnlyWhatItCanRead(t *testing.T) {
	const tooMany, many = 50_000, 32_000
	b, raise := startAtLevel2(t)
	for _, lists := range []int64{tooMany, many} {
		expect(t, b.Call("make", size{lists}), "ok", "")
		expect(t, b.Call("count", nil), "failed", "out_of_memory")
	}
	raise()
	b.Call("count", nil).OK(size{many})
	expect(t, b.Call("make", size{tooMany}), "failed", protocol.RecordTooLarge)
	expect(t, b.Call("make", size{30_000}), "ok", "")
	b.Call("count", nil).OK(size{30_000})
}

// From level 3 on, a call is refused if its arguments do not fit in the arena, or leave no room for a record.
func TestBulkyArgumentsAreNoFailureOfTheRules(t *testing.T) {
	lists := func(n int) string { return `{"lists": [{}` + strings.Repeat(",{}", n-1) + "]}" }
	const nearlyAll, tooMany = 1900, 2000 // each takes 536 bytes
	b, raise := startAtLevel2(t)
	expect(t, b.Call("make", size{2000}), "ok", "")
	expect(t, b.Call("count", lists(tooMany)), "failed", "out_of_memory")
	raise()
	expect(t, b.Call("count", lists(tooMany)), "refused", protocol.BadArguments)
	expect(t, b.Call("count", lists(nearlyAll)), "refused", protocol.BadArguments)
	expect(t, b.Call("make", size{1}), "ok", "")
	b.Call("count", lists(nearlyAll)).OK(size{1})
}
