package storage

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/rulebook/internal/replica/consensus"
)

// filling is a disk whose free space a test sets.
type filling struct {
	vfs.FS
	free atomic.Uint64
}

func (f *filling) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.free.Load()}, nil
}

func TestASlowCopyIsCutOffAsSoonAsTheLogNeedsTheRoom(t *testing.T) {
	for name, c := range map[string]struct {
		free    uint64
		fillsAt time.Duration // after the third snapshot falls due
		third   error
	}{
		"while a snapshot waits":      {spareRoom, patience / 4, nil},
		"after one was put off":       {spareRoom, 2 * patience, errPutOff},
		"after one was put beside it": {2 * spareRoom, 2 * patience, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fs := &filling{FS: vfs.NewMem()}
				fs.free.Store(c.free)
				s, err := openShelf(folder{fs, testDir}, slog.New(slog.DiscardHandler))
				check(t, err)
				defer s.close()
				write := func() error {
					_, err := s.write(t.Context(), consensus.SnapshotMeta{}, strings.NewReader(strings.Repeat("state", 100)), new(pacer))
					return err
				}
				check(t, write())
				reader, err := s.borrow()
				check(t, err)
				defer reader.Close()
				reader.Read(make([]byte, 1))
				check(t, write())
				third := make(chan error, 1)
				go func() { third <- write() }()
				for range c.fillsAt / time.Second {
					time.Sleep(time.Second)
					_, err = reader.Read(make([]byte, 1))
					check(t, err)
				}
				if s.owes() {
					t.Error("a snapshot is owed while the copy is in its way")
				}

				fs.free.Store(spareRoom - 1)
				time.Sleep(2 * time.Second)
				if _, err = reader.Read(make([]byte, 1)); !errors.Is(err, ErrNoSnapshot) || len(third) == 0 {
					t.Errorf("the copy goes on, or the third snapshot still waits: %v", err)
				}
				if err := <-third; err != c.third || s.owes() != (err != nil) {
					t.Errorf("the third snapshot ended with %v, and another is owed: %v", err, s.owes())
				}
				if check(t, write()); s.owes() {
					t.Error("a snapshot is owed after one was written")
				}
			})
		})
	}
}

func TestTheLogLeavesRoomForTheNextSnapshot(t *testing.T) {
	fs := &filling{FS: vfs.NewMem()}
	d := openTiny(t, fs)
	defer func() { d.Close() }()
	mustLeave := func(want int64) {
		t.Helper()
		if got := d.RoomForLog(); got != want {
			t.Errorf("room for %d bytes, want %d", got, want)
		}
	}
	fs.free.Store(spareRoom)
	first, _ := writeState(t, d, 1, 1000)
	mustLeave(-first.Size * 5 / 4)

	fs.free.Store(spareRoom + 1e6)
	second, _ := writeState(t, d, 2, 2000)
	mustLeave(1e6 + first.Size - second.Size*5/4)

	check(t, d.Close())
	d = openTiny(t, fs)
	mustLeave(1e6 - second.Size*5/4)
}
