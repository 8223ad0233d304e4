package client

import (
	"context"
	"strings"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/status"
)

// ReleasedLog describes the part of a replica's log that a majority has attested. It is what `rulebook archive` reads.
type ReleasedLog struct {
	Cluster, History string
	Role             status.Role
	Serving          bool
	Time             int64 // the cluster's, in nanoseconds
	// The log holds the batches after Base. Hash is that of all results through Released.
	Base, Released uint64
	Hash           [16]byte
	// The replica's snapshot ends with this batch, and this command.
	Snapshot      LogPosition
	SnapshotIndex uint64
	// Marks has, by era, a number that tells it from another override's that drew the same.
	Marks map[uint64]uint64
	// Landmarks has the hash of all results through each index after which a recent override began.
	Landmarks map[uint64][]byte

	Batches []LogBatch
	// Contradicts says that the cluster's history lacks the batch that they were to follow.
	Contradicts bool
	// Remembers says, in the reply to a report, that the replica remembers an archive in that place.
	Remembers bool
	// NoRoom says, in such a reply, why this voter cannot keep the log for a new archive.
	NoRoom string
}

// ReadReleased returns some of the batches that the named replica has released after a position. There may be none.
func (c *Client) ReadReleased(ctx context.Context, name string, after LogPosition) (ReleasedLog, error) {
	return c.askReleased(ctx, name, func(ctx context.Context, rpc api.RulebookClient) (*api.ReleasedLog, error) {
		return rpc.ReadReleased(ctx, &api.ReleasedRequest{After: &api.LogPosition{Term: after.Term, Index: after.Index}})
	})
}

// ArchiveReport says what an archive holds: the log through Batch, and the commands through
// Index, which were all that had been released by the cluster's Time.
type ArchiveReport struct {
	Name, ID     string // where it is, and which of those that have been there
	Level        int    // the highest format level that the archiver supports
	Batch, Index uint64
	Time         int64
	// AlarmAfter is the lag at which the replica raises an alarm. It does so for any Trouble too.
	AlarmAfter time.Duration
	Trouble    string
}

// ReportArchive has the named replica show an archive in its status, and keep the log that it lacks. The reply has no batches.
func (c *Client) ReportArchive(ctx context.Context, name string, r ArchiveReport) (ReleasedLog, error) {
	return c.askReleased(ctx, name, func(ctx context.Context, rpc api.RulebookClient) (*api.ReleasedLog, error) {
		return rpc.ReportArchive(ctx, &api.ArchiveReport{
			Name: strings.ToValidUTF8(r.Name, "?"), Id: r.ID, Level: uint32(r.Level), Batch: r.Batch, Index: r.Index, Time: r.Time,
			AlarmAfterMilliseconds: uint64(r.AlarmAfter.Milliseconds()), Trouble: strings.ToValidUTF8(r.Trouble, "?"),
		})
	})
}

// Ping orders a command that does nothing but give the log a later time.
func (c *Client) Ping(ctx context.Context) error { return c.invoke(ctx, false, c.justPing) }

// RetireArchive has one replica forget the archive in a place, and reports whether it knew of one.
func (c *Client) RetireArchive(ctx context.Context, replica, place string) (known bool, err error) {
	err = c.askInTime(ctx, replica, func(ctx context.Context, rpc api.RulebookClient) error {
		reply, err := rpc.RetireArchive(ctx, &api.RetireArchiveRequest{Name: strings.ToValidUTF8(place, "?")})
		known = reply.GetKnown()
		return err
	})
	return known, err
}

func (c *Client) askReleased(ctx context.Context, name string, ask func(context.Context, api.RulebookClient) (*api.ReleasedLog, error)) (ReleasedLog, error) {
	var reply *api.ReleasedLog
	err := c.askInTime(ctx, name, func(ctx context.Context, rpc api.RulebookClient) (err error) {
		reply, err = ask(ctx, rpc)
		return err
	})
	if err != nil {
		return ReleasedLog{}, err
	}
	log := ReleasedLog{
		Cluster: reply.Cluster, History: reply.History, Role: status.Role(reply.Role), Serving: reply.Serving, Time: reply.Time,
		Base: reply.Base, Released: reply.Released, Snapshot: logPosition(reply.Snapshot), SnapshotIndex: reply.SnapshotIndex,
		Batches: logBatches(reply.Batches), Contradicts: reply.Contradicts, Remembers: reply.Remembers, NoRoom: reply.NoRoom, Marks: reply.Marks, Landmarks: reply.Landmarks,
	}
	copy(log.Hash[:], reply.Hash)
	return log, nil
}

func logPosition(p *api.LogPosition) LogPosition { return LogPosition{p.GetTerm(), p.GetIndex()} }

func logBatches(list []*api.LogBatch) (batches []LogBatch) {
	for _, b := range list {
		batches = append(batches, LogBatch{logPosition(b.Position), b.Data})
	}
	return batches
}
