package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/rulebook/internal/node/storage"
)

// The shipper finds out here where the store's log ends.

// findTail claims the archive if need be, and looks up its last segment.
func (s *shipper) findTail(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeWithin)
	defer cancel()
	defer s.watchStore()()
	archive, _ := s.head()
	if archive == nil {
		var err error
		if archive, err = s.open(ctx); err != nil {
			return err
		}
		s.update(func() { s.archive = archive })
	} else if err := archive.stillThere(ctx); err != nil {
		s.adopted = false
		return err
	}
	if !s.adopted {
		if err := archive.store.Adopt(); err != nil {
			return err
		}
		s.adopted = true
	}
	snapshots, _, err := archive.snapshots(ctx)
	if err != nil {
		return err
	}
	last, err := archive.lastSegment(ctx, snapshots)
	tail := &segment{header: header{Cluster: archive.cluster}}
	if err == nil && last > 0 {
		tail, err = archive.segment(ctx, last)
	}
	if at := slices.IndexFunc(snapshots, func(s Snapshot) bool { return s.Segment == last }); at >= 0 && isMissing(err) {
		tail, err = archive.before(ctx, snapshots[at]) // Only that still names it, so it is written again.
	}
	if f, flawed := errors.AsType[*Flaw](err); flawed && f.Kind != Missing {
		return fmt.Errorf("the archive's last segment cannot be followed, since %w. "+
			"If that lasts, put back a sound copy, or move it away to have it written again", f)
	}
	if err != nil {
		return err
	}
	if _, saved := s.head(); tail.Number < saved || s.hasLostTail(tail, snapshots) {
		s.Log.Warn("the store lacks a segment that it had, so the archive is read afresh", "had", saved, "last", tail.Number)
		s.update(func() {
			s.saved, s.spoilt, s.setBack = progress{}, 0, true
			s.caughtUp, s.owed = false, math.MaxUint64 // until it has caught up again
		})
		s.marked = 0 // which may have gone too
	}
	s.tail, s.tailAt, s.lostTail, s.draft, s.drained, s.missed = tail, time.Now(), nil, nil, false, time.Time{}
	s.publish(tail.Number, tail)
	return nil
}

// hasLostTail reports whether a tail that was missed has neither come back as the last, nor been pruned by another archiver.
func (s *shipper) hasLostTail(last *segment, snapshots []Snapshot) bool {
	lost := s.lostTail
	return lost != nil && lost.sum != last.sum && (len(snapshots) == 0 || lost.Number >= firstNeeded(snapshots))
}

// hasTail reports whether the store still has the tail, and forgets it if not. It may have been pruned, or an earlier copy put back.
func (s *shipper) hasTail(ctx context.Context) (there bool, err error) {
	if s.tail.sum == "" {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeWithin)
	defer cancel()
	defer s.watchStore()()
	if there, err = s.Store.Has(ctx, s.tail.name()); err == nil && !there {
		s.tail, s.lostTail, s.adopted = nil, s.tail, false
	}
	return there, err
}

func isMissing(err error) bool { return isKind(err, Missing) }

func isKind(err error, kind FlawKind) bool {
	f, flawed := errors.AsType[*Flaw](err)
	return flawed && f.Kind == kind
}

// before returns the segment before a snapshot's first. If that has gone too, it returns an empty one that ends at the snapshot.
func (a *Archive) before(ctx context.Context, s Snapshot) (*segment, error) {
	if previous, err := a.segment(ctx, s.Segment-1); !isMissing(err) {
		return previous, err
	}
	file, err := a.store.Open(ctx, s.Name())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	meta, _, err := storage.ReadSnapshotFile(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.Name(), err)
	}
	return &segment{header: header{Cluster: a.cluster, Number: s.Segment - 1, After: meta.Position, AfterIndex: s.Index, Index: s.Index, Time: s.Time.UnixNano()}}, nil
}
