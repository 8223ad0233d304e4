package kafka

import (
	"context"
	"iter"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
)

// The broker and the exporter run on a clock that moves only when both wait for it.
func TestThePauseGrowsOnlyWhileAttemptsGetNoFurther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the last timers
		var network kfake.VirtualNetwork
		broker, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.DefaultNumPartitions(1), kfake.ListenFn(network.Listen))
		must(t, err)
		defer broker.Close()

		// Each attempt ends as if a leader had moved, some after they have delivered a write.
		delivers := []bool{true, false, false, false, true, true, false, true}
		want := []time.Duration{leastPause, 2 * leastPause, 4 * leastPause, 8 * leastPause, leastPause, leastPause, 2 * leastPause, leastPause}
		var pauses []time.Duration
		var failedAt time.Time
		source := func(_ context.Context, q client.FeedQuery) iter.Seq2[client.FeedPart, error] {
			return func(yield func(client.FeedPart, error) bool) {
				if !failedAt.IsZero() {
					pauses = append(pauses, time.Since(failedAt).Truncate(leastPause)) // a new Kafka client takes a millisecond
				}
				if len(pauses) == len(delivers) {
					return
				}
				if delivers[len(pauses)] {
					part := client.FeedPart{Mark: feed.Mark{Through: q.After + 1, History: "h"}}
					part.Writes = append(part.Writes, write(part.Through, 1))
					yield(part, nil)
				}
				time.Sleep(5 * time.Second) // by when the exporter has nothing left to do
				failedAt = time.Now()
				yield(client.FeedPart{}, kerr.NotLeaderForPartition)
			}
		}
		e := &Exporter{
			Options: []kgo.Opt{kgo.SeedBrokers(broker.ListenAddrs()...), kgo.Dialer(network.DialContext)},
			Topic:   "charges", Source: source, Log: slog.New(slog.DiscardHandler), OnDelivered: func(*client.FeedPart, time.Duration) {},
		}
		must(t, e.Run(t.Context()))
		if !slices.Equal(pauses, want) {
			t.Errorf("the pauses were %v, not %v", pauses, want)
		}
	})
}
