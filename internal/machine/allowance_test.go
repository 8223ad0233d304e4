package machine

import (
	"testing"

	"example.com/rulebook/internal/release"
)

// One batch may not hold more than a turn may, whatever share of the records it replaces.
func TestOneBatchHoldsLittleOfALargeState(t *testing.T) {
	const records, recordBytes = 1500, 60_000
	var chains [2][16]byte
	for i, workers := range []int{1, 4} {
		m := start(t, Genesis{Voters: 1, Level: release.Highest, Module: variant(t, "whole")}, Options{Workers: workers})
		var commands [][]byte
		for i := range records {
			apply(t, m, call(t, m, "set", `{"key": "%d", "pad": %d}`, i, recordBytes))
			remove := call(t, m, "remove", `{"key": "%d"}`, i)
			commands = append(commands, remove.Append(nil))
		}
		for range 2 {
			var again [][]byte
			err := m.Apply(0, commands, func(i int, r *Receipt) {
				if r.Retryable {
					again = append(again, commands[i])
				}
			})
			if held := m.Replaced().Bytes(); err != nil || held > mostUnsettled || m.Usage().Records != uint64(len(again)) {
				t.Errorf("one batch holds a copy of %d MiB of records, left %d, and refused %d calls: %v", held>>20, m.Usage().Records, len(again), err)
			}
			commands = again
		}
		if chains[i] = m.Chain(); len(commands) > 0 {
			t.Errorf("%d calls were refused twice", len(commands))
		}
		m.Close()
	}
	if chains[0] != chains[1] {
		t.Error("the results depend on the number of workers")
	}
}
