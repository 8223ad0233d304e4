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

func TestAPeekIsReadAgainOnlyIfNoBatchWillShowIt(t *testing.T) {
	first, second := new(Peek), new(Peek)
	a := &Applier{peeks: []*Peek{first, second}, batches: []Batch{{}, {Command: 5, peeked: []peeked{{Peek: first}}}}}
	if unread := a.unreadPeeks(); !slices.Equal(unread, []*Peek{second}) {
		t.Errorf("%d peeks are unread, after a batch has read one of two", len(unread))
	}
	if a.shown.Command = 9; len(a.unreadPeeks()) != 2 {
		t.Error("it counts on a batch that is older than what was shown")
	}
	if a.shown.Command, a.batches = 0, a.batches[:1]; len(a.unreadPeeks()) != 2 {
		t.Error("it counts on a batch that was undone")
	}
}
