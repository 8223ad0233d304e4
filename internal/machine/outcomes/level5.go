package outcomes

import (
	"math"

	"example.com/rulebook/api/protocol"
)

// This file is how levels 4 and 5 find a jump. Their logs must replay as they ran, so it never changes. Level 6 uses none of it.

const (
	// So many declined calls get a second opinion, once more than spareDoubts have gone beyond the doubted share.
	opinions, spareDoubts = 64, 13
	// The calls that remain without one caller need only bear out what all of them have shown.
	spareOfTheRest = 2
)

// Recent is how one method's latest calls ended, under one version.
type Recent struct {
	protocol.Outcomes
	// Leader and Lead are a Boyer-Moore majority vote among the calls that ended ok. The leader has sent at least Lead of them.
	Leader Caller
	Lead   uint32
}

// Count adds one call.
func (r *Recent) Count(by Caller, call protocol.Outcomes) {
	r.Outcomes = r.Plus(call)
	switch {
	case call.OK() == 0:
	case r.Leader == by || r.Lead == 0:
		r.Leader = by
		r.Lead++
	default:
		r.Lead--
	}
	if r.Calls >= remembered {
		r.Outcomes = halved(r.Outcomes)
		r.Lead /= 2
	}
}

// Trial returns the start of the method's trial under the next version.
func (r *Recent) Trial() Trial {
	t := Trial{Before: r.Outcomes}
	if r.Lead > r.OK()/4 {
		t.Main = r.Leader
	}
	return t
}

// Trial compares one method's calls under a version on probation with those under the version before. The zero Trial finds no jump.
//
// Anyone can have calls declined, by naming accounts that do not exist. So a jump counts only if it remains when any one
// caller is left out. The method's main caller is never left out, since a gateway may be the only caller that there is.
type Trial struct {
	Before, Now protocol.Outcomes
	Main        Caller // it sent over a quarter of the calls that ended ok before; 0 if none stood out
	Others      [8]Group
	Inquiry     Inquiry
}

// An Inquiry tells whether the rules or the calls are why more are declined. The share alone cannot: a rush of empty accounts raises it too.
type Inquiry struct {
	After           uint32 // it waits for so many calls of the trial, since an earlier one has cleared the rules
	Asked, Accepted uint32 // declined calls that the previous rules have run, and those of them that they would have accepted
}

// Group holds all the calls of its first caller. Once every group has one, later callers share them.
type Group struct {
	First Caller
	protocol.Outcomes
}

// Count adds one call. It returns protocol.JumpDeclined or protocol.JumpFailed if that call makes a jump, and otherwise "".
// It may ask for a second opinion on the call.
func (t *Trial) Count(by Caller, call protocol.Outcomes, l Limits, ask func() Opinion) string {
	if t.Before.Calls == 0 {
		return ""
	}
	t.Now = t.Now.Plus(call)
	if by != t.Main {
		g := t.groupOf(by)
		g.Outcomes = g.Plus(call)
	}
	switch {
	case call.Declined > 0 && t.declinesJump(l, ask):
		return protocol.JumpDeclined
	case call.Failed > 0 && t.withoutAnyOne(l, excessFailures, spareFailures):
		return protocol.JumpFailed
	}
	return ""
}

func (t *Trial) declinesJump(l Limits, ask func() Opinion) bool {
	if t.Now.Calls <= t.Inquiry.After || !t.withoutAnyOne(Limits{Declined: doubted}, excessDeclines, spareDoubts) {
		return false
	}
	switch ask() {
	case CannotRun:
		return t.Before.Calls >= leastBefore && t.withoutAnyOne(l, excessDeclines, spareDeclines)
	case WouldAccept:
		t.Inquiry.Accepted++
	}
	if t.Inquiry.Asked++; t.Inquiry.Asked < opinions {
		return false
	}
	rise := excessDeclines(Limits{}, t.Before, t.Now)
	byTheRules := int64(t.Now.Declined) * int64(t.Inquiry.Accepted) / opinions
	t.Inquiry = Inquiry{After: 2 * min(t.Now.Calls, math.MaxInt32)} // so that a long rush has few calls run twice
	return 2*byTheRules > rise
}

func (t *Trial) groupOf(by Caller) *Group {
	for i := range t.Others {
		if g := &t.Others[i]; g.First == by || g.First == 0 {
			g.First = by
			return g
		}
	}
	return &t.Others[by%Caller(len(t.Others))]
}

// withoutAnyOne reports whether a limit is passed by all the calls, and also without each group in turn.
func (t *Trial) withoutAnyOne(l Limits, excess func(l Limits, before, now protocol.Outcomes) int64, spare int64) bool {
	if excess(l, t.Before, t.Now) <= spare {
		return false
	}
	for _, g := range t.Others {
		if excess(l, t.Before, t.Now.Minus(g.Outcomes)) <= spareOfTheRest {
			return false
		}
	}
	return true
}

func excessDeclines(l Limits, before, now protocol.Outcomes) int64 {
	return int64(now.Declined) - declinesAllowed(l.Declined, before)*int64(now.Calls)/Whole
}

func excessFailures(l Limits, before, now protocol.Outcomes) int64 {
	share := max(int64(l.Failed), 2*shareOf(before.Failed+unseenFailures, before.Calls))
	return int64(now.Failed) - share*int64(now.Calls)/Whole
}
