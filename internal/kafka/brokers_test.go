package kafka

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/plain"
)

// newRigOf returns a rig whose brokers have some options, and are never restarted.
func newRigOf(t *testing.T, options ...kfake.Opt) *rig {
	t.Parallel()
	b := &rig{t: t, accounts: 1}
	var err error
	b.broker, err = kfake.NewCluster(append(options, kfake.ListenFn(func(network, address string) (_ net.Listener, err error) {
		b.port, err = net.Listen(network, address)
		return b.port, err
	}))...)
	must(t, err)
	t.Cleanup(b.broker.Close)
	return b
}

func TestTwoExportersKeepEachKeysOrderWhileLeadersMove(t *testing.T) {
	b := newRigOf(t, kfake.NumBrokers(3), kfake.DefaultNumPartitions(6))
	b.accounts = 40
	b.start(b.exporter())
	b.start(b.exporter())
	for range 6 {
		before := b.latest.Add(3000) - 3000
		b.broker.ShufflePartitionLeaders()
		b.await("it went on", func() bool { return b.through.Load() > before })
	}
	if b.wantWrites(b.latest.Load()); b.said("lost") {
		t.Error("it took a change of leader for a loss")
	}
}

// A broker that gives such an answer is in trouble, and the next may lack the rounds before.
func TestNoRoundIsSentAgainBeforeALookForLosses(t *testing.T) {
	for _, cause := range []*kerr.Error{kerr.NotLeaderForPartition, kerr.RequestTimedOut, kerr.NotEnoughReplicasAfterAppend} {
		t.Run(cause.Message, func(t *testing.T) {
			b := newRigOf(t, kfake.NumBrokers(2), kfake.DefaultNumPartitions(1))
			b.start(b.exporter())
			b.deliver(10)
			var readBack atomic.Bool
			b.broker.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Produce}, Topic: "charges", Err: cause},
				kfake.Fault{Keys: []kmsg.Key{kmsg.Fetch}, Topic: "charges", Count: -1, Observe: true, When: func(kmsg.Request) bool { readBack.Store(true); return true }})
			b.deliver(20)
			if !readBack.Load() {
				t.Error("the round went again with no look at the topic")
			}
			b.wantWrites(20)
		})
	}
}

// These are the least that release 1.2.0 needed.
func TestItWorksWithLeaveOnlyToWriteAndToReadItsCursor(t *testing.T) {
	allow := func(topic string, operation kmsg.ACLOperation) kfake.ACL {
		return kfake.ACL{Resource: kmsg.ACLResourceTypeTopic, Name: topic, Pattern: kmsg.ACLResourcePatternTypeLiteral, Operation: operation, Allow: true}
	}
	b := newRigOf(t, kfake.NumBrokers(1), kfake.EnableSASL(), kfake.EnableACLs(), kfake.SeedTopics(1, "charges", "charges.cursor"), kfake.User("PLAIN", "ann", "secret",
		allow("charges", kmsg.ACLOperationWrite), allow("charges.cursor", kmsg.ACLOperationWrite), allow("charges.cursor", kmsg.ACLOperationRead)))
	signIn := func(e *Exporter) {
		e.Options = append(e.Options, kgo.SASL(plain.Auth{User: "ann", Pass: "secret"}.AsMechanism()))
	}
	must(t, b.runThrough(10, signIn))
	must(t, b.runThrough(20, signIn))
	if end := b.broker.PartitionInfo("charges", 0).HighWatermark; end != 20 || !b.said("allow it Read") || !b.said("allow it DescribeConfigs") {
		t.Errorf("the topic ends at %d, or it did not say what it cannot check", end)
	}
}

// Retention or a loss can take a record between the question where a partition ends and the read.
func TestARecordThatGoesAsItIsReadBackStopsNothing(t *testing.T) {
	b := newRig(t)
	must(t, b.runThrough(10))
	b.broker.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Fetch}, Topic: "charges", Err: kerr.OffsetOutOfRange})
	must(t, b.runThrough(20))
	b.wantWrites(20)
}

// Two exporters that began together each have a series of cursors, and compaction keeps those of whichever saved last.
func TestAnExporterGoesBackByItsOwnCursorsWhereTheTopicHasAnothers(t *testing.T) {
	b := newRig(t)
	b.start(b.exporter())
	producer := b.client()
	b.deliver(400)
	b.awaitCursor(400)
	for _, key := range []string{"charges/0", "charges/1", "charges/2", "charges/3", "charges"} {
		other := &kgo.Record{Topic: "charges.cursor", Key: []byte(key), Value: []byte(`{"through":400,"history":"h"}`)}
		must(t, producer.ProduceSync(t.Context(), other).FirstErr())
	}
	b.broker.Compact()
	synced := b.copyDisk()
	b.deliver(410)
	b.broker.Close()
	b.boot(synced)
	if repeats := b.wantWrites(410); repeats > 0 {
		t.Errorf("it sent %d repeats", repeats)
	}
}

func (b *rig) awaitCursor(through uint64) {
	for consumer := b.client(kgo.ConsumeTopics("charges.cursor")); ; {
		for r := range consumer.PollFetches(b.t.Context()).RecordsAll() {
			if string(r.Value) == fmt.Sprintf(`{"through":%d,"history":"h"}`+"\n", through) {
				consumer.Close()
				return
			}
		}
	}
}

func TestTheCursorMovesOnWhileEachAttemptIsShort(t *testing.T) {
	b := newRig(t)
	requests := map[kmsg.Request]bool{} // The broker asks about each more than once.
	b.broker.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Produce}, Topic: "charges", Err: kerr.NotLeaderForPartition, Count: -1,
		When: func(r kmsg.Request) bool { requests[r] = true; return len(requests)%4 == 0 }})
	b.start(b.exporter())
	b.await("it saved a second cursor", func() bool {
		b.latest.Add(1)
		return b.through.Load() > 0 && b.broker.PartitionInfo("charges.cursor", 0).HighWatermark > 1
	})
}
