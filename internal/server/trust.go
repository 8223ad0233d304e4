package server

import (
	"context"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine/command"
)

func (s *service) Trust(ctx context.Context, r *api.TrustRequest) (*api.SteerReply, error) {
	if refusal := s.mayChange(); refusal != nil {
		return nil, grpcError(refusal)
	}
	if err := cluster.CheckCallersName(r.Name); err != nil {
		return nil, grpcError(refuse(api.CodeBadRequest, "%v", err))
	}
	var body command.Body = command.Trust{Name: r.Name}
	if r.Withdraw {
		body = command.Distrust{Name: r.Name}
	}
	return s.steer(ctx, body, r.Id, r.Deadline)
}
