package level5

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/release"
)

// MethodCounts is how the active version's calls have ended, by the position of their method. It is empty but at levels 4 and 5.
// Calls change its slices in place, so to keep them takes CopyInto.
type MethodCounts struct {
	Recent []outcomes.Recent // empty until the version's first call
	Trials []outcomes.Trial  // empty unless a probation compares them, or has failed and left its version active
	Limits outcomes.Limits   // of the trials
}

func countsMethods(level int) bool {
	return release.ProbationComparesMethods.At(level) && !release.ProbationJudgesCallers.At(level)
}

// CopyInto returns a copy, in the memory of spare.
func (c *MethodCounts) CopyInto(spare MethodCounts) MethodCounts {
	return MethodCounts{append(spare.Recent[:0], c.Recent...), append(spare.Trials[:0], c.Trials...), c.Limits}
}

// Next returns the counts with which a version begins, if it follows a catalog's active one. Methods are paired by name.
func (c *MethodCounts) Next(catalog *lifecycle.Catalog, v *lifecycle.Version, rises outcomes.Rises) MethodCounts {
	if v.Probation.Window == 0 || rises == (outcomes.Rises{}) || len(c.Recent) == 0 && !c.carriesOver(catalog.Level) {
		return MethodCounts{}
	}
	trials, expected := make([]outcomes.Trial, len(v.Description.Methods)), rises.ExpectedMethods()
	for i, method := range v.Description.Methods {
		before, existed := catalog.Active().Description.Method(method.Name)
		if existed && !slices.Contains(expected, method.Name) {
			trials[i] = c.baseline(before, catalog.Level)
		}
	}
	return MethodCounts{Trials: trials, Limits: rises.Limits}
}

// carriesOver reports whether the active version has not passed its probation, so that its own calls are no measure for the next.
func (c *MethodCounts) carriesOver(level int) bool {
	return release.ProbationOutlastsUpgrades.At(level) && len(c.Trials) > 0
}

// baseline returns the start of a method's trial under the next version.
func (c *MethodCounts) baseline(position, level int) outcomes.Trial {
	switch {
	case c.carriesOver(level) && c.Trials[position].Before.Calls > 0:
		return outcomes.Trial{Before: c.Trials[position].Before, Main: c.Trials[position].Main}
	case len(c.Recent) > 0:
		return c.Recent[position].Trial()
	}
	return outcomes.Trial{}
}

// Encode writes them, for the digest or a snapshot.
func (c *MethodCounts) Encode(e *codec.Encoder, level int) {
	if !countsMethods(level) {
		return
	}
	e.Count(len(c.Recent))
	for _, r := range c.Recent {
		e.Outcomes(r.Outcomes)
		e.Uint32(uint32(r.Leader))
		e.Uint32(r.Lead)
	}
	e.Count(len(c.Trials))
	for _, t := range c.Trials {
		e.Outcomes(t.Before)
		e.Outcomes(t.Now)
		e.Uint32(uint32(t.Main))
		e.Uint32(t.Inquiry.After)
		e.Uint32(t.Inquiry.Asked)
		e.Uint32(t.Inquiry.Accepted)
		for _, g := range t.Others {
			e.Uint32(uint32(g.First))
			e.Outcomes(g.Outcomes)
		}
	}
	c.Limits.Encode(e)
}

// Decode reads what Encode wrote, for a version with so many methods.
func (c *MethodCounts) Decode(d *codec.Decoder, level, methods int) {
	if !countsMethods(level) {
		return
	}
	for range allOrNone(d, methods) {
		c.Recent = append(c.Recent, outcomes.Recent{Outcomes: d.Outcomes(), Leader: outcomes.Caller(d.Uint32()), Lead: d.Uint32()})
	}
	for range allOrNone(d, methods) {
		t := outcomes.Trial{Before: d.Outcomes(), Now: d.Outcomes(), Main: outcomes.Caller(d.Uint32())}
		t.Inquiry = outcomes.Inquiry{After: d.Uint32(), Asked: d.Uint32(), Accepted: d.Uint32()}
		for i := range t.Others {
			t.Others[i] = outcomes.Group{First: outcomes.Caller(d.Uint32()), Outcomes: d.Outcomes()}
		}
		c.Trials = append(c.Trials, t)
	}
	c.Limits = outcomes.DecodeLimits(d)
}

// allOrNone reads a count that must be all, or 0.
func allOrNone(d *codec.Decoder, all int) int {
	n := d.Count()
	d.Require(n == 0 || n == all)
	return min(n, all)
}

// Remember notes a call that ran, for the next version to be compared with.
func (c *MethodCounts) Remember(catalog *lifecycle.Catalog, position int, by outcomes.Caller, call protocol.Outcomes) {
	if len(c.Recent) == 0 {
		if !release.ProbationComparesMethods.At(catalog.Level) {
			return
		}
		c.Recent = make([]outcomes.Recent, len(catalog.Active().Description.Methods))
	}
	c.Recent[position].Count(by, call)
}

// End drops the trials of a probation that has a verdict, unless the next version is to be compared with the same calls.
func (c *MethodCounts) End(verdict protocol.Verdict, level int) {
	if verdict != protocol.ProbationFailed || !c.carriesOver(level) {
		*c = MethodCounts{Recent: c.Recent}
	}
}

// AtLevel6 returns what the counts of an active version become at the raise to level 6. A running probation begins again,
// since nobody knows whose failures it has counted. The earlier calls stay as the measure, and are taken for those of the trusted callers.
func (c *MethodCounts) AtLevel6(v *lifecycle.Version, now int64) (counts outcomes.Counts) {
	for _, r := range c.Recent {
		counts.Recent = append(counts.Recent, outcomes.Split{outcomes.Trusted: r.Outcomes})
	}
	if verdict := v.Probation.Verdict; verdict != protocol.ProbationRunning && verdict != protocol.ProbationFailed {
		return counts
	}
	p := &outcomes.Probation{Limits: c.Limits, Began: now, Methods: make([]outcomes.Comparison, len(v.Description.Methods))}
	p.Known = p.Known.With(outcomes.Trusted)
	for i, t := range c.Trials {
		p.Methods[i].Before[outcomes.Trusted] = t.Before
	}
	counts.Probation = p
	return counts
}
