package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"

	"example.com/rulebook/internal/node/storage"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
)

// place returns a *Flaw if the log contradicts a snapshot, of which it reads only the header. Otherwise it returns the hashes that
// the log has nearby for the snapshot's last batch. Where the log has a flaw itself, the snapshot may be all that is left, and so it passes unless it names another archive.
func (a *Archive) place(ctx context.Context, s Snapshot) (hashes [][16]byte, err error) {
	hashes, err = a.locate(ctx, s)
	if err == errUnplaced {
		return nil, nil
	}
	return hashes, err
}

var errUnplaced = errors.New("the log neither has the snapshot's last batch, nor contradicts it")

// identity is what each of the archive's snapshots says in its header, unless a release before 1.4.0 saved it.
func (a *Archive) identity() string { return a.cluster + "/" + a.id }

// SnapshotAt returns the snapshot that has a file's name.
func SnapshotAt(path string) (s Snapshot, ok bool) {
	return parseSnapshotName(snapshotFolder + "/" + filepath.Base(path))
}

// IsSnapshot tells an archive's snapshot from a backup, by its name or its header. A forger chooses the header, and an operator the name.
func IsSnapshot(file *os.File) bool {
	_, named := SnapshotAt(file.Name())
	meta, _, err := storage.ReadSnapshotFile(io.NewSectionReader(file, 0, math.MaxInt64))
	return named || err == nil && meta.Archive != ""
}

// locate is place, but gives errUnplaced for a snapshot that passes for want of evidence.
// The log has the first word, so a snapshot from another archive of the same cluster can stand in for a damaged one.
func (a *Archive) locate(ctx context.Context, s Snapshot) (hashes [][16]byte, err error) {
	var at consensus.SnapshotMeta
	if err := a.readSnapshot(ctx, s.Name(), s, 0, func(file io.Reader) (_ Point, err error) {
		at, _, err = storage.ReadSnapshotFile(file)
		return s.point(), err
	}); err != nil {
		return nil, err
	}
	switch hashes, err = a.findInLog(ctx, s, at); {
	case err != errUnplaced || at.Archive == "" || a.id == "":
		return hashes, err
	case at.Archive != a.identity():
		return nil, flaw(Foreign, s.Name(), "it was saved for the archive %s, and this is %s", at.Archive, a.identity())
	}
	return nil, nil
}

func (a *Archive) findInLog(ctx context.Context, s Snapshot, at consensus.SnapshotMeta) (hashes [][16]byte, err error) {
	next, err := a.segment(ctx, s.Segment)
	if err == nil && at.Index > next.end().Index {
		next, err = a.reach(ctx, s, at.Position)
	}
	switch {
	case isFlaw(err) && !isForeign(err, s):
		return nil, errUnplaced
	case err != nil || next == nil:
		return nil, cmp.Or(err, errUnplaced)
	case at.Index < next.After.Index:
		return nil, cmp.Or(a.checkBehind(ctx, s, at.Position, next), errUnplaced)
	}
	return next.holds(s, at.Position)
}

func isForeign(err error, s Snapshot) bool {
	f, flawed := errors.AsType[*Flaw](err)
	return flawed && f.Kind == Foreign && f.Object == s.Name()
}

// reach returns the first segment that does not end before a snapshot, or nil if the snapshot may rightly lie beyond the log's end.
func (a *Archive) reach(ctx context.Context, s Snapshot, at consensus.Position) (last *segment, _ error) {
	e, err := a.extent(ctx)
	if err != nil {
		return nil, err
	}
	for last, err = range a.segments(ctx, s.Segment, max(s.Segment, e.last)) {
		if err != nil || at.Index <= last.end().Index {
			return last, err
		}
	}
	lostEnd := last.Index < e.marked && s.Index <= e.marked
	// Release 1.1.0 did not wait for the log, and left no marks. A later one leaves some before it has caught up with that first copy.
	savedEarly := s.Copied && a.id == "" && (e.marked == 0 || len(e.snapshots) == 1)
	if lostEnd || savedEarly {
		return nil, nil
	}
	return nil, flaw(Foreign, s.Name(), "the log ends with %s, and has never reached that state", last.name())
}

// checkBehind takes a snapshot that lies before a segment, as it may if that was written again after a gap.
func (a *Archive) checkBehind(ctx context.Context, s Snapshot, at consensus.Position, next *segment) error {
	if next.Number > 1 {
		switch before, err := a.segment(ctx, next.Number-1); {
		case isFlaw(err):
			return nil
		case err != nil || before.end().Index <= at.Index:
			return err
		}
	}
	return flaw(Foreign, s.Name(), "%s does not carry it on, since that begins after index %d", next.name(), next.AfterIndex)
}

// holds is place, for the segment that has a snapshot's last batch, or begins after it.
func (s *segment) holds(snapshot Snapshot, at consensus.Position) (hashes [][16]byte, err error) {
	note := func(seal wire.Seal) {
		if seal.Index == at.Index && seal != (wire.Seal{}) {
			hashes = append(hashes, seal.Hash)
		}
	}
	note(s.Seal)
	index := s.AfterIndex
	var parsed wire.Batch
	for _, b := range s.batches {
		if err := parsed.Parse(b.Data); err != nil {
			return nil, nil // as the replay will report, if it comes to that
		}
		if note(parsed.Seal); b.Index <= at.Index {
			index += uint64(len(parsed.Commands))
		}
	}
	if s.position(at.Index) != at || index != snapshot.Index {
		return nil, flaw(Foreign, snapshot.Name(), "%s holds another batch %d than it does, so one of the two is of another archive", s.name(), at.Index)
	}
	return hashes, nil
}
