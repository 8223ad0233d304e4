package storage

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/rulebook/internal/replica/consensus"
)

func TestOnlyAStallOrAFullDiskCutsOffTheReaderOfAnOldSnapshot(t *testing.T) {
	for name, c := range map[string]struct {
		free   uint64
		stalls bool
		cutOff bool
	}{
		"it gets on":       {free: 2 * spareRoom},
		"it stalls":        {free: 2 * spareRoom, stalls: true, cutOff: true},
		"the disk is full": {free: spareRoom, cutOff: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fs := vfs.NewMem()
				fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: c.free, TotalBytes: c.free})
				s, err := openShelf(folder{fs, testDir}, slog.New(slog.DiscardHandler))
				check(t, err)
				write := func() {
					_, err := s.write(t.Context(), consensus.SnapshotMeta{}, strings.NewReader("state"), new(pacer))
					check(t, err)
				}
				write()
				reader, err := s.borrow()
				check(t, err)
				began := time.Now()
				for range 10 {
					time.Sleep(patience / 2)
					if !c.stalls {
						reader.Read(make([]byte, 1))
					}
					write()
				}
				if _, err = io.ReadAll(reader); errors.Is(err, ErrNoSnapshot) != c.cutOff {
					t.Errorf("the copy ended with %v", err)
				}
				if waited := time.Since(began) - 5*patience; !c.cutOff && waited > 0 || waited > patience {
					t.Errorf("the later snapshots waited for %v", waited)
				}
				check(t, reader.Close())
				if s.close(); len(files(t, fs, snapshotsDir)) != 1 {
					t.Errorf("these are left: %v", files(t, fs, snapshotsDir))
				}
			})
		})
	}
}

// A copy that is getting on must end, on a disk that has room for only the two snapshots that it is promised.
func TestASlowCopyEndsOnADiskWithoutRoomForAThirdSnapshot(t *testing.T) {
	if third, copied := copySlowly(t, spareRoom); copied != io.EOF || third != errPutOff {
		t.Errorf("the copy ended with: %v, and the third snapshot with: %v", copied, third)
	}
}

func TestASlowCopyGivesWayBeforeTheLogFillsTheDisk(t *testing.T) {
	if third, copied := copySlowly(t, spareRoom-1); !errors.Is(copied, ErrNoSnapshot) || third != nil {
		t.Errorf("the copy ended with: %v, and the third snapshot with: %v", copied, third)
	}
}

// copySlowly reads a snapshot for many minutes, while two more fall due. Another must succeed once it has ended.
func copySlowly(t *testing.T, free uint64) (third, copied error) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: free, TotalBytes: 2 * spareRoom})
		s, err := openShelf(folder{fs, testDir}, slog.New(slog.DiscardHandler))
		check(t, err)
		defer s.close()
		write := func() error {
			_, err := s.write(t.Context(), consensus.SnapshotMeta{}, strings.NewReader("state"), new(pacer))
			return err
		}
		check(t, write())
		reader, err := s.borrow()
		check(t, err)
		ended := make(chan error)
		go func() {
			var err error
			for ; err == nil; time.Sleep(patience / 10) {
				_, err = reader.Read(make([]byte, 1))
			}
			reader.Close()
			ended <- err
		}()
		check(t, write())
		third = write()
		copied = <-ended
		check(t, write())
	})
	return third, copied
}

func TestAChunkMayTakeLongerThanAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go func() {
			for err := error(nil); err == nil; time.Sleep(time.Second) {
				_, err = far.Read(make([]byte, 16<<10))
			}
		}()
		_, err := (&patientStream{near, stallLimit}).Write(make([]byte, blockSize))
		check(t, errors.Join(err, near.Close()))
		time.Sleep(stallLimit)
	})
}
