package sdktest

import (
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
