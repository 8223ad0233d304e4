package server

import (
	"cmp"
	"context"
	"strings"
	"sync/atomic"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/consensus"
)

// What an archiver says goes into the status, so it is bounded.
const archiveNameBytes, archiveTroubleBytes = 200, 500

func (s *service) ReadReleased(ctx context.Context, request *api.ReleasedRequest) (*api.ReleasedLog, error) {
	if s.recovery == nil {
		return nil, notOffered("its log")
	}
	log, err := s.recovery.ReadReleased(consensus.Position{Term: request.After.GetTerm(), Index: request.After.GetIndex()})
	if refusal := cmp.Or(s.stillOperator(connOf(ctx)), s.mayHaveRecords(connOf(ctx)), s.mayArchive(connOf(ctx))); refusal != nil {
		return nil, grpcError(refusal)
	}
	return releasedLog(log, err)
}

// An archiver is what has been reported on a connection.
type archiver struct {
	level atomic.Uint32 // the highest that it supports, or 0 before its first report
	began atomic.Bool   // at that report, the replica knew of no archive in its place
}

// mayArchive keeps the log from an archiver that lacks the cluster's level, since nobody could follow what it would write.
func (s *service) mayArchive(c *conn) *api.Refusal {
	catalog, level := s.backend.Catalog(), int(c.archiver.level.Load())
	if catalog == nil || level == 0 || level >= catalog.Level {
		return nil
	}
	// Release 1.5.0 says 5 until it has a signed snapshot, and may need the log first. Only a ledger that was raised can have an archiver of 1.4.0.
	if catalog.Level == int(release.SignedArchives) && (c.archiver.began.Load() || catalog.SignedFrom().Index == 0) {
		return nil
	}
	return refuse(protocol.WrongLevel, "the cluster is at format level %d, and this archiver supports only level %d. Run rulebook %s there",
		catalog.Level, level, release.Version)
}

func (s *service) ReportArchive(ctx context.Context, r *api.ArchiveReport) (*api.ReleasedLog, error) {
	if s.recovery == nil {
		return nil, notOffered("its log")
	}
	log, err := s.recovery.ReportArchive(replica.ArchiveReport{
		Name: clip(r.Name, archiveNameBytes), ID: clip(r.Id, archiveNameBytes), By: connOf(ctx).member.Name,
		Level: int(r.Level), Batch: r.Batch, Index: r.Index, Time: r.Time,
		AlarmAfter: time.Duration(r.AlarmAfterMilliseconds) * time.Millisecond, Trouble: clip(r.Trouble, archiveTroubleBytes),
	})
	if own := &connOf(ctx).archiver; own.level.Swap(r.Level) == 0 {
		own.began.Store(!log.Remembers)
	}
	// The report is taken all the same, since log that is let go can never be archived.
	if refusal := s.mayHaveRecords(connOf(ctx)); refusal != nil {
		if log.Remembers {
			refusal.Code = api.CodeRemembered
		}
		return nil, grpcError(refusal)
	}
	return releasedLog(log, err)
}

func (s *service) RetireArchive(ctx context.Context, r *api.RetireArchiveRequest) (*api.RetireArchiveReply, error) {
	if err := s.admit(ctx, "retiring an archive"); err != nil {
		return nil, err
	}
	known, err := s.recovery.RetireArchive(clip(r.Name, archiveNameBytes))
	return &api.RetireArchiveReply{Known: known}, recoveryError(err)
}

func clip(text string, bytes int) string {
	return strings.ToValidUTF8(text[:min(len(text), bytes)], "")
}

func releasedLog(log replica.ReleasedLog, err error) (*api.ReleasedLog, error) {
	marks := map[uint64]uint64{}
	for _, m := range log.Marks {
		marks[uint64(m.Era)] = m.Nonce
	}
	landmarks := map[uint64][]byte{}
	for _, l := range log.Landmarks {
		landmarks[l.Index] = l.Chain[:]
	}
	return &api.ReleasedLog{
		Cluster: log.Cluster, History: log.History, Role: string(log.Role), Serving: log.Serving, Time: log.Time,
		Base: log.Base, Released: log.Released, Hash: log.Hash[:], Snapshot: logPosition(log.Snapshot.Position), SnapshotIndex: log.Snapshot.Command,
		Batches: logBatches(log.Batches), Contradicts: log.Contradicts, Remembers: log.Remembers, NoRoom: log.NoRoom, Marks: marks, Landmarks: landmarks,
	}, recoveryError(err)
}

func logPosition(p consensus.Position) *api.LogPosition {
	return &api.LogPosition{Term: p.Term, Index: p.Index}
}

func logBatches(batches []consensus.Batch) (list []*api.LogBatch) {
	for _, b := range batches {
		list = append(list, &api.LogBatch{Position: logPosition(b.Position), Data: b.Data})
	}
	return list
}
