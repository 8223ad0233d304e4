package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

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
	_, state, err := ReadSnapshotFile(file)
	if err != nil {
		file.Close()
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{state, file}, nil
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
	w := newSyncingWriter(file, 0)
	end, err := encodeSnapshot(w, meta, state, func(n int) error { return pace.wait(ctx, n) })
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

// syncingWriter syncs after every write, so that a sync of the log never finds
// more than one chunk ahead of it. It works one write behind its caller, who
// prepares the next meanwhile.
type syncingWriter struct {
	file   vfs.File
	offset int64
	buffer []byte
	result chan error // of the last write; empty while that is under way
}

func newSyncingWriter(file vfs.File, offset int64) *syncingWriter {
	w := &syncingWriter{file: file, offset: offset, result: make(chan error, 1)}
	w.result <- nil
	return w
}

func (w *syncingWriter) Write(p []byte) (int, error) {
	if err := <-w.result; err != nil {
		w.result <- err
		return 0, err
	}
	w.buffer = append(w.buffer[:0], p...)
	go func() {
		n, err := w.file.WriteAt(w.buffer, w.offset)
		w.offset += int64(n)
		if err == nil {
			err = w.file.SyncData()
			dropCache(w.file)
		}
		w.result <- err
	}()
	return len(p), nil
}

func (w *syncingWriter) close() error {
	return errors.Join(<-w.result, w.file.Sync(), w.file.Close())
}
