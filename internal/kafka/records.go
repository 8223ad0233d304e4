package kafka

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
)

const (
	// mostLineBytes leaves room in a batch, of which the Kafka client and the brokers usually allow a million bytes.
	mostLineBytes = 900_000
	// A longer line goes in pieces of this size, each beside a short form that is no larger.
	pieceBytes = mostLineBytes / 2
)

// delivery is a part on its way to Kafka.
type delivery struct {
	client.FeedPart
	began   time.Time
	records []kgo.Record
	bytes   int64 // of the exporter's room
	form    form  // of the records that follow
}

// header returns the value of a record's header, or "" if it has none of that name.
func header(r *kgo.Record, name string) string {
	for _, h := range r.Headers {
		if h.Key == name {
			return string(h.Value)
		}
	}
	return ""
}

// An encoder makes the records of one part, in a few large allocations.
type encoder struct {
	*Exporter
	history string
	text    []byte
	headers []kgo.RecordHeader
	records []kgo.Record
	bytes   int64
}

func (e *Exporter) encode(part client.FeedPart) (*delivery, error) {
	const usualBytes = 360
	n := len(part.Writes)
	c := encoder{Exporter: e, history: part.History, text: make([]byte, 0, usualBytes*n), headers: make([]kgo.RecordHeader, 0, 2*n), records: make([]kgo.Record, 0, n)}
	add := c.addWrite
	if e.Events {
		add = c.addEvents
	}
	for i := range part.Writes {
		if e.encoding.skips(part.Writes[i].Index) {
			continue
		}
		if err := add(&part.Writes[i]); err != nil {
			return nil, err
		}
	}
	if name := []byte(e.encoding.Reset); len(name) > 0 {
		for i := range c.records {
			c.records[i].Headers = append(slices.Clip(c.records[i].Headers), kgo.RecordHeader{Key: resetHeader, Value: name})
		}
	}
	return &delivery{part, time.Now(), c.records, min(c.bytes, mostBytes), e.encoding.form}, nil
}

// addWrite splits a line of the steps of several keys. The first part has the line's own id, and the others are numbered from 2.
func (c *encoder) addWrite(w *feed.Write) error {
	if w.Method != "" || len(w.Steps) < 2 || c.encoding.Split == 0 || w.Time.UnixNano() < c.encoding.Split {
		return c.addLine(w, 0)
	}
	var keys []string
	steps := map[string][]feed.Step{}
	for _, step := range w.Steps {
		key := string(step.Key)
		if steps[key] == nil {
			keys = append(keys, key)
		}
		steps[key] = append(steps[key], step)
	}
	if len(keys) > 1 && c.encoding.Split == splitUnknown {
		c.wait(noWordOnTopic, "a job's steps must be sent as they were before, if the brokers have lost the topic. Let it reach the cluster, or one that was restored from that")
		return errBeginAgain
	}
	for i, key := range keys {
		part, number := *w, 0
		if part.Steps = steps[key]; i > 0 {
			number = i + 1
		}
		if err := c.addLine(&part, number); err != nil {
			return err
		}
	}
	return nil
}

func (c *encoder) addLine(w *feed.Write, number int) (err error) {
	r := c.newRecord(w, firstKey(w), number)
	start := len(c.text)
	if c.text, err = w.AppendLine(c.text, c.Quoted); err != nil {
		return err
	}
	r.Value = c.text[start : len(c.text)-1]
	c.add(r, func() []byte { return c.shortLine(*w) })
	return nil
}

func firstKey(w *feed.Write) []byte {
	switch {
	case len(w.Keys) > 0:
		return w.Keys[0]
	case len(w.Steps) > 0:
		return w.Steps[0].Key
	}
	return nil
}

// addEvents numbers all of a write's events, so that an event's id does not depend on the filter.
func (c *encoder) addEvents(w *feed.Write) (err error) {
	number := 0
	for event, step := range w.AllEvents() {
		if number++; !c.Query.MatchEvent(event) {
			continue
		}
		r := c.newRecord(w, event.Key, number)
		start := len(c.text)
		if c.text, err = w.AppendEvent(c.text, event, step, c.Quoted); err != nil {
			return err
		}
		r.Value = c.text[start:]
		c.add(r, func() []byte {
			short, _ := w.AppendEvent(nil, &feed.Event{Key: event.Key, Name: event.Name}, step, false) // which has no value to fail on
			return noteOmitted(short, "value")
		})
	}
	return nil
}

// newRecord returns one that lacks only its value. A write's events are numbered from 1, and 0 stands for the write itself.
func (c *encoder) newRecord(w *feed.Write, key []byte, number int) kgo.Record {
	id := len(c.text)
	c.text = strconv.AppendUint(append(append(c.text, c.history...), ':'), w.Index, 10)
	if number > 0 {
		c.text = strconv.AppendInt(append(c.text, ':'), int64(number), 10)
	}
	order := len(c.text)
	c.encoding.decide(w, c.history)
	c.text = fmt.Appendf(c.text, "%020d:%020d", c.encoding.rankOf(w).Time, w.Index)
	if number > 0 {
		c.text = fmt.Appendf(c.text, ":%010d", number)
	}
	c.headers = append(c.headers, kgo.RecordHeader{Key: "id", Value: c.text[id:order]}, kgo.RecordHeader{Key: "order", Value: c.text[order:]})
	return kgo.Record{Topic: c.Topic, Key: key, Headers: c.encoding.withLifts(c.headers[len(c.headers)-2:], w), Timestamp: w.Time}
}

// add asks for the short form only of a value that must go in pieces.
func (c *encoder) add(r kgo.Record, short func() []byte) {
	if c.bytes += int64(len(r.Value)); len(r.Value) <= mostLineBytes {
		c.records = append(c.records, r)
		return
	}
	c.records, c.text = appendPieces(c.records, r, short()), c.text[len(c.text):]
	c.Log.Warn("a write is too large for Kafka, so it goes in pieces", "id", header(&r, "id"))
}

// appendPieces adds records that each have the short line as their value, and a piece of the whole one in a header.
func appendPieces(records []kgo.Record, r kgo.Record, short []byte) []kgo.Record {
	pieces, usual := slices.Collect(slices.Chunk(r.Value, pieceBytes)), r.Headers
	if r.Value = short; r.Key == nil {
		r.Key = []byte{} // or the pieces would be scattered over the partitions
	}
	for i, piece := range pieces {
		r.Headers = slices.Concat(usual, []kgo.RecordHeader{{Key: "piece", Value: fmt.Appendf(nil, "%d/%d", i+1, len(pieces))}, {Key: "bytes", Value: piece}})
		records = append(records, r)
	}
	return records
}

// shortLine empties the fields that can be large until the line fits, and lists them under "omitted".
func (e *Exporter) shortLine(w feed.Write) (line []byte) {
	if w.Method == "" && len(w.Steps) > 0 {
		return noteOmitted(fmt.Appendf(nil, `{"index":%d,"time":%q}`, w.Index, w.Time.Format(time.RFC3339Nano)), "steps")
	}
	var omitted []string
	for _, field := range []struct {
		name string
		has  bool
		omit func()
	}{
		{"steps", len(w.Steps) > 0, func() { w.Steps = nil }},
		{"events", len(w.Events) > 0, func() { w.Events = nil }},
		{"args", true, func() { w.Args = feed.Value{} }},
		{"reply", true, func() { w.Reply = feed.Value{} }},
		{"keys", true, func() { w.Keys = nil }},
	} {
		if !field.has {
			continue
		}
		field.omit()
		omitted = append(omitted, field.name)
		if line, _ = w.AppendLine(line[:0], e.Quoted); len(line) <= pieceBytes { // the whole line had no error
			break
		}
	}
	return noteOmitted(bytes.TrimSpace(line), omitted...)
}

func noteOmitted(object []byte, fields ...string) []byte {
	return fmt.Appendf(object[:len(object)-1], `,"omitted":["%s"]}`, strings.Join(fields, `","`))
}
