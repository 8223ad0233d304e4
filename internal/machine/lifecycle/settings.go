package lifecycle

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
)

// WithSettings returns the catalog under other settings, with all that follows from the change.
func (c *Catalog) WithSettings(s settings.Settings) *Catalog {
	next := *c
	next.Settings = s
	if c.Schedule.Pending() {
		_, wasRevoked := c.Revoked[c.Schedule.By]
		_, isRevoked := s.Revoked[c.Schedule.By]
		if isRevoked && !wasRevoked { // Nothing may be done in that name any more.
			next.Schedule = c.Schedule.lapse(protocol.Revoked)
		}
	}
	if s.Voters.Changes > c.Voters.Changes {
		next.Staged = slices.Clone(c.Staged)
		for i, staged := range c.Staged {
			next.Staged[i].Votes = slices.Concat(staged.Votes, make([]Vote, len(s.Voters.Members)-len(staged.Votes)))
		}
	}
	if s.Level > c.Level {
		next.followRaise(c.Level)
	}
	return next.sealed()
}

// Refounded returns the first catalog of a new cluster, which has so many voters, at a logged time. The old cluster's
// voters go, with their votes on staged modules, unless the new ones match them one for one.
//
// A schedule may be due at the first command, before any new voter can vote. A majority was ready for its
// module, so unless the old voters have since declined it, the new ones count as ready until they say otherwise.
// One that cannot run it halts.
func (c *Catalog) Refounded(founders int, time int64) (*Catalog, error) {
	s, err := c.WithFounders(founders)
	if err != nil || founders == c.Founders && c.Voters.Changes == 0 {
		return c, err
	}
	next := *c.WithLateness(time)
	next.Settings, next.Staged = s, slices.Clone(c.Staged)
	for i, staged := range c.Staged {
		ready := c.Schedule.Pending() && c.Schedule.Module == staged.Module && c.MayGetMajority(staged.Votes)
		next.Staged[i].Votes = slices.Repeat([]Vote{{Ready: ready}}, founders)
	}
	return next.sealed(), nil
}

// followRaise brings the catalog from one format level to that of its settings.
func (c *Catalog) followRaise(from int) {
	if release.RaiseForgetsRefusals.At(c.Level) {
		c.Staged = slices.DeleteFunc(slices.Clone(c.Staged), c.onlyRefused)
	}
	c.setVersions(c.Versions, c.modules) // whose encoding depends on the level, as the registry's does
	r := *c.Registry
	if !release.StepsKeepTheirPlaces.At(from) {
		r.movedTo = r.repair
	}
	c.setRegistry(r)
	if !release.RepairsSpareLaterPasses.At(from) {
		c.namePassInSchedule()
	}
}

// onlyRefused reports whether some voter has found fault with a staged module, and none is ready for it. The old level may
// be why, so it had better be uploaded and judged afresh. One that is still being compiled belongs to an upgrade under way.
func (c *Catalog) onlyRefused(s Staged) bool {
	scheduled := c.Schedule.Pending() && c.Schedule.Module == s.Module
	refused := slices.ContainsFunc(s.Votes, func(v Vote) bool { return v.Refusal != "" && !v.Incapable })
	return refused && !scheduled && !slices.ContainsFunc(s.Votes, func(v Vote) bool { return v.Ready })
}
