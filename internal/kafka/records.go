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

func (e *Exporter) encode(part client.FeedPart) (_ *delivery, err error) {
	const usualBytes = 360
	n := len(part.Writes)
	text, records, headers := make([]byte, 0, usualBytes*n), make([]kgo.Record, 0, n), make([]kgo.RecordHeader, 0, 2*n)
	var size int64
	for i := range part.Writes {
		w, id := &part.Writes[i], len(text)
		text = strconv.AppendUint(append(append(text, part.History...), ':'), w.Index, 10)
		order := len(text)
		text = fmt.Appendf(text, "%020d:%020d", w.Time.UnixNano(), w.Index)
		line := len(text)
		if text, err = w.AppendLine(text, e.Quoted); err != nil {
			return nil, err
		}
		headers = append(headers, kgo.RecordHeader{Key: "id", Value: text[id:order]}, kgo.RecordHeader{Key: "order", Value: text[order:line]})
		r := kgo.Record{Topic: e.Topic, Value: text[line : len(text)-1], Headers: headers[2*i:], Timestamp: w.Time}
		if len(w.Keys) > 0 {
			r.Key = w.Keys[0]
		}
		if size += int64(len(r.Value)); len(r.Value) <= mostLineBytes {
			records = append(records, r)
		} else {
			records, text = appendPieces(records, r, e.shortLine(*w)), text[len(text):]
			e.Log.Warn("a write is too large for Kafka, so it goes in pieces", "index", w.Index)
		}
	}
	return &delivery{part, time.Now(), records, min(size, mostBytes)}, nil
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
	var omitted []string
	for _, field := range []struct {
		name string
		omit func()
	}{
		{"args", func() { w.Args = feed.Value{} }},
		{"reply", func() { w.Reply = feed.Value{} }},
		{"keys", func() { w.Keys = nil }},
	} {
		field.omit()
		omitted = append(omitted, field.name)
		if line, _ = w.AppendLine(line[:0], e.Quoted); len(line) <= pieceBytes { // the whole line had no error
			break
		}
	}
	return fmt.Appendf(bytes.TrimSuffix(line, []byte("}\n")), `,"omitted":["%s"]}`, strings.Join(omitted, `","`))
}
