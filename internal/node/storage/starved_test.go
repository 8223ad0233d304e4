package storage

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/rulebook/internal/replica/consensus"
)

// starving returns a disk whose attempts to open a file fail whenever short says so.
func starving(t *testing.T, ctx context.Context, short func() bool) *Disk {
	var running atomic.Bool
	d, err := open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpCreate, errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpList:
			if running.Load() && short() {
				return syscall.EMFILE
			}
		}
		return nil
	})), testDir, testID, nil, tinyTable)
	check(t, err)
	d.WaitForFiles(ctx)
	running.Store(true)
	return d
}

func TestADiskOutlastsAShortageOfOpenFiles(t *testing.T) {
	var attempts atomic.Int64
	d := starving(t, t.Context(), func() bool { return attempts.Add(1)%3 != 0 })
	appendTo(t, d, model{}, 100, tinyTable/20) // which fill several of the log's files
	if attempts.Load() == 0 {
		t.Fatal("the log opened no file")
	}
	batches, err := d.Entries(1, 101, 1<<30)
	if err != nil || len(batches) != 100 {
		t.Errorf("it read %d batches, with %v", len(batches), err)
	}
	_, err = d.WriteSnapshot(t.Context(), consensus.SnapshotMeta{}, strings.NewReader("state"))
	check(t, errors.Join(err, d.Close()))
}

func TestAStopEndsTheWaitForAFile(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	d := starving(t, ctx, func() bool { stop(); return true })
	defer d.Close()
	if _, err := d.WriteSnapshot(t.Context(), consensus.SnapshotMeta{}, strings.NewReader("state")); !errors.Is(err, syscall.EMFILE) {
		t.Errorf("got %v", err)
	}
}
