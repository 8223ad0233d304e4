package server

import (
	"context"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/release"
)

// checkHarm keeps out of the log the operator's commands that would lose or reorder steps at the cluster's level.
// The state machine cannot refuse them, since it must agree with that of earlier releases.
func (s *Server) checkHarm(ctx context.Context, c *machine.Command) *api.Refusal {
	if !c.Repair && c.Kind != machine.Rollback && c.Kind != machine.Job {
		return nil
	}
	if known := s.backend.Catalog(); known != nil && release.StepsKeepTheirPlaces.At(known.Level) {
		return nil
	}
	_, catalog, refusal := s.look(ctx)
	if refusal != nil || c.Replaces != catalog.Active().Number { // a resend, or one that the machine refuses
		return refusal
	}
	timers := s.backend.Status().Timers
	switch {
	case c.Repair && timers != nil && timers.RepairReorders != "":
		return refuse(protocol.WrongLevel, "after a repair at format level %d, %s. Nothing was changed. "+
			"First run `rulebook level --raise %d`, or let those steps run, or upgrade without a repair, which also retries failed timers",
			catalog.Level, timers.RepairReorders, release.StepsKeepTheirPlaces)
	case c.Kind == machine.Rollback && catalog.RollbackSkipsConversions():
		return refuse(protocol.WrongLevel, "after this rollback at format level %d, a write that does not read would skip its record's conversion, and lose what that makes. "+
			"Nothing was changed. First run `rulebook level --raise %d`, or replace the repair with another, which may be of earlier rules",
			catalog.Level, release.WritesAwaitConversions)
	case c.Kind == machine.Job && catalog.RepairWouldTakeJob(c.JobID):
		return refuse(protocol.WrongLevel, "a repair is scheduled, and at format level %d it would take over this job. "+
			"No job was started. First run `rulebook level --raise %d`, or cancel the schedule, or wait for it", catalog.Level, release.RepairsSpareLaterPasses)
	}
	return nil
}
