package machine

import (
	"testing"

	"example.com/rulebook/internal/proof/known"
)

// Batches that replace many different records must be settled as they go, so a turn stops between them.
func TestATurnStopsWhileMuchIsUnsettled(t *testing.T) {
	const records, recordBytes, turn = 200, 60_000, 12
	m := startBank(t)
	var commands [][]byte
	for i := range records {
		set := call(t, m, "set", `{"key": "%d", "pad": %d}`, i, recordBytes)
		apply(t, m, set)
		commands = append(commands, set.Append(nil))
	}
	before, done := observe(m), 0
	batches := make([]Batch, turn)
	for i := range batches {
		batches[i] = Batch{Commands: commands, Done: func() { done++ }}
	}
	const fit = mostUnsettled/(records*recordBytes) + 1
	for _, want := range []int{fit, fit + 1} { // every turn gets on
		if err := m.ApplySome(batches); err != nil || done != want || m.Index() != before.Index+uint64(want*records) {
			t.Fatalf("got %v after %d batches, at index %d; want %d batches", err, done, m.Index(), want)
		}
	}
	if m.Rewind(before.Index); observe(m) != before {
		t.Errorf("rewinding led to %+v, want %+v", observe(m), before)
	}
}

// Nor may one batch hold much more than a turn may, whatever share of the records it replaces.
func TestOneBatchHoldsLittleOfALargeState(t *testing.T) {
	if known.Bug(t, `holds a copy of \d+ MiB of records`) {
		return
	}
	const records, recordBytes = 1500, 60_000
	m := startBank(t)
	var commands [][]byte
	for i := range records {
		apply(t, m, call(t, m, "set", `{"key": "%d", "pad": %d}`, i, recordBytes))
		remove := call(t, m, "remove", `{"key": "%d"}`, i)
		commands = append(commands, remove.Append(nil))
	}
	if err := m.ApplySome([]Batch{{Commands: commands}}); err != nil {
		t.Fatal(err)
	}
	if held := m.Replaced().Bytes(); held > mostUnsettled {
		t.Errorf("one batch holds a copy of %d MiB of records", held>>20)
	}
}
