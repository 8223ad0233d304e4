package apply

import (
	"slices"
	"testing"
)

// A replica that has forked replays the log from a snapshot, and so releases old batches again.
func TestAPeekShowsNothingOlderThanWasShown(t *testing.T) {
	var indexes []uint64
	p := &Peek{Show: func(s Stored) { indexes = append(indexes, s.Index) }}
	a := &Applier{shown: Batch{Command: 9}}
	a.Peek(p)
	a.Abandon()
	for _, index := range []uint64{5, 9, 12} {
		a.showPeeked(&Batch{Command: index, peeked: []peeked{{p, Stored{Index: index}}}})
	}
	if !slices.Equal(indexes, []uint64{9}) {
		t.Errorf("after index 9, it showed the record at %v", indexes)
	}
}
