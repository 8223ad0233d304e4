package server

import (
	"context"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
)

func (s *service) Trust(ctx context.Context, r *api.TrustRequest) (*api.SteerReply, error) {
	if refusal := s.mayChange(); refusal != nil {
		return nil, grpcError(refusal)
	}
	if err := cluster.CheckCallersName(r.Name); err != nil {
		return nil, grpcError(refuse(api.CodeBadRequest, "%v", err))
	}
	_, catalog, refusal := s.look(ctx)
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	if !release.ProbationJudgesCallers.At(catalog.Level) { // a voter of an earlier release would halt at the command
		return nil, grpcError(refuse(protocol.WrongLevel, "%s", settings.NoTrustYet(catalog.Level)))
	}
	var body command.Body = command.Trust{Name: r.Name}
	if r.Withdraw {
		body = command.Distrust{Name: r.Name}
	}
	return s.steer(ctx, body, r.Id, r.Deadline)
}

// trustDeveloper follows the raise of a development cluster, whose one caller a new one trusts from the start.
func (s *service) trustDeveloper(ctx context.Context, level int) (refusal *api.Refusal) {
	if s.credentials == nil && release.ProbationJudgesCallers.At(level) {
		_, refusal = s.decide(ctx, command.Trust{Name: developer.Name}, nil, 0)
	}
	return refusal
}
