package kafka

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
)

// After an override, the new history's writes may be logged earlier than the writes that were lost. Their header "order" would then
// be lower, and consumers would take them for repeats. So the exporter adds an offset to it, which we call a lift.
// But a write that both histories share must keep its order, or consumers would count it twice.
//
// A reset therefore looks up the first write that the topic has after the reset's index, and keeps that in the cursor.
// If the new history's first write is a different one, the two histories have parted, and every write from there on is new.
// Every exporter decides that alike, whatever the topic holds by then. See journal/bugs/slow-clock-lowers-kafka-order.md.

// A rank is the time and the index in an order.
type rank struct {
	Time  int64  `json:"time"`
	Index uint64 `json:"index"`
}

// parseRank returns zero for a record that is no exporter's.
func parseRank(order string) (r rank) {
	fmt.Sscanf(order, "%d:%d", &r.Time, &r.Index)
	return r
}

// A lift is an offset that puts the order of the writes after an index just above that of the lost writes. It then advances by a nanosecond
// for each millisecond of logged time. So the orders stay distinct, and once logged time has passed the lost writes, it does no harm to forget the lift.
type lift struct {
	After uint64 `json:"after"`
	Base  int64  `json:"base"`
}

// A doubt is a lift that may turn out to be needed. We decide when the new history's first write after its index arrives: see decide.
type doubt struct {
	After uint64 `json:"after"`
	Of    string `json:"of"`              // the history that the topic had
	Sent  rank   `json:"sent"`            // a write that the topic has after that
	First bool   `json:"first,omitempty"` // the topic's history had no write between After and Sent
	Above int64  `json:"above"`           // the highest time in the topic

	unsure bool // that write may have been sent under another filter, so only the source can say whether it is lost
}

func (f *form) rankOf(w *feed.Write) rank {
	r := rank{w.Time.UnixNano(), w.Index}
	for _, l := range f.Lifts {
		if w.Index > l.After {
			r.Time = max(r.Time, l.Base+w.Time.UnixMilli())
		}
	}
	return r
}

// decide must be called for each write that gets a record, in order. At the first write after a doubt's index, it ends the doubt.
// It adds a lift if the histories have parted, and that write's order would not be above those in the topic.
func (f *form) decide(w *feed.Write, history string) {
	d := f.Doubt
	if d == nil || w.Index <= d.After {
		return
	}
	f.Doubt = nil
	r := f.rankOf(w)
	parted := history != d.Of && r != d.Sent && (d.First || r.Index >= d.Sent.Index)
	if parted && r.Time <= d.Above {
		f.Lifts = append(slices.Clip(f.Lifts), lift{d.After, d.Above + 1 - w.Time.UnixMilli()})
	}
}

// liftsHeader has a form's lifts, for as long as logged time has not passed them. So they outlast the cursor.
const liftsHeader = "lifts"

func (f *form) withLifts(headers []kgo.RecordHeader, w *feed.Write) []kgo.RecordHeader {
	if !slices.ContainsFunc(f.Lifts, func(l lift) bool { return l.Base+w.Time.UnixMilli() > w.Time.UnixNano() }) {
		return headers
	}
	text, _ := json.Marshal(f.Lifts) // plain data cannot fail
	return append(slices.Clip(headers), kgo.RecordHeader{Key: liftsHeader, Value: text})
}

// recoverLifts gives a form the lifts of the partitions' last records, and reports whether it lacked any.
func (a *attempt) recoverLifts(ctx context.Context, f *form) (lacked bool, _ error) {
	last, err := a.lastRecords(ctx)
	return f.takeLifts(last), err
}

func (f *form) takeLifts(records map[int32]*kgo.Record) (lacked bool) {
	for _, r := range records {
		var lifts []lift
		if json.Unmarshal([]byte(header(r, liftsHeader)), &lifts) == nil && len(lifts) > len(f.Lifts) {
			f.Lifts, f.Doubt, lacked = lifts, nil, true
		}
	}
	return lacked
}

// lastRecords returns none if the exporter may not read them.
func (a *attempt) lastRecords(ctx context.Context) (map[int32]*kgo.Record, error) {
	spans, err := a.spans(ctx, a.Topic)
	if err != nil {
		return nil, err
	}
	records, err := a.fetch(ctx, a.Topic, lastOffsets(spans))
	if errors.Is(err, kerr.TopicAuthorizationFailed) {
		a.tellUnreadable()
		return nil, nil
	}
	return records, err
}

// guessedFlags stands for the flags of a cursor that was lost. It matches no exporter's flags, so the source must confirm any doubt that rests on such a cursor.
const guessedFlags = "unknown"

// guessCursor takes the partitions' last records, and stands in for a lost cursor in findDoubt. It has no history if none is an exporter's.
func guessCursor(last map[int32]*kgo.Record) cursor {
	c, highest := cursor{Flags: guessedFlags, Last: map[int32]witness{}}, ""
	for partition, r := range last {
		order := header(r, "order")
		if c.Last[partition] = (witness{r.Offset, order}); order > highest {
			highest, c.Through, c.Reset = order, parseRank(order).Index, header(r, resetHeader)
			c.History, _, _ = strings.Cut(header(r, "id"), ":")
		}
	}
	return c
}

func lastOffsets(spans map[int32]span) map[int32]int64 {
	last := map[int32]int64{}
	for partition, s := range spans {
		if !s.empty() {
			last[partition] = s.end - 1
		}
	}
	return last
}

// findDoubt returns nil if the topic has no write after an index, or the exporter may not read it.
func (a *attempt) findDoubt(ctx context.Context, saved cursor, after uint64) (*doubt, error) {
	edges, highest, err := a.searchAfter(ctx, saved, after)
	if errors.Is(err, kerr.TopicAuthorizationFailed) {
		a.Log.Warn("it cannot search the topic, so the new history's writes may have a lower order than the lost ones", "cause", err)
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	d := &doubt{After: after, Of: saved.History, First: true, Above: highest, unsure: !a.sentAlike(saved)}
	for partition, w := range saved.Last {
		last := parseRank(w.Order)
		d.Above = max(d.Above, last.Time)
		d.First = d.First && (last.Index <= after || edges[partition].next != nil || edges[partition].before == w.Order)
	}
	known := saved.Through // up to which the edges miss no write
	for _, e := range edges {
		if e.next == nil {
			continue
		}
		sent, follows := parseRank(header(e.next, "order")), header(e.next, followsHeader)
		if end, _ := saved.endOf(header(e.next, resetHeader)); sent.Index > end {
			known = min(known, end)
		} else if header(e.next, resetHeader) == "" && !strings.HasPrefix(header(e.next, "id"), saved.History+":") {
			d.First = false // An earlier override may have lost it.
		} else if (d.Sent == rank{} || sent.Index < d.Sent.Index) {
			d.Sent = sent
		}
		if header(e.next, resetHeader) == "" || saved.Flags == guessedFlags { // Nothing says under which filter it was sent, or what came before.
			d.unsure, d.First = true, d.First && (e.before != "" || e.next.Offset == 0)
		}
		d.First = d.First && (follows == e.before || parseRank(follows).Index <= after)
	}
	if d.First = d.First && d.Sent.Index <= known && (d.unsure || saved.From <= after); d.Sent == (rank{}) {
		return nil, nil
	}
	return d, nil
}

// confirmDoubt drops a doubt that is unsure, unless the source shows that its history lacks the write that was sent.
func (e *Exporter) confirmDoubt(ctx context.Context) error {
	d := e.at.Doubt
	if d == nil || !d.unsure {
		return nil
	}
	lacks, err := e.sourceLacks(ctx, d.Sent)
	if ctx.Err() != nil {
		return ctx.Err()
	} else if retryable(err) {
		e.wait(noReplica, err.Error())
		return errBeginAgain
	}
	if d.unsure = false; !lacks {
		e.at.Doubt = nil
	}
	return nil
}

func (e *Exporter) sourceLacks(ctx context.Context, sent rank) (bool, error) {
	if e.Query.Until == 0 { // A replica would wait for an index that is yet to come.
		for part, err := range e.Source(ctx, client.FeedQuery{FromNow: true, History: e.at.History}) {
			if err != nil || markBefore(&part).Through < sent.Index {
				return err == nil, err
			}
			break
		}
	}
	same := func(w feed.Write) bool { return sent == e.at.rankOf(&w) || sent == rank{w.Time.UnixNano(), w.Index} }
	for part, err := range e.Source(ctx, client.FeedQuery{After: sent.Index - 1, Until: sent.Index, History: e.at.History}) {
		if err != nil || slices.ContainsFunc(part.Writes, same) {
			return false, err
		} else if part.Through >= sent.Index {
			return true, nil
		}
	}
	return false, nil
}

// An edge is where a partition's records go from at most some index to above it. Repeats can make several edges, so only the follows header proves that none is missed.
type edge struct {
	before string // the order of the record before
	next   *kgo.Record
}

// searchAfter bisects each partition, beginning at its end. It also returns the highest time that it met.
func (a *attempt) searchAfter(ctx context.Context, saved cursor, after uint64) (edges map[int32]edge, highest int64, err error) {
	left, err := a.spans(ctx, a.Topic)
	edges, probes := map[int32]edge{}, lastOffsets(left)
	for err == nil && len(probes) > 0 {
		var records map[int32]*kgo.Record
		records, err = a.fetch(ctx, a.Topic, probes)
		for partition, r := range records {
			s, met := left[partition], parseRank(header(r, "order"))
			if end, joined := saved.endOf(header(r, resetHeader)); !joined {
				edges[partition], s.start = edge{next: edges[partition].next}, probes[partition]+1
			} else if min(met.Index, end) > after {
				edges[partition], s.end = edge{edges[partition].before, r}, probes[partition]
			} else {
				edges[partition], s.start = edge{header(r, "order"), edges[partition].next}, probes[partition]+1
			}
			highest, left[partition], probes[partition] = max(highest, met.Time), s, (s.start+s.end)/2
			if s.empty() {
				delete(probes, partition)
			}
		}
	}
	return edges, highest, err
}
