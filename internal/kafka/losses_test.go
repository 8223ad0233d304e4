package kafka

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
)

const sentAgain = "have lost writes that they had acknowledged, so those are sent again"

func TestALostTailIsSentAgainBeforeAnyLaterWrite(t *testing.T) {
	for name, last := range map[string]uint64{"idle": 20, "busy": 30} {
		t.Run(name, func(t *testing.T) {
			b := newRig(t)
			b.start(b.exporter())
			b.deliver(10)
			synced := b.copyDisk()
			b.deliver(20)
			b.broker.Close()
			b.latest.Store(last)
			b.boot(synced)
			b.wantWrites(last)
			b.awaitLine(sentAgain)
		})
	}
}

// Writes to four partitions go on while the broker returns again and again, each time without all since some earlier moment.
func TestNoWriteIsLostToPowerCutsUnderLoad(t *testing.T) {
	b := newRig(t)
	b.accounts = 40
	must(t, b.broker.CreateTopic("charges", 4, nil))
	b.start(b.exporter())
	busy, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	load.Go(func() {
		for ; busy.Err() == nil; time.Sleep(2 * time.Millisecond) {
			if b.latest.Load() < b.through.Load()+1000 {
				b.latest.Add(7)
			}
		}
	})
	goOn := func() {
		next := b.latest.Load() + 100
		b.await("it went on", func() bool { return b.through.Load() >= next })
	}
	for cut := range 4 {
		synced := b.copyDisk()
		for range 1 + cut {
			goOn()
		}
		b.broker.Close()
		b.boot(synced)
		if cut%2 == 0 {
			goOn()
		}
	}
	stop()
	load.Wait()
	b.wantWrites(b.latest.Load())
}

func TestTopicsThatAreLostWholeAreMadeAndFilledAgain(t *testing.T) {
	b := newRig(t)
	b.start(b.exporter())
	b.deliver(10)
	b.broker.Close()
	b.boot(t.TempDir())
	b.awaitLine(sentAgain)
	b.wantWrites(10)
}

func TestALostTopicIsFilledAgainWhateverItsPartitions(t *testing.T) {
	for name, want := range map[string]int{"the exporter makes it": 4, "another makes it smaller": 2} {
		t.Run(name, func(t *testing.T) {
			b := newRig(t)
			b.accounts = 20
			if want < 4 {
				must(t, b.broker.CreateTopic("charges", int32(want), nil))
			}
			empty := b.copyDisk()
			b.broker.DeleteTopic("charges")
			must(t, b.broker.CreateTopic("charges", 4, nil))
			b.start(b.exporter())
			b.deliver(20)
			b.broker.Close()
			b.boot(empty)
			b.awaitLine(sentAgain)
			if b.wantWrites(20); len(b.broker.PartitionInfos("charges")) != want {
				t.Errorf("the topic has not got %d partitions", want)
			}
		})
	}
}

// setBackWrites leaves the broker with the first writes alone, and with all its cursors.
func (b *rig) setBackWrites(keep int) {
	records := b.records(keep)
	must(b.t, b.broker.DeleteTopic("charges"))
	must(b.t, b.broker.CreateTopic("charges", 1, nil))
	for _, r := range records[:keep] {
		r.Context = nil
	}
	must(b.t, b.client().ProduceSync(b.t.Context(), records[:keep]...).FirstErr())
}

func (b *rig) addStrangers(n int) {
	producer := b.client()
	for range n {
		must(b.t, producer.ProduceSync(b.t.Context(), &kgo.Record{Topic: "charges", Value: []byte("another's")}).FirstErr())
	}
}

func TestWritesAreSentAgainWhereOnlyTheirCursorSurvives(t *testing.T) {
	for name, c := range map[string]struct {
		keep, strangers, mostRepeats int
	}{
		"the last is lost":               {keep: 19, mostRepeats: 3},
		"half are lost":                  {keep: 10, mostRepeats: 10},
		"all are lost":                   {keep: 0},
		"another producer has filled up": {keep: 19, strangers: 5, mostRepeats: 3},
	} {
		t.Run(name, func(t *testing.T) {
			b := newRig(t)
			for index := range uint64(20) {
				must(t, b.runThrough(index+1))
			}
			b.broker.Compact()
			b.setBackWrites(c.keep)
			b.addStrangers(c.strangers)
			must(t, b.runThrough(25))
			if repeats := b.wantWrites(25); repeats > c.mostRepeats || !b.said(sentAgain) {
				t.Errorf("it sent %d repeats, or did not name the loss", repeats)
			}
		})
	}
}

func TestNeitherRetentionNorAnotherProducerIsTakenForALoss(t *testing.T) {
	b := newRig(t)
	must(t, b.runThrough(10))
	b.addStrangers(3)
	must(t, b.runThrough(20))
	if repeats := b.wantWrites(20); repeats > 0 {
		t.Errorf("it sent %d repeats", repeats)
	}
	must(t, b.broker.DeleteRecords("charges", 0, 23))
	must(t, b.runThrough(30))
	if end := b.broker.PartitionInfo("charges", 0).HighWatermark; b.said("lost") || end != 33 {
		t.Errorf("the topic ends at %d", end)
	}
}

// The broker answers as one does that has lost both the records and its memory of their producer, without a connection failing.
func TestAWriteThatOvertakesALossIsNamed(t *testing.T) {
	b := newRig(t)
	b.start(b.exporter())
	b.deliver(10)
	b.pretendToTake(5)
	b.deliver(11)
	if repeats := b.wantWrites(11); repeats < 5 || !b.said("a later write may have reached the topic before the lost ones") {
		t.Errorf("it sent %d writes again, or did not warn the consumers", repeats)
	}
}

func resetTo(index uint64) func(*Exporter) {
	return func(e *Exporter) { e.Reset, e.Query.After = true, index }
}

func TestWritesThatWereLostFromBeforeAResetAreSentAgain(t *testing.T) {
	for _, after := range []uint64{3, 10} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			b := newRig(t)
			must(t, b.runThrough(4))
			must(t, b.runThrough(10))
			must(t, b.runThrough(12, resetTo(after)))
			b.broker.Compact()
			b.setBackWrites(5)
			must(t, b.runThrough(15))
			b.wantWrites(15)
		})
	}
}

func TestWritesThatWereLostFromBeforeSeveralResetsAreSentAgain(t *testing.T) {
	b := newRig(t)
	must(t, b.runThrough(10))
	must(t, b.runThrough(12, resetTo(10)))
	must(t, b.runThrough(13, resetTo(8)))
	must(t, b.runThrough(14, resetTo(13)))
	b.broker.Compact()
	b.setBackWrites(5)
	must(t, b.runThrough(15))
	b.wantWrites(15)
}

func TestALossFromBeforeAResetIsMadeGoodWithoutWhatThatSkipped(t *testing.T) {
	b := newRig(t)
	must(t, b.runThrough(3))
	must(t, b.runThrough(6, resetTo(5)))
	b.setBackWrites(1)
	must(t, b.runThrough(7))
	var consumer billing
	if consumer.readAll(b); consumer.String() != "h:1 h:2 h:3 h:6 h:7" {
		t.Errorf("it has booked %v", &consumer)
	}
}

func TestALossFromBeforeARestoreNamesTheOldHistory(t *testing.T) {
	b := newRig(t)
	must(t, b.runThrough(5, ledger("old")))
	must(t, b.runThrough(6, ledger("new"), resetTo(3)))
	b.setBackWrites(1)
	e := b.exporter()
	e.Source = historyOf(client.FeedPart{}) // which refuses
	if err := e.Run(t.Context()); err == nil || e.Behind().Through != 3 || e.Behind().History != "old" {
		t.Errorf("it ended behind %v, with %v", e.Behind(), err)
	}
	// These are the two commands that it then prints.
	must(t, b.runThrough(e.Behind().Through, ledger("old"), resetTo(e.Delivered().Through)))
	must(t, b.runThrough(6, ledger("new"), resetTo(e.Behind().Through)))
	b.wantBooked("old:1 old:2 old:3 new:4 new:5 new:6")
}

// To go back by itself, it would have to send the lost writes in another form.
func TestALossFromBeforeAChangeOfFlagsStopsTheExporter(t *testing.T) {
	b := newRig(t)
	quoted := func(e *Exporter) { e.Quoted = true }
	must(t, b.runThrough(10))
	must(t, b.runThrough(12, quoted, resetTo(10)))
	b.setBackWrites(5)
	if err := b.runThrough(15, quoted); err == nil || !strings.Contains(err.Error(), "have lost writes") {
		t.Fatalf("it ended with %v", err)
	}
	must(t, b.runThrough(15, quoted, resetTo(5)))
	must(t, b.runThrough(16, quoted))
	b.wantWrites(16)
}

func TestTheStepsAfterALossFromBeforeANarrowerFilterSendAllAgain(t *testing.T) {
	b, writes := newRig(t), []feed.Write{write(1, 1), write(2, 2), write(3, 3), write(4, 4)}
	source, narrow := feedOf("h", writes), func(e *Exporter) { e.Query.Methods = []string{writes[3].Method} }
	must(t, b.runThrough(2, source))
	must(t, b.runThrough(4, source, narrow, resetTo(2)))
	b.setBackWrites(1)
	if err := b.runThrough(4, source, narrow); err == nil || !strings.Contains(err.Error(), "other flags through index 2") {
		t.Fatalf("it ended with %v", err)
	}
	must(t, b.runThrough(2, source, resetTo(0)))
	must(t, b.runThrough(4, source, narrow, resetTo(2)))
	b.wantBooked("h:1 h:2 h:4")
}

// The consumer has read repeats that the brokers then lose, and later writes take their offsets before it asks again.
func TestAConsumerGoesBackForWritesThatWerePutBelowItsOffset(t *testing.T) {
	b := newRig(t)
	check, ignored, taken, offset := chainCheck{}, map[witness]bool{}, map[string]bool{}, int64(0)
	read := func(n int) {
		for records := b.records(n); offset < int64(n); {
			r := records[offset]
			offset++
			if own := (witness{r.Offset, header(r, "order")}); check.passes(r) {
				taken[header(r, "id")] = true
			} else if !ignored[own] {
				at, _ := strconv.ParseInt(header(r, "follows_at"), 10, 64)
				ignored[own], offset = true, min(offset, at)
			}
		}
	}
	must(t, b.runThrough(3))
	repeats := b.records(3)
	for _, r := range repeats {
		r.Context = nil
	}
	must(t, b.client().ProduceSync(t.Context(), repeats...).FirstErr())
	read(6)
	b.setBackWrites(3)
	must(t, b.runThrough(6)) // which ends just at its offset, so it learns nothing until the partition's next record
	read(6)
	must(t, b.runThrough(7))
	if read(7); len(taken) != 7 {
		t.Errorf("one record later, it has taken only %v", taken)
	}
	must(t, b.runThrough(9))
	if read(9); len(taken) != 9 {
		t.Errorf("it took only %v", taken)
	}
}

// A second exporter that lags sends write 3 again, and dies.
func TestAConsumerThatBeginsAtALaggardsRecordTakesLaterWrites(t *testing.T) {
	b := newRig(t)
	must(t, b.runThrough(10))
	late := b.records(10)[2]
	late.Context = nil
	must(t, b.client().ProduceSync(t.Context(), late).FirstErr())
	must(t, b.runThrough(13))
	check := chainCheck{}
	for _, r := range b.records(14)[10:] {
		if !check.passes(r) {
			t.Errorf("it ignores write %s", header(r, "id"))
		}
	}
}

func TestNowIsRefusedWhereTheCursorIsLost(t *testing.T) {
	b := newRig(t)
	must(t, b.runThrough(10))
	must(t, b.broker.DeleteTopic("charges.cursor"))
	if err := b.runThrough(20, func(e *Exporter) { e.Query.FromNow = true }); err == nil || !strings.Contains(err.Error(), "has no cursor") {
		t.Errorf("it ended with %v", err)
	}
}

func TestACursorOfRelease120IsFollowed(t *testing.T) {
	b := newRig(t)
	must(t, b.runThrough(10))
	old := &kgo.Record{Topic: "charges.cursor", Key: []byte("charges"), Value: []byte(`{"through":10,"history":"h"}` + "\n")}
	must(t, b.client().ProduceSync(context.Background(), old).FirstErr())
	must(t, b.runThrough(20))
	b.setBackWrites(15)
	must(t, b.runThrough(21))
	if repeats := b.wantWrites(21); repeats != 5 {
		t.Errorf("it sent %d repeats", repeats)
	}
}

func TestWithoutLeaveToReadItGoesByTheTopicsLength(t *testing.T) {
	b := newRig(t)
	must(t, b.runThrough(10))
	must(t, b.runThrough(20))
	b.setBackWrites(15)
	denied := b.broker.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Fetch, kmsg.DescribeConfigs}, Topic: "charges", Err: kerr.TopicAuthorizationFailed, Count: -1})
	must(t, b.runThrough(25))
	denied.Remove()
	if b.wantWrites(25); !b.said("allow it Read") {
		t.Error("it did not say what it cannot see")
	}
}

// The broker acknowledges writes 11 to 15 and keeps none. Another producer takes their offsets, so write 16 overtakes them unseen.
func TestAConsumerGetsLostWritesThatWereHiddenAndOvertaken(t *testing.T) {
	b := newRig(t)
	e := b.exporter()
	var fill sync.Once
	e.OnDelivered = func(p *client.FeedPart, _ time.Duration) {
		if p.Through == 15 {
			fill.Do(func() { b.addStrangers(6) })
		}
		b.through.Store(p.Through)
	}
	b.start(e)
	b.deliver(10)
	b.pretendToTake(10)
	b.deliver(15)
	// A broker that has lost its memory of the producer too takes any sequence number. This one is given the one that it expects.
	id := b.broker.TopicInfo("charges").TopicID
	b.broker.ControlKey(int16(kmsg.Produce), func(r kmsg.Request) (kmsg.Response, error, bool) {
		if asked := r.(*kmsg.ProduceRequest).Topics[0]; asked.TopicID == id {
			const checksumAt, sequenceAt = 17, 53
			batch := asked.Partitions[0].Records
			binary.BigEndian.PutUint32(batch[sequenceAt:], 10)
			binary.BigEndian.PutUint32(batch[checksumAt:], crc32.Checksum(batch[checksumAt+4:], crc32.MakeTable(crc32.Castagnoli)))
			b.broker.DropControl()
		}
		return nil, nil, false
	})
	b.deliver(16)
	b.wantWrites(16)
}

// pretendToTake has the broker say that it has put the next writes at an offset, and keep none.
func (b *rig) pretendToTake(offset int64) {
	id := b.broker.TopicInfo("charges").TopicID
	b.broker.ControlKey(int16(kmsg.Produce), func(r kmsg.Request) (kmsg.Response, error, bool) {
		asked := r.(*kmsg.ProduceRequest).Topics[0]
		if asked.TopicID != id {
			return nil, nil, false
		}
		answer := r.ResponseKind().(*kmsg.ProduceResponse)
		taken := kmsg.NewProduceResponseTopicPartition()
		taken.BaseOffset = offset
		answer.Topics = []kmsg.ProduceResponseTopic{{Topic: asked.Topic, TopicID: asked.TopicID, Partitions: []kmsg.ProduceResponseTopicPartition{taken}}}
		return answer, nil, true
	})
}

// A second exporter has not yet noticed the loss, so its next write arrives before the lost ones are sent again.
func TestAWriteThatOvertakesAResendHidesNoEarlierOne(t *testing.T) {
	b := newRig(t)
	must(t, b.runThrough(11))
	overtaking := b.records(11)[10]
	overtaking.Context = nil
	b.setBackWrites(5)
	must(t, b.client().ProduceSync(t.Context(), overtaking).FirstErr())
	must(t, b.runThrough(12))
	b.wantWrites(12)
}

// A line has passed the check only with all its pieces, so none of those may follow the line itself.
func TestAllPiecesOfALineFollowTheLineBefore(t *testing.T) {
	b, large := newRig(t), write(2, 2)
	large.Reason, large.Keys = "too much", append(large.Keys, []byte(strings.Repeat("k", mostLineBytes)))
	must(t, b.runThrough(3, feedOf("h", []feed.Write{write(1, 1), large, write(3, 3)})))
	records := b.records(5)
	for i, before := range []int{0, 0, 0, 3} {
		if r := records[i+1]; header(r, "follows") != header(records[before], "order") {
			t.Errorf("piece %q of write %s follows %s", header(r, "piece"), header(r, "id"), header(r, "follows"))
		}
	}
}
