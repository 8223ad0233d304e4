package kafka

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"iter"
	"log/slog"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/schema"
)

// export runs an exporter for each part in turn, and returns what the topic then holds.
func export(t *testing.T, parts ...client.FeedPart) []*kgo.Record { return exportTo(t, 1, parts...) }

func exportTo(t *testing.T, partitions int32, parts ...client.FeedPart) (records []*kgo.Record) {
	brokers, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(partitions, "charges"))
	if err != nil {
		t.Fatal(err)
	}
	defer brokers.Close()
	seeds := kgo.SeedBrokers(brokers.ListenAddrs()...)
	for _, part := range parts {
		e := Exporter{
			Options: []kgo.Opt{seeds}, Topic: "charges", Reset: true, Log: slog.New(slog.DiscardHandler), OnDelivered: func(*client.FeedPart, time.Duration) {},
			Source: func(context.Context, client.FeedQuery) iter.Seq2[client.FeedPart, error] {
				return func(yield func(client.FeedPart, error) bool) { yield(part, nil) }
			},
		}
		if err := e.Run(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	consumer, err := kgo.NewClient(seeds, kgo.ConsumeTopics("charges"))
	if err != nil {
		t.Fatal(err)
	}
	defer consumer.Close()
	ends, err := kadm.NewClient(consumer).ListEndOffsets(t.Context(), "charges")
	must(t, err)
	var want int64
	ends.Each(func(end kadm.ListedOffset) { want += end.Offset })
	for int64(len(records)) < want {
		records = append(records, consumer.PollFetches(t.Context()).Records()...)
	}
	return records
}

var began = time.Now()

func write(index uint64, second time.Duration) feed.Write {
	return feed.Write{Index: index, Time: began.Add(second * time.Second), Method: fmt.Sprint(index, "@", int(second)), Keys: [][]byte{[]byte("ann")}}
}

func part(history string, writes ...feed.Write) client.FeedPart {
	return client.FeedPart{Writes: writes, Mark: feed.Mark{Through: writes[len(writes)-1].Index, History: history}}
}

// The new history keeps index 9, which is sent again, and has another write at index 10.
func TestAConsumerTakesEachWriteOnceAcrossAnOverride(t *testing.T) {
	var highest string
	var taken []string
	for _, r := range export(t, part("old", write(9, 1), write(10, 2), write(11, 2)), part("new", write(9, 1), write(10, 60))) {
		var w struct{ Method string }
		if order := string(r.Headers[1].Value); order > highest && json.Unmarshal(r.Value, &w) == nil {
			highest, taken = order, append(taken, w.Method)
		}
	}
	if want := []string{"9@1", "10@2", "11@2", "10@60"}; !slices.Equal(taken, want) {
		t.Errorf("it took %q, and not %q", taken, want)
	}
}

func TestAWriteOfAnySizeIsDelivered(t *testing.T) {
	longArgs, manyKeys := write(1, 1), write(2, 1)
	longArgs.Args = feed.Value{Type: &schema.Type{Kind: schema.Struct}, Wire: bytes.Repeat([]byte{0xff}, 1<<20)}
	manyKeys.Keys = slices.Repeat(manyKeys.Keys, 1<<18)
	records := export(t, part("h", longArgs, manyKeys, write(3, 1)))
	records = slices.CompactFunc(records, func(a, b *kgo.Record) bool { // A consumer that knows nothing of pieces sees only repeats.
		return reflect.DeepEqual([]any{a.Key, a.Value, a.Headers[:2]}, []any{b.Key, b.Value, b.Headers[:2]})
	})
	for i, want := range []string{"1 [args]", "2 [args reply keys]", "3 []"} {
		var w struct {
			Index   uint64
			Omitted []string
		}
		if err := json.Unmarshal(records[i].Value, &w); err != nil || fmt.Sprint(w.Index, w.Omitted) != want || string(records[i].Key) != "ann" {
			t.Errorf("got %.200s under the key %s, and want %s", records[i].Value, records[i].Key, want)
		}
	}
}

// Promise 79. The brokers take no record of over a megabyte, by default.
func TestAWriteOfAnySizeIsDeliveredWhole(t *testing.T) {
	manyKeys, noKey, longValue := write(1, 1), write(2, 1), write(3, 1)
	manyKeys.Keys = slices.Repeat(manyKeys.Keys, 1<<18)
	noKey.Keys, noKey.Args = nil, noise(4<<20)
	longValue.Args = noise(1 << 20)
	for range 15_000 { // which leaves a value of nearly the greatest size
		longValue.Keys = append(longValue.Keys, []byte(rand.Text()))
	}
	writes := []feed.Write{manyKeys, noKey, longValue, write(4, 1)}
	whole, partitions := map[string]string{}, map[string]int32{}
	for _, r := range exportTo(t, 4, part("h", writes...)) {
		id, piece := string(r.Headers[0].Value), r.Value
		if header(r, "piece") != "" {
			piece = []byte(header(r, "bytes"))
		}
		if at, ok := partitions[id]; ok && at != r.Partition {
			t.Errorf("write %s is in two partitions", id)
		}
		whole[id], partitions[id] = whole[id]+string(piece), r.Partition
	}
	for _, w := range writes {
		if want, _ := w.AppendLine(nil, false); whole[fmt.Sprint("h:", w.Index)]+"\n" != string(want) {
			t.Errorf("the topic has %d bytes of write %d, which has %d", len(whole[fmt.Sprint("h:", w.Index)]), w.Index, len(want)-1)
		}
	}
}

// noise is arguments that cannot be compressed.
func noise(size int) feed.Value {
	wire := make([]byte, size)
	rand.Read(wire)
	wire[0] = 0 // which makes them malformed, so that they are given in base64
	return feed.Value{Type: &schema.Type{Kind: schema.Struct}, Wire: wire}
}

// Any caller can make lines of nearly a megabyte.
func TestWhatWaitsForKafkaIsBoundedInBytes(t *testing.T) {
	brokers, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "charges"))
	if err != nil {
		t.Fatal(err)
	}
	defer brokers.Close()
	const keyBytes, parts = 800_000, 200
	large := write(0, 1)
	large.Keys = append(large.Keys, bytes.Repeat([]byte("k"), keyBytes))
	var read, delivered atomic.Int64
	var most int64
	e := Exporter{
		Options: []kgo.Opt{kgo.SeedBrokers(brokers.ListenAddrs()...)}, Topic: "charges", Log: slog.New(slog.DiscardHandler),
		OnDelivered: func(*client.FeedPart, time.Duration) {
			// The first delivery lasts until the exporter stops reading. Too short a wait only makes the test easier to pass.
			for before := int64(0); delivered.Load() == 0 && before != read.Load(); time.Sleep(500 * time.Millisecond) {
				before = read.Load()
			}
			delivered.Add(1)
		},
		Source: func(context.Context, client.FeedQuery) iter.Seq2[client.FeedPart, error] {
			return func(yield func(client.FeedPart, error) bool) {
				for large.Index = 1; large.Index <= parts && yield(part("h", large), nil); large.Index++ {
					most = max(most, read.Add(1)-delivered.Load())
				}
			}
		},
	}
	if err := e.Run(t.Context()); err != nil || delivered.Load() != parts || most*keyBytes > 64<<20 {
		t.Errorf("%d writes were delivered, up to %d MB waited, and it ended with %v", delivered.Load(), most*keyBytes/1e6, err)
	}
}
