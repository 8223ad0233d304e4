package kafka

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"example.com/rulebook/api/protocol"
)

// Brokers can lose a topic together with its cursors, and the next run would then look like the first.
// So the cluster keeps a note of each topic.

// noteWithin bounds how long a note holds up the writes.
const noteWithin = 2 * time.Second

// Notes is client.Client, or anything like it.
type Notes interface {
	NoteTopic(ctx context.Context, topic, note string) error
	FindTopic(ctx context.Context, topic string) (note string, found bool, err error)
}

// A note is what must outlast a topic's cursors.
type note struct {
	From   uint64 `json:"from"`
	Split  int64  `json:"split_from,omitempty"`
	Lifts  []lift `json:"lifts,omitempty"`
	Spread int    `json:"spread"`
}

// keepNote tells the cluster of the topic, unless it has just tried to say the same. Writes go on whether or not that works.
func (a *attempt) keepNote(ctx context.Context) {
	text, _ := json.Marshal(note{a.at.From, a.at.Split, a.at.Lifts, a.spread}) // plain data cannot fail
	if a.Notes == nil || a.began.History == "" || a.at.Split == splitUnknown || string(text) == a.noted {
		return
	}
	a.noted = string(text)
	if a.tryNote(ctx, a.noted); a.unnoted.Load() {
		a.warnOnce(fmt.Sprintf("the cluster keeps no note of topic %s yet, so a loss of both topics could pass for a first run. That needs format level 5, and a voter within reach", a.Topic))
	}
}

func (e *Exporter) tryNote(ctx context.Context, text string) {
	ctx, cancel := context.WithTimeout(ctx, noteWithin)
	defer cancel()
	e.unnoted.Store(e.Notes.NoteTopic(ctx, e.Topic, text) != nil)
}

// splitFrom returns form.Split for a topic that has left no trace. It may have had whole lines all the same,
// until the cluster began to keep notes, and its exporter had time to make one.
func (e *Exporter) splitFrom(ctx context.Context) int64 {
	if e.Notes == nil {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, askWithin/6)
	defer cancel()
	text, raised, err := e.Notes.FindTopic(ctx, protocol.EarlierTopics)
	if err != nil || e.Notes.NoteTopic(ctx, "", "") != nil { // The topic's own note must wait for its first cursor.
		return 0
	}
	if at, err := strconv.ParseInt(text, 10, 64); raised && err == nil {
		return at + int64(2*inspectEvery)
	}
	return 1
}

const noWordOnTopic = "no replica says whether the topic is new"

// traces are what shows that a topic has been exported to, besides its cursors.
type traces struct {
	hadRecords bool
	note       *note
	unasked    bool // the cluster did not say whether it has a note
}

func (a *attempt) findTraces(ctx context.Context) (t traces, err error) {
	spans, err := a.spans(ctx, a.Topic)
	for _, s := range spans {
		t.hadRecords = t.hadRecords || s.end > 0
	}
	if err != nil || a.Notes == nil {
		return t, err
	}
	ctx, cancel := context.WithTimeout(ctx, askWithin/6)
	defer cancel()
	switch text, found, err := a.Notes.FindTopic(ctx, a.Topic); {
	case found:
		t.note = new(note)
		json.Unmarshal([]byte(text), t.note) // One that cannot be read still shows that there was a topic.
	case err == nil:
	case a.Reset || !a.Query.FromNow && !t.hadRecords: // An operator may have to export from a cluster that has no majority.
		a.unanswered++
		t.unasked = true
	case retryable(err) || ctx.Err() != nil:
		a.wait(noWordOnTopic, err.Error())
		return t, errBeginAgain
	default:
		return t, err
	}
	return t, nil
}

// beginAfresh refuses a place that may skip writes, in a topic that may only have lost its cursor.
func (a *attempt) beginAfresh(ctx context.Context, t traces) error {
	if a.at.Founds = true; t.note != nil {
		a.at.Split, a.at.Lifts = t.note.Split, t.note.Lifts
	}
	if t.note != nil && t.hadRecords {
		a.keepSpread(t.note.Spread)
	}
	switch {
	case t == traces{}:
		a.at.Split = a.splitFrom(ctx)
	case t.unasked:
		a.at.Split = splitUnknown
	case a.Reset:
	case t.hadRecords && a.Query.FromNow:
		return fmt.Errorf("topic %s has had records, but %s has no cursor, so beginning now may skip writes. "+
			"Give --after the index that its consumers have reached, or add --reset for one run", a.Topic, a.cursorTopic())
	case !t.hadRecords && (a.Query.FromNow || a.at.Through > t.note.From):
		return fmt.Errorf("topic %s has been sent writes, but these brokers have neither those nor a cursor, so beginning after index %d may skip some. "+
			"Give --after the index that its consumers have reached, and add --reset for one run if that is above %d", a.Topic, a.at.Through, t.note.From)
	default:
		a.Log.Warn("the topic has been exported to before, and has no cursor, so writes are sent again", "after", a.at.Through)
	}
	_, err := a.recoverLifts(ctx, &a.at.form)
	return err
}

// checkStillNew comes just before a topic's first cursor, since the source may have taken long to give anything.
func (a *attempt) checkStillNew(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	cursors, err := a.spans(ctx, a.cursorTopic())
	switch {
	case err != nil:
		return err
	case a.unanswered == 1: // Now that a replica gives the feed, it is worth one more try.
		a.unanswered++
	case cursors[0].end == a.seen:
		return nil
	}
	return a.lookAgain()
}

// splitUnknown is form.Split in a topic that began while the cluster could not say whether it was new. No line that could be split goes out meanwhile.
const splitUnknown = -1

// learnSplit asks the cluster again.
func (a *attempt) learnSplit(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, askWithin/6)
	defer cancel()
	if text, _, err := a.Notes.FindTopic(ctx, a.Topic); err == nil {
		var earlier note
		json.Unmarshal([]byte(text), &earlier) // Without one that can be read, lines stay whole.
		a.at.Split = earlier.Split
	}
}
