package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/replica/consensus"
)

// Opening a log rewrites its end, so a start needs room. The reserve is a file that holds that room, and no data.
const reserveName, probeName = "reserve", "probe"

// errNoRoom ends a snapshot before it makes a write to the log fail.
var errNoRoom = fmt.Errorf("the rest of the disk is left to the log: %w", syscall.ENOSPC)

// IsFull reports whether an error says only that the disk had no room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func asFull(err error) error {
	if errors.Is(err, consensus.ErrFull) {
		return err
	}
	return fmt.Errorf("%w: %w", consensus.ErrFull, err)
}

// volume returns the size and the free space of the folder's volume, or zeros if that does not say.
func (f folder) volume() (status.Disk, error) {
	usage, err := f.fs.GetDiskUsage(f.path)
	return status.Disk{Total: int64(usage.TotalBytes), Free: int64(usage.AvailBytes)}, err
}

// takes reports whether so many more bytes would still leave the volume's floor free.
// If that is unknown they are tried, since only a snapshot lets the log shrink.
func (f folder) takes(bytes int64) bool {
	v, _ := f.volume()
	return v.Total == 0 || v.Free-bytes >= v.Floor()
}

// bytes adds up the folder's files. One that has gone takes no room.
func (f folder) bytes() (sum int64) {
	names, _ := f.list()
	for _, name := range names {
		if info, err := f.fs.Stat(f.file(name)); err == nil {
			sum += allocated(info)
		}
	}
	return sum
}

// allocated includes the room that a write-ahead file has claimed beyond its end.
func allocated(info fs.FileInfo) int64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return max(info.Size(), stat.Blocks*512)
	}
	return info.Size()
}

// Space measures the disk. It leaves out the state, which only the replica knows.
// While the volume cannot be measured, the replica is taken to have the room that it last had.
func (d *Disk) Space() status.Disk {
	latest, _ := d.LatestSnapshot()
	log, passing := d.log.dir.bytes(), d.shelf.dir.bytes()-latest.Size
	space, err := d.root.volume()
	if failed := err != nil; d.unmeasured.Swap(failed) != failed && failed {
		d.waiting.log.Warn("cannot measure the volume, so other files may fill it unnoticed", "error", err)
	}
	last := d.measured.Load()
	stale := space.Total == 0 && last != nil
	if stale {
		space.Total = last.Total
	}
	space.Snapshot, space.Log, space.Reserve = latest.Size, log, d.root.reserved(space.Slack())
	if stale {
		space.Free = max(last.Room()-space.Room(), 0)
	} else if space.Free += max(passing, 0); space.Total > 0 {
		d.measured.Store(new(space))
	}
	return space
}

// reserved returns how much of some bytes the reserve holds. They lie beyond its end, so a copy of the file has none.
func (f folder) reserved(bytes int64) int64 {
	info, err := f.fs.Stat(f.file(reserveName))
	if err != nil {
		return 0
	}
	if _, hasBlocks := info.Sys().(*syscall.Stat_t); hasBlocks {
		return min(allocated(info), bytes)
	}
	return bytes
}

// KeepReserve sets the reserve aside, if there is room to spare. It waits until the log is
// that large itself: a replica with less has nothing to shed, and would only fill the disk again.
func (d *Disk) KeepReserve(space status.Disk) {
	if space.Total == 0 || space.Reserve >= space.Slack() || space.Log < space.Slack() || !d.root.takes(space.Slack()) {
		return
	}
	file, err := d.root.create(reserveName)
	if err == nil && errors.Join(file.Preallocate(0, space.Slack()), file.Close()) != nil {
		d.root.remove(reserveName)
	}
}

// makeRoom is takes, for a disk's root. It gives up the reserve if it must: for a start, or for a snapshot, which lets the log shrink.
func (f folder) makeRoom(bytes int64) bool {
	if f.takes(bytes) {
		return true
	}
	f.remove(reserveName)
	return f.takes(bytes)
}

// Failure returns the error after which nothing more is written to the log, or nil.
func (d *Disk) Failure() error { return d.log.fuse.err() }

// HasRoomAgain reports whether a disk that was full is worth opening again.
// It really writes, since a quota or a thin volume may refuse room that seems to be free.
func (d *Disk) HasRoomAgain() bool {
	if !d.root.makeRoom(0) {
		return false
	}
	file, err := d.root.create(probeName)
	if err != nil {
		return false
	}
	defer d.root.remove(probeName)
	volume, _ := d.root.volume()
	_, err = file.Write(make([]byte, max(volume.Floor()/2, bulkUnit)))
	return errors.Join(err, file.Sync(), file.Close()) == nil
}
