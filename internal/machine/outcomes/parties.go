package outcomes

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/release"
)

// A Party is the callers whose calls are counted together. The trusted ones are one party, and each other caller is one,
// until there are too many. Later callers share parties, so any number of names takes the same memory.
type Party uint8

// Trusted is the party that is never left out.
const Trusted Party = 0

const parties = 16

// A Split has one method's outcomes, by party.
type Split [parties]protocol.Outcomes

// Total adds them up.
func (s *Split) Total() (total protocol.Outcomes) {
	for _, o := range s {
		total = total.Plus(o)
	}
	return total
}

// Counts are all that a probation knows of the calls, from level 6 on. Methods go by their positions in the active version.
// Calls change them in place, so a state that is to last needs a copy.
type Counts struct {
	Roster    [parties]Caller // the first caller of each untrusted party, or 0
	Called    PartySet        // those that have called under the active version, and if it came without a probation, those known before
	Recent    []Split         // the active version's latest calls; empty until its first
	Probation *Probation      // nil unless one runs, or has failed and left its version active
}

// PartyOf returns an untrusted caller's party, which is the same for as long as a version is active.
func (c *Counts) PartyOf(by Caller) Party {
	p := c.placeOf(by)
	if c.Roster[p] == 0 {
		c.Roster[p] = by
	}
	return p
}

// placeOf returns the party that a caller has, or else a free one, or else the one that it shares.
func (c *Counts) placeOf(by Caller) Party {
	for _, first := range [...]Caller{by, 0} {
		if at := slices.Index(c.Roster[1:], first); at >= 0 {
			return Party(1 + at)
		}
	}
	return Party(1 + by%(parties-1))
}

// Remember counts a call, for the next version to be compared with. Each party's counts fade by themselves, so a flood pushes out no other's.
func (c *Counts) Remember(method int, by Party, call protocol.Outcomes) {
	c.Called = c.Called.With(by)
	o := &c.Recent[method][by]
	*o = o.Plus(call)
	if o.Calls >= remembered {
		*o = halved(*o)
	}
}

// Trust adds a caller's earlier calls to those of the trusted party, since its later ones will be compared with them.
// Its old party keeps them too, as the measure of the calls that it has had already, and of any callers that share it.
func (c *Counts) Trust(by Caller) {
	c.Called = c.Called.With(Trusted)
	p := c.placeOf(by)
	add := func(s *Split) { s[Trusted] = s[Trusted].Plus(s[p]) }
	for i := range c.Recent {
		add(&c.Recent[i])
	}
	if c.Probation != nil {
		for i := range c.Probation.Methods {
			add(&c.Probation.Methods[i].Before)
		}
	}
}

// known returns the parties that the next version may expect calls from.
func (c *Counts) known() PartySet {
	if c.Probation == nil {
		return c.Called
	}
	return c.Called | c.Probation.Known
}

// Next returns the counts with which the next version begins, if it has no probation. It frees the parties that are not known.
// The rest stay known, since such a version may be replaced before they call again, as after a rollback.
func (c *Counts) Next() Counts {
	next := Counts{Roster: c.Roster, Called: c.known()}
	for p := range Party(parties) {
		if !next.Called.has(p) {
			next.Roster[p] = 0
		}
	}
	return next
}

// NextOnProbation is Next for a version that has one. For each of its methods, earlier has the position in the active version,
// or -1 if it is not to be compared. If the active version has not passed its own, the next is compared with the same calls.
func (c *Counts) NextOnProbation(limits Limits, now int64, earlier []int, level int) Counts {
	next, unproven := c.Next(), c.Probation
	next.Probation = &Probation{Limits: limits, Began: now, Known: c.known(), Methods: make([]Comparison, len(earlier))}
	next.Called, next.Probation.Accustomed = 0, next.Probation.Known != 0
	next.Probation.Rooms.Apart = release.WritesHaveRooms.At(level)
	if unproven != nil {
		next.Probation.Writes = unproven.Writes[max(len(unproven.Writes)-mostInherited, 0):]
	}
	for i, at := range earlier {
		switch before := &next.Probation.Methods[i].Before; {
		case at < 0:
		case unproven != nil && unproven.Methods[at].Before.Total().Calls > 0:
			*before = unproven.Methods[at].Before
		case len(c.Recent) > 0:
			*before = c.Recent[at]
		}
	}
	return next
}

// CopyInto returns a copy, in the memory of spare. The two share their writes, to which a call only appends.
func (c *Counts) CopyInto(spare Counts) Counts {
	clone := Counts{Roster: c.Roster, Called: c.Called, Recent: append(spare.Recent[:0], c.Recent...)}
	if c.Probation == nil {
		return clone
	}
	clone.Probation = spare.Probation
	if clone.Probation == nil {
		clone.Probation = new(Probation)
	}
	methods := append(clone.Probation.Methods[:0], c.Probation.Methods...)
	*clone.Probation = *c.Probation
	clone.Probation.Methods = methods
	return clone
}

// A PartySet has a bit for each party.
type PartySet uint32

// With returns the set with one more.
func (s PartySet) With(p Party) PartySet { return s | 1<<p }

func (s PartySet) has(p Party) bool { return s&(1<<p) != 0 }

// weigh adds up some evidence of each party. It also returns what remains without the untrusted party that has most.
// No party's counts for less than nothing, so good calls cannot make up for another's bad ones.
func weigh(evidence func(Party) int64) (all, withoutAnyOne int64) {
	var most int64
	for p := range Party(parties) {
		own := max(evidence(p), 0)
		all += own
		if p != Trusted {
			most = max(most, own)
		}
	}
	return all, all - most
}
