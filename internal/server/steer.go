package server

import (
	"context"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/outcomes"
)

// downloadBytes of a module go in one reply.
const downloadBytes = 8 * protocol.ChunkSize

// decide orders an operator's command, under that operator's name.
func (s *service) decide(ctx context.Context, body command.Body, id []byte, deadline int64) (*machine.Receipt, *api.Refusal) {
	if refusal := s.mayChange(); refusal != nil {
		return nil, refusal
	}
	if refusal := s.checkHarm(ctx, body); refusal != nil {
		return nil, refusal
	}
	from, key := connOf(ctx), &api.Command{Id: id, Deadline: deadline}
	if refusal := s.date(from, key); refusal != nil {
		return nil, refusal
	}
	cmd := command.Command{By: from.member.Name, Body: body}
	if refusal := identify(&cmd, key); refusal != nil {
		return nil, refusal
	}
	return s.order(ctx, cmd.Append(nil))
}

func (s *service) Activate(ctx context.Context, a *api.Activation) (*api.Activated, error) {
	module, refusal := parseModule(a.Module)
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	activate := command.Activate{
		Module: module, Replaces: a.Replaces, Repair: a.Repair, KeepOld: a.KeepOld, Rehearsal: a.Rehearsal, At: a.At, VoidsSchedule: a.VoidSchedule,
	}
	activate.Probation, activate.Rises = termsOf(a.Probation)
	receipt, refusal := s.decide(ctx, activate, a.Id, a.Deadline)
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	activated := &api.Activated{Index: receipt.Index, Time: receipt.Time}
	if a.At == 0 {
		activated.Version = receipt.Version + 1
	}
	return activated, nil
}

// termsOf serves an activation and its rehearsal alike.
func termsOf(p *api.Probation) (protocol.Terms, outcomes.Rises) {
	terms := protocol.UsualTerms
	if p != nil {
		terms = protocol.Terms{Window: p.Window, Allowed: p.Allowed}
	}
	return terms, outcomes.UsualRises(terms, p.GetExpectedRises())
}

func (s *service) Rollback(ctx context.Context, r *api.RollbackRequest) (*api.Activated, error) {
	receipt, refusal := s.decide(ctx, command.Rollback{Replaces: r.Replaces, VoidsSchedule: r.VoidSchedule}, r.Id, r.Deadline)
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	return &api.Activated{Index: receipt.Index, Version: receipt.Version + 1, Time: receipt.Time}, nil
}

var actions = map[api.Action]command.Body{
	api.Action_ACTION_CANCEL: command.Cancel{}, api.Action_ACTION_PAUSE: command.Pause{}, api.Action_ACTION_RESUME: command.Resume{},
	api.Action_ACTION_PAUSE_TIMERS: command.PauseTimers{}, api.Action_ACTION_RESUME_TIMERS: command.ResumeTimers{},
}

func (s *service) Steer(ctx context.Context, r *api.SteerRequest) (*api.SteerReply, error) {
	body, ok := actions[r.Action]
	if !ok {
		return nil, grpcError(refuse(api.CodeBadRequest, "the action must be cancel, pause, resume, pause_timers or resume_timers"))
	}
	return s.steer(ctx, body, r.Id, r.Deadline)
}

// steer is decide, for a command whose answer is its index.
func (s *service) steer(ctx context.Context, body command.Body, id []byte, deadline int64) (*api.SteerReply, error) {
	receipt, refusal := s.decide(ctx, body, id, deadline)
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	return &api.SteerReply{Index: receipt.Index}, nil
}

func (s *service) Download(ctx context.Context, r *api.DownloadRequest) (*api.Chunk, error) {
	if r.Version == 0 {
		return nil, grpcError(refuse(api.CodeUnknownVersion, "there is no version 0: the first is 1"))
	}
	v, refusal := s.versionNamed(ctx, &api.DescribeRequest{Version: r.Version})
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	module := s.backend.Catalog().Module(v.Number)
	rest := module[min(uint64(r.Offset), uint64(len(module))):] // the client checks the hash
	return &api.Chunk{Module: v.Module.String(), Size: v.Size, Offset: r.Offset, Data: rest[:min(len(rest), downloadBytes)]}, nil
}

func probationOf(p protocol.Probation) *api.Probation {
	if p.Verdict == "" {
		return nil
	}
	out := &api.Probation{Verdict: string(p.Verdict), Window: p.Window, Allowed: p.Allowed, Calls: p.Calls, Failures: p.Failures, ExpectedRises: p.ExpectedRises}
	out.Inconclusive, out.TrippedBy = p.Inconclusive, text(p.TrippedBy)
	if j := p.Jump; j.Method != "" {
		out.Jump = &api.Jump{Method: j.Method, Outcome: j.Outcome, Before: outcomesOf(j.Before), Now: outcomesOf(j.Now)}
	}
	return out
}

func outcomesOf(o protocol.Outcomes) *api.OutcomeCounts {
	return &api.OutcomeCounts{Calls: o.Calls, Declined: o.Declined, Failed: o.Failed}
}

func scheduleOf(s *lifecycle.Schedule) *api.Schedule {
	if s == nil {
		return nil
	}
	return &api.Schedule{
		At: s.At, Module: s.Module.String(), Name: text(s.Name), Label: text(s.Label), Layout: s.Layout,
		Replaces: s.Replaces, By: text(s.By), Lapsed: s.Lapsed, Request: s.Request[:],
	}
}
