package kafka

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"strconv"

	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/rulebook/api/feed"
)

// A cursor's record has its mark as its value, and the rest in these headers.
const spreadHeader, seriesHeader = "partitions", "series"

// A cursor says that the topic has every write through its mark, for as long as it has the records in Last.
// The first run begins a series of cursors, and so does each reset that does not join the one before. One that release 1.2.0 saved is a series of its own.
type cursor struct {
	feed.Mark `json:"-"`
	Last      map[int32]witness `json:"last,omitempty"`   // by partition. The map is never changed
	Serial    uint64            `json:"serial,omitempty"` // how many of its series came before
	Since     int64             `json:"since,omitempty"`  // the offset of the first of those
	Events    bool              `json:"events,omitempty"` // the topic is of those, and not of writes
	Flags     string            `json:"flags,omitempty"`  // of its exporter
	From      uint64            `json:"from,omitempty"`   // since this index, no write was skipped, and all were sent alike
	Resets    uint64            `json:"resets,omitempty"` // how many there have been
	Joins     []join            `json:"joins,omitempty"`  // the latest of those, oldest first
	Seen      int64             `json:"seen,omitempty"`   // no cursor before this offset has had more resets
	Founds    bool              `json:"founds,omitempty"` // its exporter found no cursor, so it is void unless it lies at Seen
	form

	spread int
}

// A series is the header of that name.
type series struct {
	cursor
	// LiftedIn is where release 1.4.0 saves the history of a cursor that has lifts. Its mark then has none.
	LiftedIn string `json:"lifted_in,omitempty"`
}

// A form holds what the exporter must know of a topic's past in order to make its next records.
type form struct {
	Reset string `json:"reset,omitempty"` // see resetHeader
	// Split is the logged time from which each key's steps have a record of their own, or 0 for never.
	// A line that may once have been sent as one record must be sent so again, since consumers would not recognize its parts as repeats.
	Split int64  `json:"split_from,omitempty"`
	Lifts []lift `json:"lifts,omitempty"`
	Doubt *doubt `json:"doubt,omitempty"`
}

// A witness is a record that the brokers have acknowledged. The exporter reads it back later, to learn whether they have lost it.
type witness struct {
	Offset int64  `json:"offset"`
	Order  string `json:"order"`
}

// key lets compaction keep about one cursor for each doubling of age, and the first of the series.
// Those from before a reset cannot replace the ones after it, nor can a void one replace any.
func (c cursor) key(topic string) []byte {
	if c.Founds {
		return fmt.Append(nil, topic, "@", c.Reset)
	}
	if c.Resets > 0 {
		topic = fmt.Sprint(topic, "#", c.Resets%mostJoins)
	}
	if c.Serial == 0 {
		return []byte(topic)
	}
	return fmt.Appendf(nil, "%s/%d", topic, bits.TrailingZeros64(c.Serial))
}

func (a *attempt) saveCursor(ctx context.Context) error {
	a.at.Seen = a.seen
	text, _ := json.Marshal(a.at) // plain data cannot fail
	headers := []kgo.RecordHeader{{Key: spreadHeader, Value: []byte(strconv.Itoa(a.spread))}, {Key: seriesHeader, Value: text}}
	r := &kgo.Record{Topic: a.cursorTopic(), Key: a.at.key(a.Topic), Value: a.at.Mark.AppendLine(nil), Headers: headers}
	if err := a.produce(ctx, []*kgo.Record{r}); err != nil {
		return err
	}
	if a.at.voidAt(r.Offset) {
		return a.lookAgain()
	}
	a.at = a.at.savedAt(r.Offset)
	a.own[string(r.Key)] = a.at
	alone := r.Offset == a.seen
	if err := a.followResets(ctx, r.Offset); err != nil || alone {
		return err
	}
	return a.followSplit(ctx)
}

// savedAt returns the cursor from which to go on, after one that lies at an offset.
func (c cursor) savedAt(offset int64) cursor {
	if c.Serial == 0 {
		c.Since = offset
	}
	c.Serial, c.Founds = c.Serial+1, false
	return c
}

// voidAt reports whether another exporter has begun the topic before this cursor could.
func (c cursor) voidAt(offset int64) bool { return c.Founds && offset != c.Seen }

var (
	errNoCursor = errors.New("is not a cursor")
	errVoid     = errors.New("the cursor is void")
)

// readCursor returns the first at or after an offset. Compaction never removes the topic's last.
func (a *attempt) readCursor(ctx context.Context, offset int64) (c cursor, err error) {
	records, err := a.fetch(ctx, a.cursorTopic(), map[int32]int64{0: offset})
	if err != nil {
		return c, err
	}
	return parseCursor(records[0])
}

func parseCursor(r *kgo.Record) (c cursor, _ error) {
	var read series
	err := errors.Join(json.Unmarshal(r.Value, &read.Mark), json.Unmarshal([]byte(cmp.Or(header(r, seriesHeader), "{}")), &read))
	c = read.cursor
	if c.History = cmp.Or(c.History, read.LiftedIn); err != nil || c.History == "" {
		return cursor{}, fmt.Errorf("record %d of topic %s %w: choose another topic, or say where to begin with --reset and --after", r.Offset, r.Topic, errNoCursor)
	}
	if c.voidAt(r.Offset) {
		return cursor{}, errVoid
	}
	if c.Flags == "" { // It is from before release 1.4.0.
		c.From, c.Seen = c.Through, r.Offset
	}
	c.spread, _ = strconv.Atoi(header(r, spreadHeader))
	return c.savedAt(r.Offset), nil
}

// latestCursor returns errVoid if the topic has none that counts.
func (a *attempt) latestCursor(ctx context.Context) (cursor, error) {
	cursors, err := a.spans(ctx, a.cursorTopic())
	if err != nil {
		return cursor{}, err
	}
	a.seen = cursors[0].end
	for offset := a.seen - 1; offset >= cursors[0].start; offset-- {
		if saved, err := a.readCursor(ctx, offset); err == nil {
			return a.afterLatestReset(ctx, saved, offset)
		} else if err != errVoid {
			return saved, err
		}
	}
	return cursor{}, errVoid
}

// lookAgain ends the attempt, and has the next one find its place as if it were the first.
func (e *Exporter) lookAgain() error {
	e.prepared = false
	return errBeginAgain
}

// findPlace chooses between the topic's cursor and the place that the exporter was given.
func (a *attempt) findPlace(ctx context.Context) error {
	saved, err := a.latestCursor(ctx)
	none := func() bool { return err == errVoid || a.Reset && errors.Is(err, errNoCursor) }
	if none() {
		traces, unknown := a.findTraces(ctx)
		if unknown != nil {
			return unknown
		}
		// Another exporter may have begun meanwhile. It saves a cursor before it leaves any trace.
		if saved, err = a.latestCursor(ctx); none() {
			return a.beginAfresh(ctx, traces)
		}
	}
	if err != nil {
		return err
	}
	if err := a.mayFollow(saved); err != nil {
		return err
	}
	a.keepSpread(saved.spread)
	if a.Reset {
		return a.reset(ctx, saved)
	}
	a.Log.Info("resuming from the topic's cursor", "after", saved.Through, "history", saved.History)
	saved.Flags = a.flags()
	if saved.Reset == "" { // It was saved before release 1.4.0, or by such an exporter in place of one that had lifts.
		saved.Reset, saved.Joins = a.at.Reset, []join{{"", saved.History, saved.Through, saved.Through}}
		if _, err := a.recoverLifts(ctx, &saved.form); err != nil {
			return err
		}
	}
	a.at, a.began = saved, saved
	return nil
}

func (a *attempt) keepSpread(earlier int) {
	if 0 < earlier && earlier < a.spread {
		a.Log.Warn("the topic has gained partitions, which get no keys: to use them, export to a new topic", "used", earlier, "partitions", a.spread)
		a.spread = earlier
	}
}

// A span is the offsets that a partition holds.
type span struct{ start, end int64 }

func (s span) empty() bool { return s.end <= s.start }

func (a *attempt) spans(ctx context.Context, topic string) (map[int32]span, error) {
	starts, early := a.admin.ListStartOffsets(ctx, topic)
	ends, late := a.admin.ListEndOffsets(ctx, topic)
	if err := cmp.Or(early, late, starts.Error(), ends.Error()); err != nil {
		return nil, fromBrokers("asking where topic %s ends: %w", topic, err)
	}
	spans := map[int32]span{}
	for partition, end := range ends[topic] {
		spans[partition] = span{starts[topic][partition].Offset, end.Offset}
	}
	if len(spans) == 0 || len(spans) != len(starts[topic]) {
		return nil, fromBrokers("they left out a partition when asked where topic %s ends", topic)
	}
	return spans, nil
}

// fetch returns each partition's first record at or after an offset, which must lie within its span.
func (a *attempt) fetch(ctx context.Context, topic string, offsets map[int32]int64) (map[int32]*kgo.Record, error) {
	records := map[int32]*kgo.Record{}
	return records, a.scan(ctx, topic, offsets, func(r *kgo.Record) bool {
		records[r.Partition] = r
		return false
	})
}

// scan gives take each partition's records from an offset on, until it wants no more of that partition's.
func (a *attempt) scan(ctx context.Context, topic string, offsets map[int32]int64, take func(*kgo.Record) (more bool)) error {
	if len(offsets) == 0 {
		return nil
	}
	wanted := map[int32]kgo.Offset{}
	for partition, offset := range offsets {
		wanted[partition] = kgo.NoResetOffset().At(offset)
	}
	consumer, err := a.connect(kgo.SeedBrokers(a.running...), kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{topic: wanted}),
		kgo.ConsumeResetOffset(kgo.NoResetOffset()), kgo.KeepControlRecords(), kgo.FetchMaxWait(leastPause))
	if err != nil {
		return err
	}
	defer consumer.Close()
	for done := (map[int32]bool{}); len(done) < len(offsets); {
		fetched := consumer.PollFetches(ctx)
		if err := fetched.Err(); err != nil {
			return fromBrokers("reading topic %s: %w", topic, err)
		}
		for r := range fetched.RecordsAll() {
			if !done[r.Partition] && !take(r) {
				done[r.Partition] = true
				consumer.PauseFetchPartitions(map[string][]int32{topic: {r.Partition}})
			}
		}
	}
	return nil
}
