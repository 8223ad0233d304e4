package archive

import (
	"math"
	"testing"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/replica/consensus"
)

func TestAnArchivePartsWhereTheHistoryDoes(t *testing.T) {
	t.Parallel()
	l, ctx := newLedger(t, "a"), t.Context()
	_, last := l.archived(t, 4)
	a := open(t, l.dir)
	// keeping is a replica whose history has kept the log through a batch.
	keeping := func(through uint64, change func(*client.ReleasedLog)) AskReplica {
		return func(after client.LogPosition) (client.ReleasedLog, error) {
			log := client.ReleasedLog{Cluster: a.cluster, History: "new", Serving: true, Contradicts: after.Index > through}
			change(&log)
			return log, nil
		}
	}
	state, err := a.Load(ctx, node.End)
	must(t, err)
	defer state.Close()
	for s, err := range a.segments(ctx, 1, last) {
		must(t, err)
		for _, b := range s.batches {
			if kept := state.Position().Index; b.Index == kept+1 {
				index, _, err := a.Parting(ctx, "new", keeping(kept, func(*client.ReleasedLog) {}))
				if err != nil || index != state.Index() {
					t.Errorf("with batch %d kept, they part after index %d, and not %d: %v", kept, index, state.Index(), err)
				}
				_, err = state.Run([]consensus.Batch{b}, node.End, nil)
				must(t, err)
			}
		}
	}
	if state.Index() < 4 {
		t.Fatalf("only %d commands were tried", state.Index())
	}
	end := state.Position().Index
	for name, ask := range map[string]AskReplica{
		"has lost nothing":      keeping(end, func(*client.ReleasedLog) {}),
		"cannot judge that era": keeping(math.MaxUint64, func(*client.ReleasedLog) {}),
		"is of another cluster": keeping(end-1, func(log *client.ReleasedLog) { log.Cluster = "other" }),
		"is of another history": keeping(end-1, func(log *client.ReleasedLog) { log.History = "other" }),
		"does not serve as yet": keeping(end-1, func(log *client.ReleasedLog) { log.Serving = false }),
	} {
		if index, _, _ := a.Parting(ctx, "new", ask); index != 0 {
			t.Errorf("by a replica that %s, they part after index %d", name, index)
		}
	}
}
