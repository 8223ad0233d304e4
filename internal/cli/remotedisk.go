package cli

import (
	"cmp"
	"context"
	"io"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/node/storage"
	"example.com/rulebook/internal/replica/consensus"
)

// diskEnd returns the last batch that a replica is known to hold. One that has lost its log may yet have the newest snapshot.
func diskEnd(ctx context.Context, cluster *client.Client, m member) (consensus.Position, error) {
	log, err := openLog(ctx, cluster, m.Name)
	end := consensus.Position(log.Last)
	if m.Status == nil || m.Status.Snapshot == nil {
		return end, err
	}
	meta, _, unread := snapshotHead(ctx, cluster, m.Name)
	return slices.MaxFunc([]consensus.Position{end, meta.Position}, compareEnds), cmp.Or(err, unread)
}

// compareEnds is Raft's order of logs.
func compareEnds(a, b consensus.Position) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// snapshotHead reads a replica's snapshot as far as its first record.
func snapshotHead(ctx context.Context, cluster *client.Client, name string) (meta consensus.SnapshotMeta, digest protocol.Digest, err error) {
	file := archive.Pipe(func(w io.Writer) error { return cluster.CopySnapshot(ctx, name, w) })
	defer file.Close()
	meta, state, err := storage.ReadSnapshotFile(file)
	if err != nil {
		return meta, digest, err
	}
	listing, err := machine.OpenListing(state)
	if err != nil {
		return meta, digest, err
	}
	defer listing.Close()
	return meta, listing.Digest, nil
}

// remoteLog is a replica's log, up to where it ended when it was first asked.
type remoteLog struct {
	client.LogPart
	read func(from uint64) (client.LogPart, error)
}

func openLog(ctx context.Context, cluster *client.Client, name string) (*remoteLog, error) {
	whole, err := cluster.ReadLog(ctx, name, 0, client.LogPosition{})
	return &remoteLog{whole, func(from uint64) (client.LogPart, error) { return cluster.ReadLog(ctx, name, from, whole.Last) }}, err
}

// each calls f for the batches from first to last.
func (l *remoteLog) each(first, last uint64, f func(consensus.Batch) error) error {
	for next := first; next <= last; {
		part, err := l.read(next)
		if err != nil {
			return err
		}
		for _, b := range part.Batches[:min(uint64(len(part.Batches)), last-next+1)] {
			if err := f(consensus.Batch{Position: consensus.Position(b.LogPosition), Data: b.Data}); err != nil {
				return err
			}
			next++
		}
	}
	return nil
}

// replayDisk loads a replica's snapshot here, and gives f that and the replica's log. It needs no majority.
func replayDisk(ctx context.Context, cluster *client.Client, name string, f func(*node.Replay, *remoteLog) error) error {
	snapshot := archive.Pipe(func(w io.Writer) error { return cluster.CopySnapshot(ctx, name, w) })
	defer snapshot.Close()
	replay, err := node.OpenReplay(snapshot)
	if err != nil {
		return err
	}
	defer replay.Close()
	log, err := openLog(ctx, cluster, name)
	if err != nil {
		return err
	}
	// A snapshot that was copied from another replica may replace the log's end.
	if at := replay.Position(); at.Index > log.Base {
		err = log.each(at.Index, min(at.Index, log.Last.Index), func(b consensus.Batch) error {
			if b.Position != at {
				log.Last.Index = at.Index - 1
			}
			return nil
		})
	}
	if err != nil {
		return err
	}
	return f(replay, log)
}
