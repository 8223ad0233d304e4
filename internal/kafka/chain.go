package kafka

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

// followsHeader holds the order of the record that the exporter sent to the partition before.
// The exporter learns of a loss only afterwards, so this is how a consumer knows a record that has overtaken one.
const followsHeader = "follows"

// followsAtHeader holds the lowest offset at which that record can lie. A consumer that began beyond it has not missed it.
const followsAtHeader = "follows_at"

// chain gives a round's records their partitions, and ties each to the one before it there.
// A key goes where Kafka's usual partitioner would put it. A record with none goes by its order, so every exporter agrees.
func (a *attempt) chain(records []*kgo.Record) {
	usual := kgo.StickyKeyPartitioner(nil).ForTopic(a.Topic)
	latest := map[int32]witness{}
	maps.Copy(latest, a.at.Last)
	for _, r := range records {
		own, keyed := witness{Order: header(r, "order")}, r
		if r.Key == nil {
			keyed = &kgo.Record{Key: []byte(own.Order)}
		}
		r.Partition = int32(usual.Partition(keyed, a.spread))
		if before, known := latest[r.Partition]; known {
			r.Headers = append(slices.Clip(r.Headers), kgo.RecordHeader{Key: followsHeader, Value: []byte(before.Order)},
				kgo.RecordHeader{Key: followsAtHeader, Value: strconv.AppendInt(nil, before.Offset, 10)})
			own.Offset = before.Offset + 1
		}
		if number, of, _ := strings.Cut(header(r, "piece"), "/"); number == of { // A line counts only once it is whole.
			latest[r.Partition] = own
		}
	}
}

// checkCovered reads back each witness after which another producer has written, since that may have hidden its loss.
// It fails if one is missing. No cursor is saved until it has passed.
func (a *attempt) checkCovered(ctx context.Context) (lost error) {
	if len(a.covered) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	spans, err := a.spans(ctx, a.Topic)
	if err != nil {
		return err
	}
	from := map[int32]int64{}
	for partition, all := range a.covered {
		// Retention has removed those before the span, and findLoss sees the loss of those beyond it.
		s := spans[partition]
		a.covered[partition] = slices.DeleteFunc(all, func(w witness) bool { return w.Offset < s.start || w.Offset >= s.end })
		if left := a.covered[partition]; len(left) > 0 {
			from[partition] = left[0].Offset
		}
	}
	err = a.scan(ctx, a.Topic, from, func(r *kgo.Record) (more bool) {
		left := a.covered[r.Partition]
		if w := left[0]; r.Offset == w.Offset && header(r, "order") == w.Order {
			left = left[1:]
		} else if r.Offset >= w.Offset {
			a.noteCut(r.Partition, w.Offset)
			left, lost = nil, fromBrokers("partition %d has another record at offset %d than it took", r.Partition, w.Offset)
		}
		a.covered[r.Partition] = left
		return len(left) > 0
	})
	if errors.Is(err, kerr.TopicAuthorizationFailed) {
		a.tellUnreadable()
	} else if err != nil {
		return err
	}
	clear(a.covered)
	return lost
}
