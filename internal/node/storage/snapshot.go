package storage

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"example.com/rulebook/internal/replica/consensus"
)

// Snapshot describes a snapshot's file.
type Snapshot struct {
	Meta consensus.SnapshotMeta `json:"meta"`
	Size int64                  `json:"size"`
	Sum  string                 `json:"sum"` // a checksum of the whole file
}

// WriteSnapshot saves state as the latest snapshot, atomically and at the disk's
// pace, and then removes the one before. It waits for any other write or fetch.
// An error from state is returned as it is, wrapped. A failure harms nothing.
func (d *Disk) WriteSnapshot(ctx context.Context, meta consensus.SnapshotMeta, state io.WriterTo) (Snapshot, error) {
	d.tidyChosen(ctx)
	return d.shelf.write(ctx, meta, state, &d.writePace)
}

// SnapshotOwed reports whether the last snapshot was put off, and there is now room for one.
func (d *Disk) SnapshotOwed() bool { return d.shelf.owes() }

// RoomForLog returns by how many bytes the log could grow when the latest snapshot came, and still leave room for the next.
func (d *Disk) RoomForLog() int64 { return d.shelf.roomForLog.Load() }

// LatestSnapshot returns the snapshot that was written or fetched last. It may
// lie beyond the log, if a crash came before the log was reset to it.
func (d *Disk) LatestSnapshot() (Snapshot, bool) { return d.shelf.newest() }

func (s *shelf) newest() (Snapshot, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.latest == nil {
		return Snapshot{}, false
	}
	return s.latest.Snapshot, true
}

// ReadSnapshot returns the state in the latest snapshot, which must be s. Each
// byte is verified before it is returned; damage is reported as ErrDamaged.
func (d *Disk) ReadSnapshot(s Snapshot) (io.ReadCloser, error) {
	file, err := d.shelf.borrow()
	if err != nil {
		return nil, err
	}
	if file.image.Snapshot != s {
		file.Close()
		return nil, ErrNoSnapshot
	}
	ahead := newAheadReader(file)
	_, state, err := ReadSnapshotFile(ahead)
	if err != nil {
		ahead.Close()
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{state, ahead}, nil
}

// OpenSnapshotFile returns the latest snapshot's file as it is, for a backup.
// ReadSnapshotFile verifies it.
func (d *Disk) OpenSnapshotFile() (Snapshot, io.ReadCloser, error) {
	file, err := d.shelf.borrow()
	if err != nil {
		return Snapshot{}, nil, err
	}
	return file.image.Snapshot, file, nil
}

// DiscardSnapshot sets aside a snapshot that is damaged, or that the cluster has
// disowned. If it is no longer the latest, there is nothing to do.
func (d *Disk) DiscardSnapshot(s Snapshot) error { return d.shelf.discard(s) }

func (s *shelf) write(ctx context.Context, meta consensus.SnapshotMeta, state io.WriterTo, pace *pacer) (Snapshot, error) {
	ctx, leave, err := s.enter(ctx)
	if err != nil {
		return Snapshot{}, err
	}
	defer leave()
	if err := s.makeRoom(ctx, "", true); err != nil {
		return Snapshot{}, err
	}
	file, err := s.dir.create(draftName)
	if err != nil {
		return Snapshot{}, err
	}
	w := newSyncingWriter(s.root, file, 0)
	end, err := encodeSnapshot(ctx, w, meta, state, pace)
	snapshot := Snapshot{meta, end.offset, end.name()}
	if err = cmp.Or(err, w.close(), context.Cause(ctx)); err == nil {
		err = s.publish(draftName, snapshot)
	}
	if err != nil {
		s.shred(s.dir, draftName)
		return Snapshot{}, fmt.Errorf("write a snapshot: %w", err)
	}
	return snapshot, nil
}
