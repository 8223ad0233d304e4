package storage

import (
	"context"
	"encoding/binary"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

const (
	markName = "mark"
	markSize = sumSize + 16
	// markEvery is how far the mark on the disk may trail the log.
	markEvery = 100 * time.Millisecond
)

// mark counts the saves that are known to have been synced. It is overwritten in
// place after each save's sync, before the save is acknowledged, and is itself
// synced in the background. So it is exact for as long as the machine stays up,
// and after a power cut it is a recent lower bound.
type mark struct {
	saves uint64
	boot  uint64 // of the machine that wrote it, or 0
}

// machineBoot identifies this start of the operating system. It returns 0 if that
// is unknown, or if fs may lose unsynced writes while the machine stays up.
func machineBoot(fs vfs.FS) uint64 {
	if waiting, ok := fs.(*waitingFS); ok {
		fs = waiting.FS
	}
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || fs != vfs.Default {
		return 0
	}
	return xxh3.Hash(id)
}

// exact reports whether the machine has stayed up since the mark was written.
func (m mark) exact(fs vfs.FS) bool { return m.boot != 0 && m.boot == machineBoot(fs) }

func (m mark) encode() []byte {
	data := make([]byte, sumSize, markSize)
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, m.saves), m.boot)
	seal([]byte(markName), data)
	return data
}

func parseMark(data []byte) (m mark, ok bool) {
	body, ok := unseal([]byte(markName), data)
	if !ok || len(data) != markSize {
		return mark{}, false
	}
	return mark{saves: binary.BigEndian.Uint64(body), boot: binary.BigEndian.Uint64(body[8:])}, true
}

// markFile keeps the mark of an open log. It reports any failure through the fuse.
type markFile struct {
	file     vfs.File
	boot     uint64
	unsynced atomic.Bool
}

// openMark replaces the mark with one of this machine's boot.
func (l *batchLog) openMark() (*markFile, error) {
	boot := machineBoot(l.dir.fs)
	if err := l.dir.write(markName, mark{l.head.saves, boot}.encode()); err != nil {
		return nil, err
	}
	file, err := l.fuse.OpenReadWrite(l.dir.file(markName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &markFile{file: file, boot: boot}, nil
}

func (m *markFile) set(saves uint64) {
	m.file.WriteAt(mark{saves, m.boot}.encode(), 0)
	m.unsynced.Store(true)
}

func (m *markFile) close() {
	if m != nil {
		m.file.Close()
	}
}

// keepSyncing runs until ctx ends.
func (m *markFile) keepSyncing(ctx context.Context) {
	for tick := time.Tick(markEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
			if m.unsynced.Swap(false) {
				m.file.SyncData()
			}
		}
	}
}
