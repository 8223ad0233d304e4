package server

import (
	"cmp"
	"context"
	"slices"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/release"
)

// checkHarm keeps out of the log an operator's command that would do harm which the state machine cannot refuse.
func (s *Server) checkHarm(ctx context.Context, c *machine.Command) *api.Refusal {
	if !slices.Contains([]machine.Kind{machine.Activate, machine.Rollback, machine.Job, machine.DropTable}, c.Kind) {
		return nil
	}
	if known := s.backend.Catalog(); known != nil && len(known.Timers) == 0 && (release.StepsKeepTheirPlaces.At(known.Level) || c.Kind == machine.Activate && !c.Repair) {
		return nil
	}
	_, catalog, refusal := s.look(ctx)
	if refusal != nil {
		return refusal
	}
	return s.harmOf(c, catalog)
}

// harmOf judges a command, or its rehearsal, by a catalog that is up to date.
func (s *Server) harmOf(c *machine.Command, catalog *machine.Catalog) *api.Refusal {
	if catalog == nil || c.Replaces != 0 && c.Replaces != catalog.Active().Number || c.Kind == machine.Job && c.Name != "" && catalog.LatestRun(c.JobID) != nil {
		return nil // It is a repeat, or the machine refuses it.
	}
	timers := s.backend.Status().Timers
	switch {
	case c.Repair || c.Kind == machine.Rollback:
		return checkLevel4(c, catalog, timers)
	case c.Kind == machine.Activate:
		return cmp.Or(checkHeld(timers), checkModules(timers, s.advice.Room().Smallest.Memory))
	}
	return cmp.Or(checkHeld(timers), checkLevel4(c, catalog, timers))
}

// checkHeld lets no pass begin over timers that await a repair. It could not be rehearsed on their keys, nor end,
// and after a change of layout no repair could read them.
func checkHeld(timers *status.Timers) *api.Refusal {
	if timers == nil || !timers.RepairNeeded {
		return nil
	}
	return refuse(protocol.RepairNeeded, status.TimersHeld)
}

// checkModules refuses an upgrade after which overdue timers would need more old modules than a replica with some memory keeps compiled.
func checkModules(timers *status.Timers, memory int64) *api.Refusal {
	if timers == nil || memory == 0 || int64(timers.Modules) <= max(memory>>30&^1, 2) {
		return nil
	}
	return refuse(protocol.CatchingUp, "timers are overdue from %d modules, and the smallest voter cannot keep so many compiled, so all calls would wait for the compiler. "+
		"Nothing was changed. Let them run first (see `rulebook timers`), or upgrade with --repair, which gives them the new code", timers.Modules)
}

// checkLevel4 refuses the commands that would lose or reorder steps at that level.
// The state machine cannot refuse them, since it must agree with that of earlier releases.
func checkLevel4(c *machine.Command, catalog *machine.Catalog, timers *status.Timers) *api.Refusal {
	switch {
	case c.Repair && timers != nil && timers.RepairReorders != "":
		return refuse(protocol.WrongLevel, "after a repair at format level %d, %s. Nothing was changed. "+
			"First run `rulebook level --raise %d`, or let those steps run, or upgrade without a repair, which also retries failed timers",
			catalog.Level, timers.RepairReorders, release.StepsKeepTheirPlaces)
	case c.Kind == machine.Rollback && catalog.RollbackSkipsConversions():
		return refuse(protocol.WrongLevel, "after this rollback at format level %d, a write that does not read would skip its record's conversion, and lose what that makes. "+
			"Nothing was changed. First run `rulebook level --raise %d`, or replace the repair with another, which may be of earlier rules",
			catalog.Level, release.WritesAwaitConversions)
	case c.Kind == machine.Job && catalog.RepairWouldTakeJob():
		return refuse(protocol.WrongLevel, "a repair is scheduled, and at format level %d it would take over this job. "+
			"No job was started. First run `rulebook level --raise %d`, or cancel the schedule, or wait for it", catalog.Level, release.RepairsSpareLaterPasses)
	}
	return nil
}
