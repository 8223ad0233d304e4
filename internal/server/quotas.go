package server

import (
	"cmp"
	"context"
	"slices"

	"github.com/dustin/go-humanize"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/server/console"
)

func (s *service) SetQuotas(ctx context.Context, r *api.SetQuotasRequest) (*api.SetQuotasReply, error) {
	if refusal := s.mayChange(); refusal != nil {
		return nil, grpcError(refusal)
	}
	_, catalog, refusal := s.look(ctx)
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	change := settings.Quotas{Records: r.RecordBytes, Receipts: r.ReceiptBytes, LongReceipts: r.LongReceiptBytes}
	survey := s.surveyor.Survey(ctx, &console.Vitals{Status: s.backend.Status()}, 0)
	unchecked, refusal := checkMemory(catalog.Limits.Quotas(), change, survey.Replicas)
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	receipt, refusal := s.decide(ctx, command.SetQuotas{Quotas: change}, r.Id, r.Deadline)
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	return &api.SetQuotasReply{Index: receipt.Index, Unchecked: unchecked}, nil
}

// checkMemory refuses a change that lets the state outgrow a replica's machine. One that needs no more
// memory than before always passes. A replica that is away does not hold up a change, and is named.
func checkMemory(now, change settings.Quotas, replicas []console.Member) (unchecked []string, refusal *api.Refusal) {
	need := memoryFor(settings.Quotas{
		Records: cmp.Or(change.Records, now.Records), Receipts: cmp.Or(change.Receipts, now.Receipts),
		LongReceipts: cmp.Or(change.LongReceipts, now.LongReceipts),
	})
	if need <= memoryFor(now) {
		return nil, nil
	}
	for _, r := range replicas {
		switch {
		case r.Status == nil || r.Status.Memory == 0:
			unchecked = append(unchecked, r.Name)
		case need > float64(r.Status.Memory):
			return nil, refuse(protocol.BadQuota, "when full, these quotas need %s of memory, and replica %s has %s. No quota was changed: ask for less, or lower another",
				humanize.IBytes(uint64(need)), r.Name, humanize.IBytes(uint64(r.Status.Memory)))
		}
	}
	return unchecked, nil
}

// CheckMemoryOf is the check of a change of quotas for one replica, by its status.
func CheckMemoryOf(own *status.Status, present []status.Quota, change settings.Quotas) *api.Refusal {
	records, receipts, long := status.Each(present)
	now := settings.Quotas{Records: records.Limit, Receipts: receipts.Limit, LongReceipts: long.Limit}
	_, refusal := checkMemory(now, change, []console.Member{{Name: own.Name, Status: own}})
	return refusal
}

func memoryFor(q settings.Quotas) float64 {
	return status.MemoryFor(q.Records, q.Receipts, q.LongReceipts)
}

// letReceiptsExpire orders a ping while receipts fill most of a quota. They expire by logged
// time, which moves only with commands, and callers send none to a replica that is not ready.
func (s *Server) letReceiptsExpire(quotas []status.Quota) {
	if slices.ContainsFunc(quotas, func(q status.Quota) bool { return q.Name != status.Records && q.Alarm() != "" }) {
		s.backend.Submit(command.Encode(command.Ping{}), func(machine.Receipt, error) {})
	}
}
