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

// isFull reports whether an error says only that the disk had no room.
func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func asFull(err error) error {
	if errors.Is(err, consensus.ErrFull) {
		return err
	}
	return fmt.Errorf("%w: %w", consensus.ErrFull, err)
}

// volume returns the size and the free space of the folder's volume, or zeros if that does not say.
func (f folder) volume() status.Disk {
	usage, _ := f.fs.GetDiskUsage(f.path)
	return status.Disk{Total: int64(usage.TotalBytes), Free: int64(usage.AvailBytes)}
}

// takes reports whether so many more bytes would still leave the volume's floor free.
func (f folder) takes(bytes int64) bool {
	v := f.volume()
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
func (d *Disk) Space() status.Disk {
	latest, _ := d.LatestSnapshot()
	log, passing := d.log.dir.bytes(), d.shelf.dir.bytes()-latest.Size
	space := d.root.volume()
	space.Snapshot, space.Log = latest.Size, log
	space.Free += max(passing, 0)
	if found, _ := d.root.has(reserveName); found {
		space.Reserve = space.Slack()
	}
	return space
}

// KeepReserve sets the reserve aside, if there is room to spare. It waits until the log is
// that large itself: a replica with less has nothing to shed, and would only fill the disk again.
func (d *Disk) KeepReserve(space status.Disk) {
	if space.Total == 0 || space.Reserve > 0 || space.Log < space.Slack() || !d.root.takes(space.Slack()) {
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
	_, err = file.Write(make([]byte, max(d.root.volume().Floor()/2, bulkUnit)))
	return errors.Join(err, file.Sync(), file.Close()) == nil
}
