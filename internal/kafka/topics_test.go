package kafka

import (
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestACompactedTopicIsRefused(t *testing.T) {
	for _, policy := range []string{"compact", "compact,delete"} {
		t.Run(policy, func(t *testing.T) {
			b := newRig(t)
			must(t, b.broker.CreateTopic("charges", 1, map[string]string{"cleanup.policy": policy}))
			if err := b.runThrough(5); err == nil || !strings.Contains(err.Error(), "compaction drops") || b.through.Load() > 0 {
				t.Errorf("it delivered %d writes, and ended with %v", b.through.Load(), err)
			}
		})
	}
}

func TestRiskySettingsAreNamed(t *testing.T) {
	b := newRig(t)
	must(t, b.broker.CreateTopic("charges", 1, map[string]string{"retention.ms": "1"}))
	must(t, b.broker.CreateTopic("charges.cursor", 1, nil))
	time.Sleep(time.Until(write(1, 1).Time) + time.Millisecond)
	must(t, b.runThrough(5))
	for _, want := range []string{"has only one copy", "the cursor may expire", "older than the retention.ms"} {
		if !b.said(want) {
			t.Errorf("it did not say %q", want)
		}
	}
}

func TestEachWaitNamesItsCauseAndPasses(t *testing.T) {
	for cause, keys := range map[*kerr.Error][]kmsg.Key{
		kerr.UnknownTopicOrPartition:  {kmsg.Produce, kmsg.Metadata},
		kerr.NotEnoughReplicas:        {kmsg.Produce},
		kerr.OutOfOrderSequenceNumber: {kmsg.Produce},
		kerr.KafkaStorageError:        {kmsg.Produce},
	} {
		t.Run(cause.Message, func(t *testing.T) {
			b := newRig(t)
			e, waits := b.exporter(), make(chan string, 1000)
			e.OnWait = func(cause string) { waits <- cause }
			b.start(e)
			b.deliver(10)
			fault := b.broker.Fault(kfake.Fault{Keys: keys, Err: cause, Count: -1})
			b.latest.Store(20)
			b.awaitLine(cause.Message)
			b.await("an alarm names the cause", func() bool { return len(waits) > 0 && strings.Contains(<-waits, cause.Message) })
			fault.Remove()
			b.wantWrites(20)
		})
	}
}

// A proxy with no broker behind it accepts, and hangs up.
func TestTheExporterWaitsForBrokersBehindAProxy(t *testing.T) {
	b := newRig(t)
	b.broker.Close()
	b.latest.Store(5)
	b.start(b.exporter())
	b.awaitLine("They hung up")
	b.boot(b.disk)
	b.wantWrites(5)
}

func TestASeedThatIsDownHoldsNothingUp(t *testing.T) {
	b := newRig(t)
	down := &rig{t: t}
	down.listen()
	down.broker.Close()
	must(t, b.runThrough(5, func(e *Exporter) {
		e.Options = []kgo.Opt{kgo.SeedBrokers(down.port.Addr().String(), b.port.Addr().String())}
	}))
	if b.wantWrites(5); b.said("still trying") {
		t.Error("it waited")
	}
}
