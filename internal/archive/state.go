package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/node/storage"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
)

// State is a copy of the cluster's state, on its way through the archive.
type State struct {
	*node.Replay
	// Passed are the snapshots that would have been nearer, but could not be loaded.
	Passed []*Flaw
	// Unplaced says that the log lacks the last batch of its snapshot, so only the name of that shows it to be of this archive.
	Unplaced bool
	// History is that of the segment which it is running, or ran last.
	History string
	// MayBeOverridden says that an override or a restore came before the end of that segment, or a bootstrap, which looks the same in the log.
	MayBeOverridden bool

	archive *Archive
	began   uint64 // the segment from which its snapshot starts
	next    uint64 // the segment to run, of which it may hold some batches already
	sum     string // of the one before, if it has run that
	copied  uint64 // the index of its snapshot, if that came from the cluster
	// These name its snapshot, and the last segment that it has run, if a check has found no signature there.
	unsignedSnapshot, unsignedSegment string
}

// Attested returns the last index up to which the results are known to be the cluster's.
func (s *State) Attested() uint64 { return max(s.copied, s.Replay.Attested()) }

// Begins returns the lowest index that can be restored.
func (a *Archive) Begins(ctx context.Context) (index uint64, err error) {
	snapshots, _, err := a.snapshots(ctx)
	if len(snapshots) > 0 {
		index = snapshots[0].Index
	}
	return index, err
}

// ErrTooEarly is in the error for a bound that lies before every snapshot.
var ErrTooEarly = errors.New("the archive does not reach back that far")

// Load returns the state in the newest sound snapshot that is within a bound. The caller must close it.
// If an archiver prunes that one first, it chooses again.
func (a *Archive) Load(ctx context.Context, until node.Until) (*State, error) {
	for {
		if state, err := a.loadNewest(ctx, until); err != ErrPruned {
			return state, err
		}
	}
}

func (a *Archive) loadNewest(ctx context.Context, until node.Until) (*State, error) {
	snapshots, _, err := a.snapshots(ctx)
	if err != nil {
		return nil, err
	}
	var passed []*Flaw
	var failures error
	for _, s := range slices.Backward(snapshots) {
		if s.Index > until.Index || s.Time.UnixNano() > until.Time || s.Version > until.Version {
			continue
		}
		state, err := a.load(ctx, s, 0)
		if err != nil { // which may be any, if it went while it was being read
			if left, _, unlisted := a.snapshots(ctx); unlisted == nil && !slices.Contains(left, s) {
				return nil, ErrPruned
			}
		}
		if f, flawed := errors.AsType[*Flaw](err); flawed {
			passed, failures = append(passed, f), errors.Join(failures, f)
			continue
		} else if err == nil {
			state.Passed = passed
		}
		return state, err
	}
	switch {
	case failures != nil:
		return nil, fmt.Errorf("no snapshot that is early enough can be loaded:\n%w", failures)
	case len(snapshots) == 0:
		return nil, fmt.Errorf("%s has no snapshot yet: let `rulebook archive` run until it says that it is ready", a.store)
	}
	first := snapshots[0]
	return nil, fmt.Errorf("%w. It begins at index %d, logged at %s, under version %d", ErrTooEarly, first.Index, first.Time.Format(time.RFC3339Nano), first.Version)
}

// load reads a snapshot, at so many bytes a second unless that is 0. It must hold what its name says, and be of this log.
func (a *Archive) load(ctx context.Context, s Snapshot, rate int64) (*State, error) {
	hashes, err := a.locate(ctx, s)
	unplaced := err == errUnplaced
	if err != nil && !unplaced {
		return nil, err
	}
	var replay *node.Replay
	unsigned, err := a.readWhole(ctx, s.Name(), s, rate, func(file io.Reader) (held Point, err error) {
		if replay != nil {
			replay.Close()
		}
		if replay, err = node.OpenReplay(file); err != nil {
			return held, err
		}
		return PointOf(replay), nil
	})
	if err == nil && len(hashes) > 0 && !slices.Contains(hashes, replay.Machine().Chain()) {
		err = flaw(Foreign, s.Name(), "the log has the cluster's hash of other results at that index")
	}
	if err != nil {
		if replay != nil {
			replay.Close()
		}
		return nil, err
	}
	state := &State{Replay: replay, Unplaced: unplaced, archive: a, began: s.Segment, next: s.Segment}
	if unsigned {
		state.unsignedSnapshot = s.Name()
	}
	if s.Copied {
		state.copied = s.Index
	}
	return state, nil
}

// check is load for a snapshot that is only to be verified. It keeps no record in memory.
func (a *Archive) check(ctx context.Context, name string, s Snapshot, rate int64) error {
	_, err := a.readWhole(ctx, name, s, rate, func(file io.Reader) (Point, error) {
		held, _, err := CheckSnapshot(file)
		return held, err
	})
	return err
}

// CheckSnapshot reads a snapshot's file to its end, and recomputes its digest. It keeps no record in memory.
func CheckSnapshot(file io.Reader) (held Point, unconverted uint64, err error) {
	_, state, err := storage.ReadSnapshotFile(file)
	if err != nil {
		return held, 0, err
	}
	listing, err := machine.OpenListing(state)
	if err != nil {
		return held, 0, err
	}
	defer listing.Close()
	active := listing.Catalog.Active()
	err = listing.Read(func(records []table.Record) error {
		for i := range records {
			if listing.Catalog.AwaitsPass(records[i].Layout) {
				unconverted++
			}
		}
		return nil
	})
	return Point{listing.Index, time.Unix(0, listing.Time).UTC(), active.Number, listing.Digest.String()}, unconverted, err
}

// readSnapshot tells a flaw in the snapshot from a failure of the store, or of this host. It may call read again.
func (a *Archive) readSnapshot(ctx context.Context, name string, s Snapshot, rate int64, read func(io.Reader) (held Point, err error)) error {
	return a.confirmFlaw(ctx, snapshotTries, func() error { return a.readSnapshotOnce(ctx, name, s, rate, read) })
}

func (a *Archive) readSnapshotOnce(ctx context.Context, name string, s Snapshot, rate int64, read func(io.Reader) (Point, error)) error {
	object, err := a.store.Open(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return flaw(Missing, name, "it was removed a moment ago")
	} else if err != nil {
		return readError{err, name}
	}
	defer object.Close()
	switch held, err := read(Paced(ctx, object, rate)); {
	case errors.Is(err, storage.ErrDamaged):
		return flaw(Damaged, name, "%v", err)
	case err != nil:
		return readError{fmt.Errorf("%s: %w", name, err), name}
	case held != s.point(): // a restore chooses a snapshot by its name
		return flaw(Foreign, name, "it holds the state at index %d, logged at %s, under version %d, with the digest %s",
			held.Index, held.Time.Format(time.RFC3339Nano), held.Version, held.Digest)
	}
	return nil
}

// Advance runs the log as far as a bound, or to its end, and reports whether it reached the bound. emit may be nil.
// Unless the bound is node.End, the state cannot be advanced again. If the log ends, or has a flaw, before any seal
// for the last commands, the state is given all the same, and Attested is below its index.
// If an archiver has pruned the log that it needs, the error is ErrPruned, and no *Flaw.
func (s *State) Advance(ctx context.Context, until node.Until, emit node.Emit) (reached bool, err error) {
	e, err := s.archive.extent(ctx)
	if err != nil {
		return false, err
	}
	if s.Index() == until.Index {
		return true, s.confirm(ctx, e.last)
	}
	for next, err := range s.archive.segments(ctx, s.next, e.last) {
		if err == nil {
			reached, err = s.run(ctx, next, until, emit)
		}
		if err != nil {
			return false, s.archive.unlessPruned(ctx, s.began, err)
		}
		if reached {
			return true, cmp.Or(s.checkResult(ctx, until), s.confirm(ctx, e.last))
		}
	}
	return false, cmp.Or(s.checkResult(ctx, until), e.checkEnd(s.Index()))
}

// confirm checks a state that has reached its bound against the first seal that covers it, which comes later in the log.
func (s *State) confirm(ctx context.Context, last uint64) error {
	if s.Attested() >= s.Index() {
		return nil
	}
	var batches []consensus.Batch
	var before *segment
	var parsed wire.Batch
	for next, err := range s.archive.segments(ctx, s.next, last) {
		if _, flawed := errors.AsType[*Flaw](err); flawed {
			return nil
		} else if err != nil {
			return err
		}
		if before != nil && next.follows(before) != nil {
			return nil
		}
		before, batches = next, append(batches, next.batches...)
		for _, b := range next.batches {
			if parsed.Parse(b.Data) == nil && s.CoveredBy(parsed.Seal) {
				return s.Confirm(batches, parsed.Seal)
			}
		}
		if s.CoveredBy(next.Seal) {
			return s.Confirm(batches, next.Seal)
		}
	}
	return nil
}

// run runs the batches of the next segment that the state lacks. If the bound lies between two batches, it may be called again.
func (s *State) run(ctx context.Context, next *segment, until node.Until, emit node.Emit) (reached bool, err error) {
	if err := s.admit(ctx, next, until); err != nil {
		return false, err
	}
	at := s.Position()
	s.History, s.MayBeOverridden = next.History, consensus.EraOf(next.end().Term) != 0 || cluster.IsRestored(next.Cluster)
	switch {
	case s.sum != "" && next.Previous != s.sum:
		return false, next.unchained()
	case at.Index < next.After.Index:
		return false, next.gapAfter(s.Index())
	case at.Index > next.end().Index: // a snapshot that was copied from the cluster may be ahead
	case next.position(at.Index) != at:
		return false, flaw(Foreign, next.name(), "it holds another batch %d than the snapshot does", at.Index)
	default:
		if reached, err = s.Run(next.batches[at.Index-next.After.Index:], until, emit); err == nil {
			err = s.Check(next.Seal)
		}
		if err != nil {
			return false, fmt.Errorf("replaying %s: %w", next.name(), err)
		}
	}
	s.unsignedSegment = ""
	if next.unsigned {
		s.unsignedSegment = next.name()
	}
	if !reached {
		s.next, s.sum = next.Number+1, next.sum
	}
	return reached, nil
}

// LastHistory returns the history in which the archive ends. That has kept all the commands in it.
func (s *State) LastHistory(ctx context.Context) (string, error) {
	snapshots, _, err := s.archive.snapshots(ctx)
	if err != nil {
		return "", err
	}
	number, err := s.archive.lastSegment(ctx, snapshots)
	if err != nil {
		return "", err
	}
	last, err := s.archive.segment(ctx, number)
	if err != nil {
		return "", err
	}
	return last.History, nil
}
