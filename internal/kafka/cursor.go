package kafka

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/rulebook/api/feed"
)

const (
	prepareWithin = 30 * time.Second
	usual         = -1 // leaves a topic's partitions or replicas to the brokers' settings
	spreadHeader  = "partitions"
)

func (e *Exporter) cursorTopic() string { return e.Topic + ".cursor" }

// prepare waits for the brokers, creates the topics that are missing, and returns the cursor if there is one.
func (e *Exporter) prepare(ctx context.Context) (*feed.Mark, error) {
	for {
		saved, err := e.prepareOnce(ctx)
		if ctx.Err() != nil || !passing(err) {
			return saved, err
		}
		e.Log.Warn("the brokers do not answer; still trying", "error", err)
		time.Sleep(time.Second)
	}
}

func passing(err error) bool {
	_, unreachable := errors.AsType[net.Error](err)
	return unreachable || kerr.IsRetriable(err)
}

func (e *Exporter) prepareOnce(ctx context.Context) (*feed.Mark, error) {
	ctx, cancel := context.WithTimeout(ctx, prepareWithin)
	defer cancel()
	admin := kadm.NewClient(e.kafka)
	topics, err := admin.ListTopics(ctx, e.Topic, e.cursorTopic())
	if errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("the brokers hung up (%w): check whether they want TLS, and the user and password", err)
	} else if err != nil {
		return nil, fmt.Errorf("asking the brokers for their topics: %w", err)
	}
	create := func(name string, partitions int32, settings map[string]*string) error {
		if topics.Has(name) {
			return nil
		}
		e.Log.Info("creating a topic", "topic", name)
		if _, err := admin.CreateTopic(ctx, partitions, usual, settings, name); err != nil && !errors.Is(err, kerr.TopicAlreadyExists) {
			return fmt.Errorf("topic %s is missing, and cannot be created: %w", name, err)
		}
		return nil
	}
	if err := cmp.Or(create(e.Topic, usual, nil), create(e.cursorTopic(), 1, map[string]*string{"cleanup.policy": new("compact")})); err != nil {
		return nil, err
	}
	ends, err := admin.ListEndOffsets(ctx, e.cursorTopic())
	if err := cmp.Or(err, ends.Error()); err != nil {
		return nil, fmt.Errorf("looking for the cursor in topic %s: %w", e.cursorTopic(), err)
	}
	if n := len(ends[e.cursorTopic()]); n != 1 {
		return nil, fmt.Errorf("topic %s has %d partitions, and must have one, with cleanup.policy=compact", e.cursorTopic(), n)
	}
	listed, err := admin.Metadata(ctx, e.Topic)
	if err := cmp.Or(err, listed.Topics[e.Topic].Err); err != nil {
		return nil, fmt.Errorf("counting the partitions of topic %s: %w", e.Topic, err)
	}
	e.spread = max(len(listed.Topics[e.Topic].Partitions), 1)
	end := ends[e.cursorTopic()][0].Offset
	if end == 0 {
		return nil, nil
	}
	saved, err := e.readCursor(ctx, end-1)
	if e.Reset && !passing(err) {
		return saved, nil
	}
	return saved, err
}

// readCursor reads the topic's last record, which compaction never removes, and goes on with its number of partitions.
func (e *Exporter) readCursor(ctx context.Context, offset int64) (*feed.Mark, error) {
	consumer, err := e.connect(
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{e.cursorTopic(): {0: kgo.NoResetOffset().At(offset)}}),
		kgo.ConsumeResetOffset(kgo.NoResetOffset()))
	if err != nil {
		return nil, err
	}
	defer consumer.Close()
	fetched := consumer.PollRecords(ctx, 1)
	if err := fetched.Err(); err != nil {
		return nil, fmt.Errorf("reading the cursor in topic %s: %w", e.cursorTopic(), err)
	}
	var saved feed.Mark
	records := fetched.Records()
	if len(records) == 0 || json.Unmarshal(records[0].Value, &saved) != nil || saved.History == "" {
		return nil, fmt.Errorf("the last record of topic %s is not a cursor: choose another topic, or say where to begin with --reset and --after", e.cursorTopic())
	}
	for _, h := range records[0].Headers {
		if n, _ := strconv.Atoi(string(h.Value)); h.Key == spreadHeader && 0 < n && n < e.spread {
			e.Log.Warn("the topic has gained partitions, which get no keys: to use them, export to a new topic", "used", n, "partitions", e.spread)
			e.spread = n
		}
	}
	return &saved, nil
}

func (e *Exporter) saveCursor(ctx context.Context, m feed.Mark) error {
	var failure error
	done := make(chan struct{})
	headers := []kgo.RecordHeader{{Key: spreadHeader, Value: []byte(strconv.Itoa(e.spread))}}
	e.kafka.Produce(ctx, &kgo.Record{Topic: e.cursorTopic(), Key: []byte(e.Topic), Value: m.AppendLine(nil), Headers: headers}, func(_ *kgo.Record, err error) {
		failure = err
		close(done)
	})
	if err := e.await(ctx, done); err != nil {
		return err
	}
	if failure != nil {
		return fmt.Errorf("saving the cursor in topic %s: %w", e.cursorTopic(), failure)
	}
	return nil
}
