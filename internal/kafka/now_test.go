package kafka

import (
	"context"
	"iter"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
)

// The brokers answer only once write 8 has been made, which is after the exporter has started.
func TestNowDoesNotMoveWhileTheBrokersAreAway(t *testing.T) {
	brokers, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "charges"))
	if err != nil {
		t.Fatal(err)
	}
	defer brokers.Close()
	var latest atomic.Uint64
	latest.Store(7)
	asked := make(chan struct{}, 1)
	brokers.ControlKey(int16(kmsg.Metadata), func(kmsg.Request) (kmsg.Response, error, bool) {
		brokers.DropControl()
		select {
		case <-asked:
		case <-time.After(5 * time.Second):
		}
		latest.Store(8)
		return nil, nil, false
	})
	var delivered []uint64
	e := Exporter{
		Options: []kgo.Opt{kgo.SeedBrokers(brokers.ListenAddrs()...)}, Topic: "charges", Query: client.FeedQuery{FromNow: true}, Log: slog.New(slog.DiscardHandler),
		OnDelivered: func(p *client.FeedPart, _ time.Duration) {
			for _, w := range p.Writes {
				delivered = append(delivered, w.Index)
			}
		},
		Source: func(_ context.Context, q client.FeedQuery) iter.Seq2[client.FeedPart, error] {
			return func(yield func(client.FeedPart, error) bool) {
				if q.FromNow {
					q.After = latest.Load()
					asked <- struct{}{}
				}
				more := yield(client.FeedPart{Mark: feed.Mark{Through: q.After, History: "h"}}, nil)
				for index := q.After + 1; more && index <= 9; index++ {
					more = yield(part("h", write(index, 1)), nil)
				}
			}
		},
	}
	if err := e.Run(t.Context()); err != nil || !slices.Equal(delivered, []uint64{8, 9}) {
		t.Errorf("it delivered writes %v: %v", delivered, err)
	}
}
