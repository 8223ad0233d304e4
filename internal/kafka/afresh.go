package kafka

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
)

// Brokers can lose a topic together with its cursors, and the next run would then look like the first.
// So the cluster keeps a note of each topic. It takes notes from that topic's exporters alone, and gives them to nobody else.

// noteWithin bounds how long a note holds up the writes.
const noteWithin = 2 * time.Second

// mostSilences is how often a run from an archive alone asks again for a note. Its cluster may be gone for good.
const mostSilences = 3

// Notes is client.Client, or anything like it.
type Notes interface {
	NoteTopic(ctx context.Context, topic, note string) error
	FindTopic(ctx context.Context, topic string) (note string, found bool, err error)
}

// A note is the part of a cursor that the cluster keeps too, so that it outlasts the loss of the topic's cursors.
type note struct {
	From   uint64 `json:"from"`
	Split  int64  `json:"split_from,omitempty"`
	Lifts  []lift `json:"lifts,omitempty"`
	Spread int    `json:"spread"`
}

// parseNote takes what FindTopic gave. A note that cannot be read still shows that there was a topic, and its lines stay whole.
// Another exporter may have a topic of the same name elsewhere, so its later note can only add lifts to this name's.
func parseNote(text string) (own note) {
	var later note
	first, second, _ := strings.Cut(text, "\n")
	json.Unmarshal([]byte(first), &own)
	json.Unmarshal([]byte(second), &later)
	if n := len(own.Lifts); len(later.Lifts) > n && slices.Equal(later.Lifts[:n], own.Lifts) {
		own.Lifts = later.Lifts
	}
	return own
}

func (e *Exporter) noteOf(c cursor) string {
	text, _ := json.Marshal(note{c.From, c.Split, c.Lifts, e.spread}) // plain data cannot fail
	return string(text)
}

// keepNote tells the cluster of the topic, unless it has just tried to say the same. Writes go on whether or not that works.
func (a *attempt) keepNote(ctx context.Context) {
	text := a.noteOf(a.at)
	if a.Notes == nil || a.began.History == "" || a.at.Split == splitUnknown || text == a.noted {
		return
	}
	a.noted = text
	switch err := a.tryNote(ctx, text); {
	case isStranger(err):
		a.warnOnce(fmt.Sprintf("it would stop if topic %s lost its cursor: %v", a.Topic, err))
	case err != nil:
		a.warnOnce(fmt.Sprintf("the cluster keeps no note of topic %s yet, so a loss of both topics could pass for a first run. That needs a voter within reach", a.Topic))
	}
}

// isStranger reports whether the cluster does not know this exporter's name as one of the topic's.
func isStranger(err error) bool {
	refusal, refused := errors.AsType[*client.Error](err)
	return refused && refusal.Code == protocol.NotAnExporter
}

// beginLift comes before the first lifted record. An exporter that did not know of the lift would send the next write below that one,
// and consumers would drop it. So the cluster must have the lift, since the brokers may lose all that they hold, and then the cursor.
func (a *attempt) beginLift(ctx context.Context, lifts []lift) error {
	lifted := a.at
	if lifted.Lifts, lifted.Doubt = lifts, nil; a.Notes != nil {
		if err := a.noteLift(ctx, lifted); err != nil {
			return err
		}
	}
	a.at = lifted
	a.Log.Warn("the new history's writes are logged earlier than the lost ones, so their order is lifted", "after", lifts[len(lifts)-1].After)
	return a.saveCursor(ctx)
}

func (a *attempt) noteLift(ctx context.Context, lifted cursor) error {
	const what = "the new history's writes are logged earlier than the lost ones, and their order cannot be lifted until the cluster has a note of that"
	if lifted.Split == splitUnknown {
		a.wait(what, noWordOnTopic)
		return errBeginAgain
	}
	ctx, cancel := context.WithTimeout(ctx, askWithin/6)
	defer cancel()
	text := a.noteOf(lifted)
	switch err := a.Notes.NoteTopic(ctx, a.Topic, text); {
	case err == nil:
		a.noted = text
		a.unnoted.Store(false)
		return nil
	case retryable(err) || ctx.Err() != nil:
		a.wait(what, err.Error())
		return errBeginAgain
	case isStranger(err):
		return fmt.Errorf("%s, so none of them was sent: %w", what, err)
	default:
		return fmt.Errorf("%s: %v\nNone of them was sent. Let the exporter reach a voter, and start it again. "+
			"Or export to a new topic with --after %d --history %s, and have consumers finish this one, and then forget each key's highest order", what, err, a.at.Through, a.at.History)
	}
}

func (e *Exporter) tryNote(ctx context.Context, text string) error {
	ctx, cancel := context.WithTimeout(ctx, noteWithin)
	defer cancel()
	err := e.Notes.NoteTopic(ctx, e.Topic, text)
	e.unnoted.Store(err != nil)
	return err
}

// splitFrom returns form.Split for a topic that has neither a cursor nor a note. Such a topic may be new. It may also be an old one
// that the brokers have lost, and whose exporter could leave no note.
//
// In a cluster that began at format level 5 or above, every exporter splits every line of steps. A cluster that was raised to that level
// may still have a topic of whole lines. There, a topic splits lines only if it has just begun and the cluster can keep a note of it,
// and it splits only the lines that are logged from now on.
func (e *Exporter) splitFrom(ctx context.Context, justBegun bool) int64 {
	if e.Notes == nil {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, askWithin/6)
	defer cancel()
	text, _, err := e.Notes.FindTopic(ctx, protocol.EarlierTopics)
	wholeThrough, _ := strconv.ParseInt(text, 10, 64)
	switch {
	case err != nil:
		return splitUnknown
	case wholeThrough != 0 && (!justBegun || e.Notes.NoteTopic(ctx, "", "") != nil): // The topic's own note must wait for its first cursor.
		return 0
	}
	return wholeThrough + 1
}

const (
	noWordOnTopic = "no replica says whether the topic is new"
	ifItIsNew     = "If it is, add --reset for one run"
)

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
		t.note = new(parseNote(text))
	case err == nil:
	case isStranger(err):
		return t, fmt.Errorf("topic %s has no cursor, and its notes in the cluster may be false, so nothing was sent: %w", a.Topic, err)
	case a.Reset: // An operator may have to export from a cluster that has no majority.
		a.warnOnce(noWordOnTopic + ". If the brokers have lost it, have its consumers go by id until they have caught up, since order may go down")
		a.unanswered++
		t.unasked = true
	case (retryable(err) || ctx.Err() != nil) && (a.Query.Until == 0 || t.hadRecords || a.silences < mostSilences):
		a.silences++
		a.wait(noWordOnTopic, fmt.Sprintf("%v. %s", err, ifItIsNew))
		return t, errBeginAgain
	default:
		return t, fmt.Errorf("%s, so nothing was sent: %v. %s", noWordOnTopic, err, ifItIsNew)
	}
	return t, nil
}

// beginAfresh refuses a place that may skip writes, in a topic that may only have lost its cursor.
func (a *attempt) beginAfresh(ctx context.Context, t traces) error {
	a.at.Founds = true
	if t.note != nil {
		a.at.Split, a.at.Lifts = t.note.Split, t.note.Lifts
	}
	if t.note != nil && t.hadRecords {
		a.keepSpread(t.note.Spread)
	}
	switch {
	case t == traces{}, a.Reset:
	case t.hadRecords && a.Query.FromNow:
		return fmt.Errorf("topic %s has had records, but %s has no cursor, so beginning now may skip writes. "+
			"Give --after the index that its consumers have reached, or add --reset for one run", a.Topic, a.cursorTopic())
	case !t.hadRecords && (a.Query.FromNow || a.at.Through > t.note.From):
		return fmt.Errorf("topic %s has been sent writes, but these brokers have neither those nor a cursor, so beginning after index %d may skip some. "+
			"Give --after the index that its consumers have reached, and add --reset for one run if that is above %d", a.Topic, a.at.Through, t.note.From)
	default:
		a.Log.Warn("the topic has been exported to before, and has no cursor, so writes are sent again", "after", a.at.Through)
	}
	last, err := a.lastRecords(ctx)
	if err != nil {
		return err
	}
	sent := guessCursor(last)
	if t.unasked {
		a.at.Split = splitUnknown
	} else if t.note == nil {
		if a.at.Split = a.splitFrom(ctx, !t.hadRecords); a.at.Split == splitUnknown {
			return errBeginAgain
		}
	}
	if namesAPlace := a.Reset || a.at.History != ""; !a.at.takeLifts(last) && namesAPlace && sent.History != "" && sent.History != a.at.History {
		a.at.Doubt, err = a.findDoubt(ctx, sent, a.at.Through)
	}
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

// followSplit has an exporter of whole lines take the form of a new first cursor, and begin again if that splits them.
// The brokers have then lost both topics, and another exporter has begun them anew. It splits only what was logged after the loss.
func (a *attempt) followSplit(ctx context.Context) error {
	if a.at.Split != 0 {
		return nil
	}
	switch split, err := a.firstSplit(ctx); {
	case err != nil:
		return err
	case a.endedSplit == nil:
		a.endedSplit = &split
	case split > 0 && split != *a.endedSplit:
		a.at.Split = split
		return errBeginAgain
	}
	return nil
}

// firstSplit returns form.Split of the topic's first cursor, or 0 if there is none.
func (a *attempt) firstSplit(ctx context.Context) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	cursors, err := a.spans(ctx, a.cursorTopic())
	if err != nil || cursors[0].empty() {
		return 0, err
	}
	first, err := a.readCursor(ctx, cursors[0].start)
	if err == errVoid || errors.Is(err, errNoCursor) {
		return 0, nil
	}
	return first.Split, err
}

// splitUnknown is form.Split in a topic that began while the cluster could not say whether it was new. No line that could be split goes out meanwhile.
const splitUnknown = -1

// learnSplit asks the cluster again.
func (a *attempt) learnSplit(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, askWithin/6)
	defer cancel()
	switch text, found, err := a.Notes.FindTopic(ctx, a.Topic); {
	case found:
		earlier := parseNote(text)
		if a.at.Split = earlier.Split; len(earlier.Lifts) > len(a.at.Lifts) {
			a.at.Lifts = earlier.Lifts
		}
	case err == nil:
		a.at.Split = a.splitFrom(ctx, false)
	case isStranger(err):
		a.warnOnce(err.Error())
	}
}
