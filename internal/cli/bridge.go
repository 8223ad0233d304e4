package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/replica/consensus"
)

// archiveEnd is the last state that a restore of the archive can give. A majority has confirmed all that led to it.
type archiveEnd struct {
	archive.Point
	batch   consensus.Position
	chain   [16]byte
	history string
	flaw    *archive.Flaw // at which it ends, if any
	archive *archive.Archive
	hole    error // says that the replica lacks the log from that flaw to its snapshot
}

// rest returns what the archive holds beyond its flaw and beyond a replica's log, if that log leads there.
func (e *archiveEnd) rest(ctx context.Context, history string, snapshot consensus.Position, log *remoteLog) (*archive.Rest, error) {
	if e.flaw == nil {
		return nil, nil
	}
	rest, err := e.archive.Beyond(ctx, e.flaw, history, snapshot, slices.MaxFunc([]consensus.Position{snapshot, consensus.Position(log.Last)}, compareEnds))
	if err != nil {
		return nil, fmt.Errorf("%w, or beyond it: %w", errUnbridged, err)
	}
	joins := rest != nil && rest.After == snapshot
	if rest != nil && !joins {
		err = log.each(rest.After.Index, min(rest.After.Index, log.Last.Index), func(b consensus.Batch) error {
			joins = b.Position == rest.After
			return nil
		})
	}
	if !joins {
		return nil, cmp.Or(err, e.hole)
	}
	return rest, nil
}

func (e *archiveEnd) is(state *node.Replay) bool {
	return state.Index() == e.Index && state.Machine().Chain() == e.chain && archive.PointOf(state).Digest == e.Digest
}

// rivals reports whether it is known to be of another history.
func (e *archiveEnd) rivals(history string) bool { return e.history != "" && e.history != history }

var errUnbridged = errors.New("the archive cannot be carried on to the replica's snapshot")

// bridge begins the feed with the writes between the archive's end and a replica's snapshot. The replica has kept that log for the archive.
// It notes where the archive ends, and leaves no state in memory, since the snapshot comes next.
func (c *salvageCommand) bridge(ctx context.Context, out *output, cluster *client.Client, name string, writes *feedSaver, end *archiveEnd) (err error) {
	meta, digest, err := snapshotHead(ctx, cluster, name)
	if err != nil {
		return err
	}
	unbridged := func(err error) error {
		return fmt.Errorf("%w, which %s has at index %d: %w", errUnbridged, name, meta.Command, err)
	}
	defer func() {
		if err != nil {
			err = unbridged(err)
		}
	}()
	opened, err := c.checkerFor(&c.target, out).open(ctx, c.Archive)
	if err != nil {
		return err
	}
	state, err := loadArchive(ctx, out, opened, node.End)
	if err != nil {
		return err
	}
	defer state.Close()
	_, err = state.Advance(ctx, node.End, nil)
	flaw, flawed := errors.AsType[*archive.Flaw](err)
	if err != nil && !flawed {
		return err
	}
	*end = archiveEnd{archive.PointOf(state.Replay), state.Position(), state.Machine().Chain(), state.History, flaw, opened, nil}
	if writes.through = meta.Command; end.Index >= meta.Command {
		if writes.begin(meta.Command); end.Index > meta.Command {
			return nil // salvageReport.write must come by that state
		}
	} else {
		log, err := openLog(ctx, cluster, name)
		if err != nil {
			return err
		}
		if state.Position().Index < log.Base || meta.Index > log.Last.Index {
			lacking := fmt.Errorf("it ends at index %d, and the replica lacks the log in between", state.Index())
			if !flawed {
				return lacking
			}
			writes.begin(meta.Command)
			end.hole = unbridged(lacking) // which stands, unless the archive goes on beyond the replica's data
			return nil
		}
		writes.begin(end.Index)
		err = log.each(state.Position().Index+1, meta.Index, func(b consensus.Batch) error {
			_, err := state.Run([]consensus.Batch{b}, node.End, func(_ []byte, r *machine.Receipt) { writes.add(state.Machine(), r, false) })
			return err
		})
		if err != nil {
			return err
		}
	}
	if state.Machine().Digest() != digest {
		return errors.New("it leads to another state, so it is of another cluster or history")
	}
	return nil
}
