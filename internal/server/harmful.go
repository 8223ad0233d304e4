package server

import (
	"cmp"
	"context"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
)

// checkHarm keeps out of the log an operator's command that would do harm which the state machine cannot refuse.
func (s *Server) checkHarm(ctx context.Context, body command.Body) *api.Refusal {
	replaces, mayHarm := harmfulUnder(body)
	if !mayHarm {
		return nil
	}
	known := s.backend.Catalog()
	knowsItsVersion := known != nil && replaces != 0 && known.Active().Number >= replaces // a drop or a job's retry names none
	if knowsItsVersion && len(known.Timers) == 0 {
		return nil
	}
	_, catalog, refusal := s.look(ctx)
	if refusal != nil {
		return refusal
	}
	return s.harmOf(body, catalog)
}

// harmfulUnder reports whether a command may begin a pass and is no repair. It also returns the version that the command expects, or 0.
func harmfulUnder(body command.Body) (version uint32, mayHarm bool) {
	switch c := body.(type) {
	case command.Activate:
		return c.Replaces, !c.Repair
	case command.Job:
		return c.Replaces, true
	}
	return 0, body.Kind() == command.KindDropTable
}

// harmOf judges a command, or its rehearsal, by a catalog that is up to date.
func (s *Server) harmOf(body command.Body, catalog *lifecycle.Catalog) *api.Refusal {
	if catalog == nil {
		return replacingState()
	}
	replaces, mayHarm := harmfulUnder(body)
	job, _ := body.(command.Job)
	if replaces != 0 && replaces != catalog.Active().Number || job.Name != "" && catalog.LatestRun(job.JobID) != nil {
		return nil // It is a repeat, or the machine refuses it.
	}
	timers := s.backend.Status().Timers
	switch {
	case !mayHarm:
		return nil
	case timers == nil && len(catalog.Timers) > 0:
		return replacingState()
	case body.Kind() == command.KindActivate:
		return cmp.Or(checkHeld(timers), checkModules(timers, s.advice.Room().Smallest.Memory))
	}
	return checkHeld(timers)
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
