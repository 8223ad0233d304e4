package lifecycle

import (
	"errors"
	"fmt"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/refusal"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/schema"
)

// Previous returns the version whose rules a rollback or a failed probation would bring back, or says why there is none.
// It passes over rules that have been rolled back before, so two rollbacks go two steps back.
func (c *Catalog) Previous() (*Version, error) { return c.before(c.Active()) }

// before returns the version whose rules came before some version's, if they could run now.
func (c *Catalog) before(later *Version) (*Version, error) {
	active, first := c.Active(), c.firstToRun(later)
	if first.Number == 1 {
		return nil, errors.New("no rules came before the active ones")
	}
	v := &c.Versions[first.Number-2]
	if from, to := v.Description.Layout, active.Description.Layout; from != to {
		return nil, fmt.Errorf("version %d changed the records from layout %d to %d, which version %d cannot read", first.Number, from, to, v.Number)
	}
	if c.Converted > v.Number {
		return nil, fmt.Errorf("version %d changed the layout of a table, which version %d cannot read", c.Converted, v.Number)
	}
	for _, later := range c.Versions[v.Number:] {
		if err := schema.KeepsArguments(later.Description, v.Description); err != nil {
			return nil, fmt.Errorf("under version %d, a command written for version %d would change its meaning (%w)", v.Number, later.Number, err)
		}
	}
	return v, nil
}

// firstToRun returns the version that brought in a version's rules. It goes back through rollbacks,
// and from level 3 on through upgrades to the module that was already active.
func (c *Catalog) firstToRun(v *Version) *Version {
	switch {
	case v.Restores != 0:
		return c.firstToRun(&c.Versions[v.Restores-1])
	case release.RollbackSkipsRepeats.At(c.Level) && c.Repeats(v.Number-1, v.Module):
		return c.firstToRun(&c.Versions[v.Number-2])
	}
	return v
}

// Repeats reports whether there is a version with a number, and it has a module.
func (c *Catalog) Repeats(number uint32, module protocol.Hash) bool {
	return number > 0 && int(number) <= len(c.Versions) && c.Versions[number-1].Module == module
}

// WithRollback brings back the previous rules by hand, from the next index on.
func (c *Catalog) WithRollback(r command.Rollback, by string, turn Turn) (*Catalog, error) {
	if err := c.checkReplaces("rollback", r.Replaces); err != nil {
		return nil, err
	}
	v, obstacle := c.Previous()
	if obstacle != nil {
		return nil, refusal.New(protocol.CannotRollBack, "cannot roll back: %v", obstacle)
	}
	if err := c.checkScheduleSpared(protocol.Hash{}, r.VoidsSchedule); err != nil {
		return nil, err
	}
	return c.WithReturn(v, protocol.ByRollback, by, turn)
}

// WithReturn makes the rules of the Previous version the next version. An error says that this host cannot run them.
//
// If a probation has brought them back, and they are unproven, their own probation begins again.
// The cluster cannot bounce between two versions, since each return goes further back.
func (c *Catalog) WithReturn(previous *Version, why protocol.Why, by string, turn Turn) (*Catalog, error) {
	if _, err := c.Program(previous.Number, turn.Load); err != nil {
		return nil, err
	}
	v := Version{
		Module: previous.Module, Size: previous.Size, Description: previous.Description,
		Why: why, By: codec.Clip(by, settings.NameBytes), Restores: previous.Number,
	}
	if p := previous.Probation; why == protocol.ByProbation && c.unproven(previous) {
		v.Probation = protocol.Probation{Verdict: protocol.ProbationRunning, Terms: p.Terms, ExpectedRises: p.ExpectedRises}
	}
	next := *c
	if c.dropsRepair(previous) {
		next.changePass().enter(awaitsRepair)
	}
	c.succeed(&next, v, c.modules[previous.Number-1], turn.Index, turn)
	return next.sealed(), nil
}
