package machine

import (
	"errors"
	"fmt"
	"slices"
)

// A passState says whether a pass's sweep goes on, or what it waits for. Snapshots hold these numbers.
type passState uint8

const (
	sweeping passState = iota
	awaitsOperator
	awaitsRepair // see Catalog.RepairNeeded
	awaitsRoom
)

// enter is the only way in which a pass changes its state.
func (g *migration) enter(s passState) {
	g.state, g.Paused, g.AwaitsRoom = s, s != sweeping, s == awaitsRoom
}

// checkPass says which invariant of the running pass is broken, or returns nil. Steps rely on each, and would otherwise
// panic or run the wrong code, on every replica at once.
func (u *upgrades) checkPass() error {
	g, r := u.migration, u.registry
	jobRuns := len(r.Jobs) > 0 && r.lastJob().EndedAt == 0
	switch {
	case jobRuns != (g != nil && g.Kind == RunningJob):
		return errors.New("the list of jobs and the running pass disagree on whether a job runs")
	case g == nil:
	case g.began == 0 || g.began > g.Version || int(g.Version) > len(u.versions):
		return fmt.Errorf("the running pass began under version %d, and has the code of version %d", g.began, g.Version)
	case (g.Kind == Converting) != (len(g.Tables) > 0) || g.Kind == Converting && g.began != r.Converted:
		return errors.New("the running pass is at odds with the latest change of layout")
	case slices.ContainsFunc(g.Tables, func(id uint8) bool { return !r.hasTable(g.began, id) || !r.hasTable(g.Version, id) }):
		return errors.New("the running migration converts a table that its code lacks")
	case g.Kind == Dropping && (int(g.Dropped) >= len(r.Tables) || !r.Tables[g.Dropped].Kept):
		return errors.New("the running pass drops a table that is not a kept one")
	case jobRuns && (!u.hasLastJob(g.began) || !r.lastJob().Stopped && !u.hasLastJob(g.Version)):
		return fmt.Errorf("the code of the running pass lacks its job %s", r.lastJob().Name)
	}
	return nil
}

func (u *upgrades) hasLastJob(version uint32) bool {
	_, found := u.versions[version-1].Description.Job(u.registry.lastJob().Name)
	return found
}
