package archive

import (
	"errors"
	"math"
	"testing"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/server/servertest"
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

// behindTheLedger archives some writes, and lets the ledger go on. It returns a check of the archive by replicas whose replies are changed.
func behindTheLedger(t *testing.T) func(changes ...func(*client.ReleasedLog)) error {
	l, ctx := newLedger(t, "a"), t.Context()
	l.archived(t, 4)
	a := open(t, l.dir)
	state, err := a.Load(ctx, node.End)
	must(t, err)
	defer state.Close()
	after := state.Index()
	_, err = state.Advance(ctx, node.End, nil)
	must(t, err)
	kept, history := state.Index(), state.History
	l.add(t, 1)
	return func(changes ...func(*client.ReleasedLog)) error {
		var replicas []AskReplica
		for _, change := range changes {
			replicas = append(replicas, func(after client.LogPosition) (log client.ReleasedLog, err error) {
				servertest.Eventually(t, "the replica serves", func() bool {
					log, err = l.client.ReadReleased(ctx, l.client.Replicas()[0].Name, after)
					return err == nil && log.Serving
				})
				change(&log)
				return log, nil
			})
		}
		return a.ConfirmKept(ctx, after, kept, history, replicas)
	}
}

func trimmed(log *client.ReleasedLog) { log.Base, log.Batches = log.Released, nil }

func TestKeptResultsMustLeadToAReplicasHash(t *testing.T) {
	t.Parallel()
	confirm := behindTheLedger(t)
	if err := confirm(trimmed, func(log *client.ReleasedLog) { log.Batches = log.Batches[:min(len(log.Batches), 1)] }); err != nil {
		t.Errorf("the same results were not confirmed: %v", err)
	}
	for name, change := range map[string]func(*client.ReleasedLog){
		"has other results":              func(log *client.ReleasedLog) { log.Hash[0]++ },
		"has other results, and no log":  func(log *client.ReleasedLog) { log.Hash[0]++; trimmed(log) },
		"is of another history":          func(log *client.ReleasedLog) { log.History = "other" },
		"does not serve":                 func(log *client.ReleasedLog) { log.Serving = false },
		"lacks the archive's last batch": func(log *client.ReleasedLog) { log.Contradicts = true },
	} {
		if confirm(change) == nil {
			t.Errorf("the results were confirmed by a replica that %s", name)
		}
	}
}

func TestKeptResultsAreConfirmedThoughTheLogIsTrimmed(t *testing.T) {
	t.Parallel()
	l, ctx := newLedger(t, "a"), t.Context()
	_, last := l.archived(t, 4)
	a := open(t, l.dir)
	end, err := a.segment(ctx, last)
	must(t, err)
	state, err := a.Load(ctx, node.End)
	must(t, err)
	defer state.Close()
	after := state.Index()
	_, err = state.Advance(ctx, node.End, nil)
	must(t, err)
	hash := state.Machine().Chain()
	for _, want := range []error{nil, node.ErrDiffers} {
		replica := func(client.LogPosition) (client.ReleasedLog, error) {
			return client.ReleasedLog{Serving: true, History: end.History, Base: 1e6, Released: 1e6, Landmarks: map[uint64][]byte{end.Index: hash[:]}}, nil
		}
		if err := a.ConfirmKept(ctx, after, end.Index, end.History, []AskReplica{replica}); !errors.Is(err, want) {
			t.Errorf("it ended with %v, and not %v", err, want)
		}
		hash[0]++
	}
}

// Promise 79. Below level 5, nothing but the log ties the archive's results to a later hash. So the exporter stops, and offers --until.
func TestKeptResultsAreRefusedOnceTheLogIsTrimmed(t *testing.T) {
	t.Parallel()
	err := behindTheLedger(t)(trimmed)
	if !errors.Is(err, errUnconfirmed) || errors.As(err, new(*client.Error)) {
		t.Errorf("it ended with %v, and not with a refusal that ends the exporter", err)
	}
}
