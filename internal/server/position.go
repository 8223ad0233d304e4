package server

import (
	"context"
	"slices"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/kept"
)

const idBytes = len(command.ID{})

func (s *service) Position(ctx context.Context, request *api.PositionRequest) (*api.PositionReply, error) {
	if from := connOf(ctx); request.Claim > 1 && len(from.grant.Methods) == 0 { // a claim takes room among the receipts
		return nil, grpcError(refuse(api.CodeForbidden, "%s may not run a file of calls: its credentials may %v", from.member.Name, from.grant))
	}
	if len(request.Others)%idBytes != 0 || len(request.Others)/idBytes > api.MaxSequences {
		return nil, grpcError(refuse(api.CodeBadRequest, "others holds at most %d ids, of %d bytes each", api.MaxSequences, idBytes))
	}
	if refusal := connOf(ctx).pace.awaitTurn(ctx, time.Duration(len(request.Others)/idBytes)*sequenceCost); refusal != nil {
		return nil, grpcError(refusal)
	}
	ping := command.Command{Sequence: max(request.Claim, 1), By: connOf(ctx).member.Name, Body: command.Ping{}}
	if refusal := identify(&ping, &api.Command{Id: request.Id, Deadline: s.backend.Now().Add(api.DefaultLife).UnixNano()}); refusal != nil {
		return nil, grpcError(refusal)
	}
	receipt, refusal := s.order(ctx, ping.Append(nil))
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	at, err := machine.ParsePosition(receipt.Reply)
	reply := &api.PositionReply{Ran: at.Ran, Declined: at.Declined, Failed: at.Failed + at.Skipped, Skipped: at.Skipped, KeptUntil: receipt.KeptUntil}
	if catalog := s.backend.Catalog(); catalog != nil {
		reply.MaxArgumentBytes, reply.Level = uint32(catalog.Limits.ArgsBytes), uint32(catalog.Level)
	}
	if len(request.Others) > 0 {
		if reply.Begun, refusal = s.begun(ctx, ping.By, request.Others); refusal != nil {
			return nil, grpcError(refusal)
		}
	}
	if request.Claim >= kept.LeastHash && at.Ran == request.Claim { // so each guess at another's hash takes room of the guesser's
		if reply.Contested, refusal = s.contested(ctx, ping.By, request.Claim); refusal != nil {
			return nil, grpcError(refusal)
		}
	}
	return reply, err
}

// contested must follow the claim, so that of two rivals at least one sees the other.
func (s *service) contested(ctx context.Context, caller string, hash uint64) (bool, *api.Refusal) {
	found, err := peek(ctx, func(ctx context.Context) (bool, error) { return s.backend.Contested(ctx, caller, hash) })
	return found, notLookedUp(err)
}

// begun must follow a ping, so that it misses no sequence that had begun before it was asked.
func (s *service) begun(ctx context.Context, caller string, others []byte) ([]uint32, *api.Refusal) {
	var ids []command.ID
	for id := range slices.Chunk(others, idBytes) {
		ids = append(ids, command.ID(id))
	}
	places, err := peek(ctx, func(ctx context.Context) ([]uint32, error) { return s.backend.Begun(ctx, caller, ids) })
	return places, notLookedUp(err)
}

func notLookedUp(err error) *api.Refusal {
	if err == nil {
		return nil
	}
	return &api.Refusal{Code: api.CodeTimeout, Message: "the sequences could not be looked up: " + err.Error(), Retryable: true}
}
