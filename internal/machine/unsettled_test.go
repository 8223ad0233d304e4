package machine

import "testing"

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

// A batch cannot be cut short, so it may hold more than a turn may. But it holds each record once.
func TestOneBatchHoldsOneCopyOfWhatItReplaces(t *testing.T) {
	const records, recordBytes = 1500, 60_000
	m := startBank(t)
	var commands [][]byte
	for i := range records {
		set, remove := call(t, m, "set", `{"key": "%d", "pad": %d}`, i, recordBytes), call(t, m, "remove", `{"key": "%d"}`, i)
		apply(t, m, set)
		commands = append(commands, set.Append(nil), remove.Append(nil))
	}
	before := observe(m)
	if err := m.ApplySome([]Batch{{Commands: commands}}); err != nil || m.Usage().Records != 0 {
		t.Fatal(err, m.Usage())
	}
	if held, state := uint64(m.Replaced().Bytes()), before.Usage.Bytes; held > state+state/8 {
		t.Errorf("one batch holds %d MiB, for %d MiB of records", held>>20, state>>20)
	}
	if m.Rewind(before.Index); observe(m) != before {
		t.Errorf("rewinding led to %+v, want %+v", observe(m), before)
	}
}
