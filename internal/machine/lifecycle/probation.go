package lifecycle

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/machine/refusal"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/schema"
)

// This file has a probation's terms and verdicts. Its counts change with every call, so the machine keeps those, and package outcomes judges them.

// checkWayBack refuses a probation for rules that keep the layout, and so seem safe to try, if the active ones could never return.
func (c *Catalog) checkWayBack(a *Activation, d *schema.Description) error {
	if !release.ProbationNeedsAWayBack.At(c.Level) || a.Probation.Window == 0 || !c.keepsLayouts(d) {
		return nil
	}
	if err := schema.KeepsArguments(d, c.Active().Description); err != nil {
		return refusal.New(protocol.CannotRollBack, "%s", protocol.NoWayBack(c.Active().Number, err.Error()))
	}
	return nil
}

// checkRises refuses an activation that expects a rise in a method which its rules lack.
// That is probably a misspelling, and the rise in the method that was meant would roll the rules back.
func (c *Catalog) checkRises(a *Activation, d *schema.Description) error {
	if a.Rises != (outcomes.Rises{}) && !release.ProbationComparesMethods.At(c.Level) {
		return refusal.New(protocol.WrongLevel, "a probation compares methods only from format level %d on", release.ProbationComparesMethods)
	}
	expected := a.Rises.ExpectedMethods()
	for i, name := range expected {
		if slices.Contains(expected[:i], name) { // which bounds what the state keeps
			return refusal.New(protocol.BadArguments, "a rise is expected in %.64q twice; name each method once", name)
		}
		if _, ok := d.Method(name); !ok {
			return refusal.New(protocol.UnknownMethod, "a rise is expected in %.64q, but the next rules have no such method; check its spelling", name)
		}
	}
	return nil
}

// WithVerdict ends the active version's probation, and leaves that version active.
func (c *Catalog) WithVerdict(verdict protocol.Verdict, tally protocol.Tally, jump protocol.Jump) *Catalog {
	return c.withProbation(func(p *protocol.Probation) { p.Verdict, p.Tally, p.Jump = verdict, tally, jump })
}

// WithFault is the verdict on a version that has been shown to be at fault.
func (c *Catalog) WithFault(tally protocol.Tally, jump protocol.Jump) *Catalog {
	return c.withProbation(func(p *protocol.Probation) {
		p.Verdict, p.Tally, p.Jump, p.Inconclusive, p.TrippedBy = protocol.ProbationFailed, tally, jump, false, ""
	})
}

// WithInconclusive notes that a running probation has passed a limit, but on the word of only one caller.
func (c *Catalog) WithInconclusive(caller string, jump protocol.Jump) *Catalog {
	return c.withProbation(func(p *protocol.Probation) {
		p.Inconclusive, p.TrippedBy, p.Jump = true, codec.Clip(caller, settings.NameBytes), jump
	})
}

func (c *Catalog) withProbation(change func(*protocol.Probation)) *Catalog {
	next, versions := *c, slices.Clone(c.Versions)
	change(&versions[len(versions)-1].Probation)
	next.setVersions(versions, c.modules)
	return next.sealed()
}

// WithResumption lets the sweep go on. It also overrules a failed probation, or an inconclusive one that still runs
// and has counted so much, and reports whether it has.
func (c *Catalog) WithResumption(counted protocol.Tally) (_ *Catalog, overruled bool, _ error) {
	if err := c.checkPassHasCode(); err != nil {
		return nil, false, err
	}
	p, paused := c.Active().Probation, c.Migration != nil && c.Migration.Paused
	switch {
	case p.Verdict == protocol.ProbationFailed:
		overruled = !paused || !c.PassIsApartFromProbation()
	case p.Verdict == protocol.ProbationRunning && p.Inconclusive:
		// Such a probation pauses nothing. So an operator has paused the sweep, and may only mean to resume it.
		overruled, p.Tally = !paused, counted
	}
	next := *c
	if overruled {
		next = *c.WithVerdict(protocol.ProbationOverruled, p.Tally, p.Jump)
	} else if c.Migration == nil {
		return nil, false, errNoMigration
	}
	if c.ConversionIsSuspect() { // A scheduled upgrade may have replaced the rules that it came with.
		versions := slices.Clone(next.Versions)
		for i := range versions {
			if c.taintsConversion(versions[i]) {
				versions[i].Probation.Verdict = protocol.ProbationOverruled
			}
		}
		next.setVersions(versions, c.modules)
	}
	return next.withSweep(sweeping), overruled, nil
}

// ConversionIsSuspect reports whether the conversion came with rules that failed, and no operator has accepted it since.
func (c *Catalog) ConversionIsSuspect() bool {
	g := c.Migration
	return release.SuspectConversions.At(c.Level) && g != nil && g.Kind == Converting && g.Paused && slices.ContainsFunc(c.Versions, c.taintsConversion)
}

// taintsConversion reports whether a version failed, with the module that converts. If the upgrade was run twice, it is the second that fails.
func (c *Catalog) taintsConversion(v Version) bool {
	if release.RollbacksKeepTheirVerdicts.At(c.Level) && v.Last != 0 && c.Versions[v.Number].Why == protocol.ByProbation {
		return false // That probation has had its effect, and left nothing to accept.
	}
	converter := &c.Versions[c.Migration.Version-1]
	return v.Number >= converter.Number && v.Module == converter.Module && v.Probation.Verdict == protocol.ProbationFailed
}

// PassIsApartFromProbation reports whether a job or a drop runs. A failed probation says nothing of those, and to resume one accepts no version.
func (c *Catalog) PassIsApartFromProbation() bool {
	return c.Migration != nil && !c.Converting() && release.ProbationLeavesJobs.At(c.Level)
}
