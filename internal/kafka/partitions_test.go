package kafka

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Kafka keeps no order between partitions, so a consumer would take the unread writes of a key that moved for repeats.
func TestAKeyStaysInItsPartitionWhenTheTopicGainsMore(t *testing.T) {
	brokers, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(2, "charges"))
	must(t, err)
	defer brokers.Close()
	seeds, ctx := kgo.SeedBrokers(brokers.ListenAddrs()...), t.Context()
	admin, err := kadm.NewOptClient(seeds)
	must(t, err)
	defer admin.Close()
	grow := func() {
		grown, err := admin.CreatePartitions(ctx, 1, "charges")
		must(t, err)
		must(t, grown.Error())
	}

	const keys = 50
	var sent uint64
	everyKey := func() client.FeedPart {
		writes := make([]feed.Write, keys)
		for i := range writes {
			sent++
			writes[i] = write(sent, 1)
			writes[i].Keys = [][]byte{fmt.Append(nil, i)}
		}
		return part("h", writes...)
	}
	var log strings.Builder
	for _, reset := range []bool{false, false, true} {
		e := Exporter{
			Options: []kgo.Opt{seeds}, Topic: "charges", Reset: reset, Query: client.FeedQuery{After: sent + 1},
			Log: slog.New(slog.NewTextHandler(&log, nil)), OnDelivered: func(*client.FeedPart, time.Duration) {},
			Source: func(context.Context, client.FeedQuery) iter.Seq2[client.FeedPart, error] {
				return func(yield func(client.FeedPart, error) bool) {
					if grow(); yield(everyKey(), nil) {
						yield(everyKey(), nil)
					}
				}
			},
		}
		must(t, e.Run(ctx))
	}
	for _, want := range []string{"has gained partitions", `skips writes" after=200 through=201`} {
		if !strings.Contains(log.String(), want) {
			t.Errorf("it did not log %q, but:\n%s", want, &log)
		}
	}

	consumer, err := kgo.NewClient(seeds, kgo.ConsumeTopics("charges"))
	must(t, err)
	defer consumer.Close()
	usual := kgo.StickyKeyPartitioner(nil).ForTopic("charges")
	for read := uint64(0); read < sent; {
		for _, r := range consumer.PollFetches(ctx).Records() {
			if read++; int(r.Partition) != usual.Partition(r, 2) {
				t.Fatalf("key %s has moved to partition %d", r.Key, r.Partition)
			}
		}
	}
}
