package steps

import (
	"bytes"
	"encoding/json"
	"maps"
	"time"
)

// Export claims to be every entry at an index, once the steps that were due by then have run.
type Export struct {
	Source  string
	Index   uint64
	Time    time.Time
	Version uint32

	holdings map[string]holding
	cards    map[string]bool
}

// holding is what an export shows of an account.
type holding struct {
	Reply
	Every, Renewals int64
	FailedUnder     [len(timerNames)]uint32
}

type amount struct{ Amount int64 }

type exportedEntry struct {
	Key    string
	Record *holding
	Tables struct {
		Card   *struct{ Account string }
		Bundle amount
		Bills  []amount
	}
	Timers map[string]struct {
		Due         time.Time
		FailedUnder uint32 `json:"failed_under"`
	}
}

// Read takes the lines of an export's file.
func (x *Export) Read(text []byte) error {
	x.holdings, x.cards = map[string]holding{}, map[string]bool{}
	for line := range bytes.Lines(text) {
		var e exportedEntry
		if err := json.Unmarshal(line, &e); err != nil {
			return err
		}
		if e.Tables.Card != nil {
			x.cards[e.Tables.Card.Account] = true
		} else {
			x.holdings[e.Key] = e.holding()
		}
	}
	return nil
}

func (e exportedEntry) holding() (h holding) {
	if e.Record != nil {
		h = *e.Record
	}
	h.Minutes += e.Tables.Bundle.Amount
	for _, bill := range e.Tables.Bills {
		h.Bills = h.Bills*1000 + bill.Amount
	}
	for id, due := range [...]*int64{renew: &h.Renew, expire: &h.Expire} {
		if t, set := e.Timers[timerNames[id]]; set {
			*due, h.FailedUnder[id] = t.Due.UnixNano(), t.FailedUnder
		}
	}
	return h
}

func (a account) holding() holding {
	reply := Reply{a.balance, a.region, a.minutes, a.trail, a.bills, a.timers[renew].due, a.timers[expire].due}
	return holding{reply, a.every, a.renewals, [...]uint32{a.timers[renew].failedIn, a.timers[expire].failedIn}}
}

// checkExport runs the steps that are due on a copy of the model, which must be at the export's index.
func (m *model) checkExport(x Export) *Violation {
	settled := *m
	settled.accounts = maps.Clone(m.accounts)
	if m.versionAt(m.index+1) == x.Version { // what this index began counts already
		settled.index++
	} else if m.versionAt(m.index) != x.Version {
		return broken(WrongExport, "%s names version %d", x.Source, x.Version)
	}
	open := 0
	for key := range m.accounts {
		settled.settle(key, x.Time.UnixNano())
		a := settled.accounts[key]
		if got, found := x.holdings[key]; found != a.open || got != a.holding() {
			return broken(WrongExport, "%s has %s as %+v, and not %+v", x.Source, key, got, a.holding())
		}
		if a.open {
			open++
		}
	}
	if open != len(x.holdings) || !maps.Equal(x.cards, m.cards) {
		return broken(WrongExport, "%s has %d accounts and %d cards, and not those %d and %d", x.Source, len(x.holdings), len(x.cards), open, len(m.cards))
	}
	return nil
}
