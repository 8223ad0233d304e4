package history

import (
	"cmp"
	"slices"
	"time"
)

// histories checks that every answer names a history, that a new name comes only with an override,
// and that no request is answered in an old history once a newer one has answered.
func (c *checker) histories() {
	var answered []Attempt
	for _, command := range c.Commands {
		for _, a := range command.Attempts {
			if a.Answer != nil {
				answered = append(answered, a)
			}
		}
	}
	slices.SortFunc(answered, func(a, b Attempt) int { return cmp.Compare(a.Ended, b.Ended) })
	latest, replaced := "", map[string]time.Duration{}
	for _, a := range answered {
		since, old := replaced[a.History]
		switch {
		case a.History == "":
			c.fail("history", "index %d names none: %+v", a.Answer.Index, a)
		case old && a.Sent > since:
			c.fail("history", "%+v names one that was replaced at %v", a, since)
		case !old && a.History != latest:
			overridden := func(s Span) bool { return s.From < a.Ended && a.Ended < s.To }
			if latest != "" && c.Remote == nil && !slices.ContainsFunc(c.Overrides, overridden) {
				c.fail("history", "%s became %s with no override: %+v", latest, a.History, a)
			}
			replaced[latest], latest = a.Ended, a.History
		}
	}
}

// receipts checks that every answer to a write with an id says how long it is kept, and that resends say the same.
func (c *checker) receipts() {
	for _, command := range c.Commands {
		var first *Attempt
		for _, a := range command.Attempts {
			if a.Answer == nil || command.Loose || command.OwnID || command.Reads() {
				continue
			}
			first = cmp.Or(first, &a)
			if a.KeptUntil != first.KeptUntil || a.KeptUntil < a.Answer.Time {
				c.fail("kept", "token %d ran at %d, and is kept until %d or %d", command.Args.Token, a.Answer.Time, first.KeptUntil, a.KeptUntil)
			}
		}
	}
}
