package kafka

import (
	"context"
	"crypto/rand"
)

// resetHeader is on every record that follows a --reset. Histories are renamed, returned to and sent again after a salvage,
// so only this tells a record that a consumer has reversed from one that has come since with the same id.
const resetHeader = "reset"

func newResetName() string { return rand.Text()[:12] }

// A join says that a reset has skipped nothing, so the cursors before it hold as far as the index at which it began.
type join struct {
	Reset string `json:"reset,omitempty"` // of those cursors
	After uint64 `json:"after"`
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
	case lost == nil && a.sentAlike(saved):
		a.at.Serial, a.at.Since, a.at.Joins = saved.Serial, saved.Since, &join{saved.Reset, a.at.Through}
	}
	return nil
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
	if c.Joins != nil && other.Reset == c.Joins.Reset {
		other.Through = min(other.Through, c.Joins.After)
		other.History, other.Reset, other.Joins = c.History, c.Reset, c.Joins
	}
	if other.Flags == "" {
		other.Flags = c.Flags
	}
	return other, other.Since == c.Since && other.Reset == c.Reset && other.Flags == c.Flags && other.History == c.History && other.Through <= c.Through
}
