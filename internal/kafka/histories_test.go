package kafka

import (
	"context"
	"errors"
	"iter"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
)

// The exporter stops at a change of history. After the reset, a consumer takes the next write whether or not it has set its mark back.
func TestAConsumerTakesANewHistorysWritesThatAreLoggedEarlier(t *testing.T) {
	for name, c := range map[string]struct{ lost, next client.FeedPart }{
		"an override with a slow clock":    {part("old", write(8, 1), write(10, 60)), part("new", write(10, 2))},
		"the same, at an earlier index":    {part("old", write(8, 1), write(10, 60)), part("new", write(9, 2))},
		"a return to an abandoned history": {part("new", write(8, 1), write(9, 60)), part("old", write(9, 2))},
	} {
		t.Run(name, func(t *testing.T) {
			b := newRig(t)
			run := func(p client.FeedPart, reset bool) error {
				e := b.exporter()
				e.Source, e.Reset, e.Query = historyOf(p), reset, client.FeedQuery{After: p.Writes[0].Index - 1, History: p.History}
				return e.Run(t.Context())
			}
			must(t, run(c.lost, false))
			if refusal, _ := errors.AsType[*client.Error](run(c.next, false)); refusal == nil || refusal.Code != api.CodeOtherHistory {
				t.Fatalf("without a reset it ended with %v", refusal)
			}
			must(t, run(c.next, true))

			records := b.records(3)
			kept, lost, next := header(records[0], "order"), header(records[1], "order"), header(records[2], "order")
			if len(records) != 3 || !slices.IsSorted([]string{kept, lost, next}) || lost == next {
				t.Errorf("of %d records, the next write has the order %s, which does not lie above both %s and %s", len(records), next, kept, lost)
			}
			if at := records[2].Timestamp; !at.Equal(c.next.Writes[0].Time.Truncate(time.Millisecond)) {
				t.Errorf("the last record is of %v", at)
			}
		})
	}
}

// historyOf is a feed of one part, which refuses a reader of another history as a replica does.
func historyOf(p client.FeedPart) func(context.Context, client.FeedQuery) iter.Seq2[client.FeedPart, error] {
	return func(_ context.Context, q client.FeedQuery) iter.Seq2[client.FeedPart, error] {
		return func(yield func(client.FeedPart, error) bool) {
			if q.History == p.History {
				yield(p, nil)
			} else {
				yield(client.FeedPart{}, &client.Error{Code: api.CodeOtherHistory})
			}
		}
	}
}
