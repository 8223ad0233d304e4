package outcomes

import (
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/release"
)

// A Probation judges a version by whose calls end badly under it. These are its rules, which the code cites:
//
//  1. Each party's calls are counted apart, and compared with that party's own earlier calls. Only its first Window calls count.
//  2. The version is at fault if a limit is passed without any one untrusted party. The limits are the failures that the terms allow,
//     and a jump in one method's failures or declines.
//  3. It is at fault too if more failures than allowed are of calls that the earlier rules pass, and are nearly all the calls of every party.
//     A known party that has yet to call is waited for, but only in the first minute. Meanwhile calls beyond the Window count too.
//  4. If a limit is passed in any other way, the probation is inconclusive. The count goes on, or one caller could end it so.
//  5. It is over after Window calls without any one untrusted party.
//     If there may be others to wait for, that party's calls count only after an hour.
//
// So under rule 2 the others must pass a limit by themselves, and no party can take their evidence away.
// Under rule 3 it decides alone only if nobody else calls in time.
type Probation struct {
	Limits     Limits
	Began      int64    // in logged time
	Known      PartySet // those that have called under this version, or were known when it came
	Accustomed bool     // some were known then, so Known says who uses the cluster
	Parties    [parties]Standing
	Methods    []Comparison
	Writes     []Write // see writes.go
	Rooms      Rooms
}

// A Standing is one party's share in a probation.
type Standing struct {
	Calls       uint32
	Failures    uint32 // that count against the terms, and rest on its word
	Regressions uint32 // its calls that failed, and that the earlier rules pass
}

// A Comparison is one method's calls under the version on probation, and under the one before. With none before, it finds no jump.
type Comparison struct {
	Before, Now   Split
	Failures      [parties]uint32 // that count towards a jump, by the party on whose word they rest
	NewlyDeclined [parties]uint32 // declined calls that the earlier rules were asked about, and would have accepted
}

const (
	// othersAwaited is for how long one party's calls cannot end a probation.
	othersAwaited = int64(time.Hour)
	// silenceAwaited is for how long a party that does not call keeps a version that fails all who do.
	silenceAwaited = int64(time.Minute)
	// nearlyAll is the share of rule 3.
	nearlyAll = Whole * 9 / 10
	// spareNewDeclines are put down to chance.
	spareNewDeclines = 80
)

// A Finding is what one call has shown of the version. A later one is graver.
type Finding uint8

// The findings.
const (
	Nothing Finding = iota
	Inconclusive
	AtFault
)

// A Failure is what is known of a failed call.
type Failure struct {
	Time       int64 // logged
	Source     Party // on whose word it rests
	Counts     bool  // towards a jump
	Unexcused  bool  // against the terms too, since no proven rules fail it
	Regression bool  // the earlier rules pass it
}

// Hears reports whether a party's next call counts, by rules 1 and 3.
func (p *Probation) Hears(by Party, terms protocol.Terms) bool {
	return p.Parties[by].Calls < terms.Window || p.failsAllWhoCall(terms)
}

// Count adds one call. Failed or Declined must follow, if it ended so.
func (p *Probation) Count(method int, by Party, call protocol.Outcomes) {
	p.Known = p.Known.With(by)
	p.Parties[by].Calls++
	now := &p.Methods[method].Now[by]
	*now = now.Plus(call)
}

// Failed judges the version after a failed call. It also reports whether the finding is of a jump.
func (p *Probation) Failed(method int, by Party, f Failure, terms protocol.Terms, level int) (finding Finding, jumped bool) {
	c := &p.Methods[method]
	if f.Counts {
		c.Failures[f.Source]++
	}
	if f.Unexcused {
		p.Parties[f.Source].Failures++
	}
	if f.Regression {
		p.Parties[by].Regressions++
	}
	_, failures := weigh(func(q Party) int64 { return int64(p.Parties[q].Failures) })
	if failures > int64(terms.Allowed) || p.failsAllWhoCall(terms) && !p.awaitsAnother(f.Time) {
		return AtFault, false
	}
	finding = c.failuresJump(p.Limits, release.NoCallerLacksAPast.At(level))
	return finding, finding != Nothing
}

// failsAllWhoCall is rule 3, without its wait.
func (p *Probation) failsAllWhoCall(terms protocol.Terms) bool {
	var regressions int64
	for _, s := range &p.Parties {
		if s.Calls > 0 && shareOf(s.Regressions, s.Calls) < nearlyAll {
			return false
		}
		regressions += int64(s.Regressions)
	}
	return regressions > int64(terms.Allowed)
}

// awaitsAnother reports whether rule 3 waits for some party, at a logged time.
func (p *Probation) awaitsAnother(now int64) bool {
	for q, s := range &p.Parties {
		if s.Calls == 0 && p.Known.has(Party(q)) {
			return now-p.Began < silenceAwaited
		}
	}
	return false
}

// failuresJump allows each party twice its earlier share of failures. A party with few calls may have been lucky,
// so it is also allowed twice the share of all parties, without the failures of the one that had most.
// With sharedPast that is never the trusted party, and a party with no earlier calls has the share of them all.
func (c *Comparison) failuresJump(l Limits, sharedPast bool) Finding {
	total := c.Before.Total()
	if total.Calls == 0 {
		return Nothing
	}
	var most uint32
	for q, o := range &c.Before {
		if Party(q) != Trusted || !sharedPast {
			most = max(most, o.Failed)
		}
	}
	usual, unseen := shareOf(total.Failed-most, total.Calls), shareOf(unseenFailures, total.Calls)
	return find(spareFailures*Whole, func(q Party) int64 {
		before := c.Before[q]
		if before.Calls == 0 && sharedPast {
			before = total
		}
		own := shareOf(before.Failed, max(before.Calls, 1))
		allowed := max(int64(l.Failed), 2*(max(own, usual)+unseen))
		return int64(c.Failures[q])*Whole - allowed*int64(c.Now[q].Calls)
	})
}

// Declined judges the version after a declined call. Declines also rise under sound rules, as when many accounts run empty.
// So while a party's share is high, it asks what the earlier rules make of the call. If they cannot run, the share alone decides.
func (p *Probation) Declined(method int, by Party, ask func() Opinion) Finding {
	c := &p.Methods[method]
	total := c.Before.Total()
	// beyond returns by how many calls, times Whole, a party's declines have gone further than a part of the way to 100%.
	beyond := func(q Party, part uint32) int64 {
		before := c.Before[q]
		if before.Calls == 0 {
			before = total
		}
		return int64(c.Now[q].Declined)*Whole - declinesAllowed(part, before)*int64(c.Now[q].Calls)
	}
	if total.Calls == 0 || beyond(by, doubted) <= 0 {
		return Nothing
	}
	switch ask() {
	case CannotRun:
		if total.Calls < leastBefore {
			return Nothing
		}
		return find(spareDeclines*Whole, func(q Party) int64 { return beyond(q, p.Limits.Declined) })
	case WouldAccept:
		c.NewlyDeclined[by]++
	}
	return find(spareNewDeclines, func(q Party) int64 {
		newly := int64(c.NewlyDeclined[q])
		if rulesAreWhy := 2*newly*Whole > beyond(q, 0); rulesAreWhy && beyond(q, doubted) > 0 {
			return newly
		}
		return 0
	})
}

// find applies rules 2 and 4 to a jump. The evidence is what goes beyond the limit, of which some is put down to chance.
// Leaving out one of two parties leaves half the calls, so those that remain are spared half as much.
func find(spare int64, evidence func(Party) int64) Finding {
	switch all, withoutAnyOne := weigh(evidence); {
	case all <= spare:
		return Nothing
	case withoutAnyOne <= spare/2:
		return Inconclusive
	}
	return AtFault
}

// Progress returns how many calls count towards the window at a logged time, by rule 5.
func (p *Probation) Progress(now int64) uint32 {
	var all, most uint32 // as weigh has them, which is too slow for every call
	for i := range p.Parties {
		if all += p.Parties[i].Calls; Party(i) != Trusted {
			most = max(most, p.Parties[i].Calls)
		}
	}
	alone := p.Known&(p.Known-1) == 0 && p.Accustomed
	if alone || now-p.Began >= othersAwaited {
		return all
	}
	return all - most
}
