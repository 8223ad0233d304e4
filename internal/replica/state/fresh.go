package state

import (
	"time"

	"example.com/rulebook/internal/replica/attest"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/members"
)

// freshness tells, in a boot that has heeded an order, which attestations were made since it ceased to.
// An earlier one may be from a voter that now holds the chosen state, however long it was on its way.
type freshness struct {
	since time.Duration // 0 if this boot has heeded no order
	// ends has, by voter, the end of its log in its first report since then. All that it had attested lay no further.
	ends map[int]consensus.Position
}

// Counts reports whether rule 1 lets another voter's attestation count. The report is the one that came with it, or nil.
func (c *Choice) Counts(from consensus.Packet, a attest.Attestation, report *members.Report) bool {
	if c.Heeds() || from.ToBoot != c.cfg.Roster.Boot() { // an earlier boot may have heeded an order
		return false
	}
	f := &c.freshness
	if f.since == 0 {
		return true
	}
	end, known := f.ends[from.From]
	if report == nil || !report.Follows(f.since) {
		return known && (a.Term > end.Term || a.Term == end.Term && a.Index > end.Index)
	}
	if !known {
		f.ends[from.From] = consensus.Position{Term: from.Term, Index: report.Last}
	}
	return true
}

// cease ends the heeding of an order.
func (c *Choice) cease() {
	c.heeds, c.freshness = 0, freshness{c.cfg.Loop.Elapsed(), map[int]consensus.Position{}}
}
