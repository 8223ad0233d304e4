package kafka

import (
	"cmp"
	"context"
	"crypto/rand"
	"math"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/rulebook/api/feed"
)

// resetHeader names the latest --reset, or the latest start without a cursor. Histories are renamed, returned to and sent again after a salvage,
// so only this tells a record that a consumer has reversed from one that has come since with the same id.
const resetHeader = "reset"

func newResetName() string { return rand.Text()[:12] }

// mostJoins is how many resets back a loss can be made good.
const mostJoins = 64

// A join is a reset that has kept the filters, so the cursors before it hold as far as the index at which it began.
type join struct {
	Reset   string `json:"reset,omitempty"` // of those cursors
	History string `json:"history"`
	Through uint64 `json:"through"` // of the last of them
	After   uint64 `json:"after"`
}

// endOf returns the last index for which the cursors and the records of some reset still count.
func (c cursor) endOf(reset string) (end uint64, joined bool) {
	if end = math.MaxUint64; reset == c.Reset {
		return end, true
	}
	for _, j := range slices.Backward(c.Joins) {
		if end = min(end, j.After); j.Reset == reset {
			return end, true
		}
	}
	return 0, false
}

// Behind returns the earlier history in which a loss had left the exporter when Run ended, if any, and the last index that counts there.
func (e *Exporter) Behind() (earlier feed.Mark) {
	for _, j := range e.at.Joins {
		if end, _ := e.at.endOf(j.Reset); j.History != e.at.History && e.at.Through < min(end, j.Through) {
			return feed.Mark{Through: end, History: j.History}
		}
	}
	return earlier
}

// skips reports whether an operator has had a write left out that lies after the cursor.
func (c *cursor) skips(index uint64) bool {
	for _, j := range slices.Backward(c.Joins) {
		if index > min(j.After, j.Through) {
			return c.Through < index && index <= j.After
		}
	}
	return false
}

// reset says what it skips. It goes on watching over the records that were sent before, if they are all there.
func (a *attempt) reset(ctx context.Context, saved cursor) error {
	lost, err := a.findLoss(ctx, saved)
	if err != nil {
		return err
	}
	if a.reachesBack && a.at.History == saved.History && a.at.Through > saved.Through {
		a.Log.Info("beginning at the topic's cursor, since that lies before --after", "after", saved.Through)
		a.at.Through = saved.Through
	}
	if lost == nil {
		a.at.Last = saved.Last
	} else {
		a.Log.Error("the brokers have lost writes from before the reset, and only those after its index are sent again", "loss", lost.detail)
	}
	switch {
	case a.Query.FromNow:
		a.Log.Warn("the reset skips every write from the topic's cursor until now", "cursor", saved.Through, "history", saved.History)
	case a.at.Through > saved.Through:
		a.Log.Warn("the reset skips writes", "after", saved.Through, "through", a.at.Through, "history", saved.History)
	}
	a.at.From, a.at.Resets, a.at.Split, a.at.Lifts = a.at.Through, saved.Resets+1, saved.Split, saved.Lifts
	if lost == nil && a.sentAlike(saved) {
		if a.at.Through <= saved.Through {
			a.at.From, a.at.Doubt = min(a.at.From, saved.From), saved.Doubt
		}
		joins := append(saved.Joins, join{saved.Reset, saved.History, saved.Through, a.at.Through})
		a.at.Serial, a.at.Since, a.at.Joins = saved.Serial, saved.Since, joins[max(len(joins)-mostJoins, 0):]
	}
	// If the records know more than the cursor, this repeats a reset whose own cursors are lost.
	if repeated, err := a.recoverLifts(ctx, &a.at.form); err != nil || repeated || a.at.History == saved.History {
		return err
	}
	doubt, err := a.findDoubt(ctx, saved, a.at.Through)
	a.at.Doubt = cmp.Or(doubt, a.at.Doubt)
	return err
}

// afterLatestReset takes the cursor at an offset. It returns another if that one's exporter had yet to see a reset.
func (a *attempt) afterLatestReset(ctx context.Context, c cursor, offset int64) (latest cursor, err error) {
	if c.Seen >= offset {
		return c, nil
	}
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	cursors, err := a.spans(ctx, a.cursorTopic())
	unseen := span{max(c.Seen, cursors[0].start), min(offset, cursors[0].end)}
	if latest = c; err != nil || unseen.empty() {
		return c, err
	}
	err = a.scan(ctx, a.cursorTopic(), map[int32]int64{0: unseen.start}, func(r *kgo.Record) (more bool) {
		if other, err := parseCursor(r); err == nil && other.Resets > c.Resets && other.Resets >= latest.Resets {
			latest = other
		}
		return r.Offset < unseen.end-1
	})
	return latest, err
}

// followResets takes the offset of the exporter's own cursor. If another has reset the topic before that, it goes over to that one's place.
func (a *attempt) followResets(ctx context.Context, offset int64) error {
	latest, err := a.afterLatestReset(ctx, a.at, offset)
	if err != nil {
		return err
	}
	if a.seen = offset + 1; latest.Resets == a.at.Resets {
		return nil
	}
	a.Log.Warn("another exporter has reset the topic, so this one goes on from its cursor", "after", latest.Through, "history", latest.History)
	clear(a.own)
	a.at, a.began, a.Reset = latest, latest, false
	return cmp.Or(a.mayFollow(latest), errBeginAgain)
}

// sourceReachesBack reports whether a reset with an end is given a source that also has what lies before its beginning.
// Such a run is there to complete a topic, so it should then skip nothing.
func (e *Exporter) sourceReachesBack(ctx context.Context) bool {
	earlier := e.Query
	if earlier.Until == 0 || earlier.After == 0 {
		return false
	}
	earlier.After, earlier.Until = earlier.After-1, earlier.After
	for _, err := range e.Source(ctx, earlier) {
		return err == nil
	}
	return false
}

// asEarlier returns the place that another cursor gives to the run that has this one, if it gives any.
func (c cursor) asEarlier(other cursor) (_ cursor, ok bool) {
	end, joined := c.endOf(other.Reset)
	other.Through = min(other.Through, end)
	sameHistory := other.History == c.History || slices.ContainsFunc(c.Joins, func(j join) bool { return j.Reset == other.Reset && j.History == other.History })
	return other, joined && sameHistory && other.Since == c.Since && cmp.Or(other.Flags, c.Flags) == c.Flags && other.Through <= c.Through
}
