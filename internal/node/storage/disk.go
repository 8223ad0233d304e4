// Package storage owns a replica's disk: its log, and its latest snapshot.
//
//	identity     whose disk this is, and its format level
//	log/         batches and hard state, in Pebble, and the count of synced saves
//	doubt        what the log may have lost, until the replica has caught up
//	snapshots/   the latest snapshot, one on its way in, and those that are still being copied
//	chosen/      a state that an operator has chosen, until a majority holds it
//	reserve      room for a start, which is given up when the volume is full
//	aside/       the last damaged log and snapshot, kept as evidence
//	history-*/   a log and snapshot that the cluster's history contradicted
//
// A disk may lose things, since its peers can restore them, but it must not lie.
// Everything read is checked against a checksum.
//
// A disk is blank if it may have forgotten all its votes and acknowledgements, and
// package consensus then does not count it. The flag is kept inside the log, and a log
// appears only by the rename of a complete one. So wherever a crash fell, a disk that has
// lost its log comes back blank. Only Create and Bootstrap make a log that is not blank.
// A log that has lost only its end keeps the rest, and the disk reports a [Disk.Doubt].
package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/size"
)

const (
	lockName      = "lock"
	identityName  = "identity"
	logName       = "log"
	newLogName    = "log.new"
	snapshotsName = "snapshots"
	chosenName    = "chosen"
	asideName     = "aside"
)

// RecordFolders are the folders of an open disk that hold commands and records.
var RecordFolders = []string{logName, snapshotsName, chosenName}

var (
	// ErrDamaged means that stored bytes are not those that were written.
	ErrDamaged = consensus.ErrDamaged
	// ErrNoSnapshot means that there is no snapshot, or no longer the one named.
	ErrNoSnapshot = errors.New("no such snapshot")
	// ErrClosed means that the disk was closed.
	ErrClosed = errors.New("the disk is closed")
)

// Disk is an open disk. Save belongs to one goroutine; the rest is safe from any.
type Disk struct {
	root          folder
	lock          io.Closer
	label         label
	doubt         *consensus.Doubt
	log           *batchLog
	saved         consensus.Saved
	shelf, chosen *shelf

	waiting *waitingFS
	volume  atomic.Pointer[string] // nil once the log has had a batch

	measured   atomic.Pointer[status.Disk] // when the volume last said how full it is
	unmeasured atomic.Bool

	writePace, transferPace pacer
}

// Create writes one of a cluster's first disks, with state as its snapshot and
// an empty log that follows it. The folder must be empty or absent.
// With a nil state the disk has only its log, and its replica copies the snapshot from another.
func Create(fs vfs.FS, dir string, id Identity, meta consensus.SnapshotMeta, state io.WriterTo) error {
	root := folder{fs, dir}
	lock, err := root.lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	names, err := root.list()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(names, func(name string) bool { return name != lockName && name != "lost+found" }) {
		return fmt.Errorf("%s is not empty, and nothing in it was changed: choose a new folder", dir)
	}
	if err := writeLabel(root, label{id, max(meta.Level, release.LowestRead)}); err != nil {
		return err
	}
	quiet := slog.New(slog.DiscardHandler)
	shelf, err := openShelf(root, quiet)
	if err != nil {
		return err
	}
	defer shelf.close()
	if state != nil {
		if _, err := shelf.write(context.Background(), meta, state, new(pacer)); err != nil {
			return err
		}
	}
	// The log comes last: until it is there, this is a blank disk.
	return createLog(root, quiet, consensus.Saved{
		HardState: consensus.HardState{Term: meta.Term, Commit: meta.Index},
		Base:      meta.Position,
		Last:      meta.Index,
	})
}

// Open opens the disk in dir. If its log is missing or damaged, what is left of
// it is set aside and the disk is durably blank. A blank disk keeps its snapshot.
// If there is no room to open the log, it can only be read, and [Disk.Failure] says so.
func Open(fs vfs.FS, dir string, id Identity, log *slog.Logger) (*Disk, error) {
	return OpenAs(0, fs, dir, id, log)
}

// OpenAs is Open for the voter of some number, or with 0 for any other replica.
func OpenAs(voter int, fs vfs.FS, dir string, id Identity, log *slog.Logger) (*Disk, error) {
	return open(fs, dir, id, log, tableSizeFor(voter))
}

// open lets tests reach every kind of file with little data.
func open(fs vfs.FS, dir string, id Identity, log *slog.Logger, tableSize int) (*Disk, error) {
	if log == nil {
		log = slog.New(slog.DiscardHandler)
	}
	waiting := &waitingFS{FS: fs, log: log}
	root := folder{waiting, dir}
	lock, err := root.lock()
	if err != nil {
		return nil, err
	}
	d := &Disk{root: root, lock: lock, waiting: waiting}
	d.SetPace(PaceFor(size.Cores()))
	if err := d.load(root, id, log, tableSize); err != nil {
		lock.Close()
		if errors.Is(err, syscall.EIO) {
			err = fmt.Errorf("%w. That proves no damage, so nothing was discarded. Start the replica again, and replace the disk if the error lasts", err)
		}
		return nil, fmt.Errorf("open the disk in %s: %w", dir, err)
	}
	return d, nil
}

func (d *Disk) load(root folder, id Identity, log *slog.Logger, tableSize int) (err error) {
	if err := claim(root, id, log); err != nil {
		return err
	}
	if d.label, err = readLabel(root); err != nil {
		return err
	}
	root.remove(probeName)
	root.makeRoom(0) // less may do
	if err := finishAbandoning(root); err != nil {
		return err
	}
	if d.shelf, err = openShelf(root, log); err != nil {
		return err
	}
	if d.chosen, err = openShelfIn(root, chosenName, log); err != nil {
		d.shelf.close()
		return err
	}
	if d.log, err = recoverLog(root, log, tableSize); err != nil {
		d.closeShelves()
		return err
	}
	d.saved = d.log.head.Saved
	if d.doubt, err = readDoubt(root); err != nil {
		d.closeShelves()
		return errors.Join(err, d.log.close())
	}
	if d.doubt != nil {
		log.Warn("this disk may have lost writes, until it has caught up", "why", d.doubt.Cause, "certain", d.doubt.Damaged, "after batch", d.doubt.After)
	}
	return nil
}

// recoverLog opens the log, or else a new blank one.
func recoverLog(root folder, log *slog.Logger, tableSize int) (*batchLog, error) {
	found, err := root.has(logName)
	if err != nil {
		return nil, err
	}
	if found {
		l, err := openLog(root, log, tableSize)
		if IsFull(err) {
			return openFullLog(root, log, tableSize, err)
		}
		if !errors.Is(err, ErrDamaged) {
			return l, err
		}
		log.Error("the log is damaged: setting it aside", "error", err, "kept", root.sub(asideName).file(logName))
		if err := writeLogLost(root, "it was "+err.Error()); err != nil {
			return nil, err
		}
		if err := root.moveTo(logName, root.sub(asideName), logName); err != nil {
			return nil, err
		}
	}
	log.Warn("the disk is blank: this replica will catch up from its peers", "dir", root.path)
	if err := createLog(root, log, consensus.Saved{Blank: true}); err != nil {
		return nil, err
	}
	return openLog(root, log, tableSize)
}

// Saved returns what the disk held when it was opened.
func (d *Disk) Saved() consensus.Saved {
	saved := d.saved
	saved.Terms = slices.Clone(saved.Terms)
	return saved
}

// Save applies the writes in order, atomically, with one sync. Once the disk has
// failed a write or a sync, this and every later Save returns that failure.
func (d *Disk) Save(writes []consensus.Write) error {
	d.noteUse(writes)
	err := d.log.save(writes)
	if err != nil || !slices.ContainsFunc(writes, func(w consensus.Write) bool { return w.Proven }) {
		return err
	}
	d.log.fuse.change(func() error { return settleDoubt(d.root) })
	return d.log.fuse.err()
}

// Entries returns the batches in [lo, hi): as many as fit in maxBytes, and at
// least one. Outside the log it returns raft.ErrCompacted or raft.ErrUnavailable.
func (d *Disk) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	return d.log.entries(lo, hi, maxBytes)
}

// SetAside gives up a log that was found damaged while running. Every later Save
// fails with that damage, and the next Open starts blank.
func (d *Disk) SetAside(damage error) error { return d.log.condemn(damage) }

// Close releases the disk, and ends any snapshot being written or transferred.
func (d *Disk) Close() error {
	d.closeShelves()
	err := d.log.close()
	if errors.Is(err, ErrClosed) {
		return nil
	}
	return errors.Join(err, d.lock.Close())
}

func (d *Disk) closeShelves() {
	d.shelf.close()
	d.chosen.close()
}

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, args...))
}
