package table

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
)

// ordered returns a table's keys, in its order.
func ordered(table *Table) (keys [][]byte) {
	view := table.View(nil)
	defer view.Close()
	view.Scan(Stripes, func(r Record) bool {
		keys = append(keys, bytes.Clone(r.Key))
		return true
	})
	return keys
}

// A view that is narrowed to a sample must not keep the rest of the table alive through a rewrite.
func TestScanHoldsOnlyItsSample(t *testing.T) {
	const records, sample = 50_000, Stripes / 8
	table := New(1, 0)
	defer table.Close()
	rewrite := func(layout uint32) {
		for i := range records {
			table.Put(Record{Key: fmt.Append(nil, i), Value: make([]byte, 300), Layout: layout})
		}
	}
	rewrite(1)
	var want, got []string
	for _, key := range ordered(table) {
		if table.hash(key)>>stripeShift >= Stripes-sample {
			want = append(want, string(key))
		}
	}
	view, before := table.View(nil), table.Memory()
	defer view.Close()
	view.Scan(sample, func(r Record) bool {
		if len(got) == 0 {
			rewrite(2)
		}
		got = append(got, string(r.Key))
		return r.Layout == 1
	})
	if !slices.Equal(got, want) {
		t.Errorf("it visited %d records, and the sample has %d", len(got), len(want))
	}
	if after := table.Memory(); after > before+before/4 {
		t.Errorf("the table grew from %d to %d bytes", before, after)
	}
}
