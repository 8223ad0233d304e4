package kafka

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// The first run creates the topics, and the second reads its cursor and its last record back.
func TestOneFaultyAnswerToAnyRequestEndsNoExporter(t *testing.T) {
	keys := []kmsg.Key{kmsg.Metadata, kmsg.CreateTopics, kmsg.DescribeConfigs, kmsg.ListOffsets, kmsg.InitProducerID, kmsg.Produce, kmsg.Fetch}
	for _, cause := range []*kerr.Error{kerr.UnknownServerError, kerr.InvalidReplicationFactor, kerr.BrokerNotAvailable} {
		for _, key := range keys {
			t.Run(fmt.Sprint(cause.Message, " to ", key.Name()), func(t *testing.T) {
				t.Parallel()
				for turn := int64(1); meetsFault(t, key, cause, turn); turn++ {
				}
			})
		}
	}
}

// meetsFault spoils one answer to requests of some kind, and reports whether there were that many.
func meetsFault(t *testing.T, key kmsg.Key, cause *kerr.Error, turn int64) bool {
	b := &rig{t: t, accounts: 1}
	b.listen()
	var asked atomic.Int64
	var latest kmsg.Request // The broker asks about each more than once.
	fault := b.broker.Fault(kfake.Fault{Keys: []kmsg.Key{key}, Err: cause, Count: -1, When: func(r kmsg.Request) bool {
		if r != latest {
			latest = r
			asked.Add(1)
		}
		return asked.Load() == turn
	}})
	if err := errors.Join(b.runThrough(5), b.runThrough(10)); err != nil {
		t.Fatalf("after answer %d, it ended with %v", turn, err)
	}
	fault.Remove()
	b.wantWrites(10)
	return asked.Load() >= turn
}

func TestARefusalEndsTheExporter(t *testing.T) {
	b := newRig(t)
	b.broker.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.CreateTopics}, Err: kerr.TopicAuthorizationFailed, Count: -1})
	if err := b.runThrough(5); !errors.Is(err, kerr.TopicAuthorizationFailed) {
		t.Errorf("it ended with %v", err)
	}
}
