package storage

import (
	"bytes"
	"errors"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/internal/node/storage/faultfs"
	"example.com/rulebook/internal/replica/consensus"
)

func TestAFullDiskOpensToBeRead(t *testing.T) {
	fs, dir := faultfs.New(vfs.Default), t.TempDir()
	d, err := open(fs, dir, testID, nil, tinyTable)
	check(t, err)
	m := appendTo(t, d, model{}, 50, 4000)[49]
	s, data := writeState(t, d, 1, 100)
	check(t, d.Close())

	fs.Full(true)
	d, err = open(fs, dir, testID, nil, tinyTable)
	check(t, err)
	mustHold(t, d, m)
	mustBeLatest(t, d, s, data)
	if d.HasRoomAgain() {
		t.Error("a disk that refuses writes has room")
	}
	fs.Full(false)
	err = d.Save([]consensus.Write{{Entries: []*raftpb.Entry{entry(1, 51, 10)}}})
	if !errors.Is(err, consensus.ErrFull) || !d.HasRoomAgain() {
		t.Errorf("a save got %v, or the room went unnoticed", err)
	}
	check(t, d.Close())

	d, err = open(fs, dir, testID, nil, tinyTable)
	check(t, err)
	defer d.Close()
	appendTo(t, d, mustHold(t, d, m), 1, 10)
	if d.Doubt() != nil {
		t.Errorf("the disk is in doubt: %+v", d.Doubt())
	}
}

// After a failed sync the cache shows a save that the disk lacks. The next start may acknowledge it, and so must have written it again.
func TestWhatAFailedSyncLeftInTheCacheIsSavedAgain(t *testing.T) {
	var full atomic.Bool
	memory := vfs.NewCrashableMem()
	fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			return syscall.ENOSPC
		}
		return nil
	}))
	d := openTiny(t, fs)
	m := appendTo(t, d, model{}, 3, 100)[2]
	full.Store(true)
	unsynced := consensus.Write{Entries: []*raftpb.Entry{entry(1, 4, 100)}}
	if err := d.Save([]consensus.Write{unsynced}); !errors.Is(err, consensus.ErrFull) {
		t.Fatalf("the save got %v", err)
	}
	check(t, d.Close())
	full.Store(false)

	d = openTiny(t, fs)
	defer d.Close()
	mustHold(t, d, m.after(unsynced))
	afterPowerCut := openTiny(t, memory.CrashClone(vfs.CrashCloneCfg{}))
	defer afterPowerCut.Close()
	mustHold(t, afterPowerCut, m.after(unsynced))
}

// sized is a volume of 1 GiB, whose free space a test sets.
type sized struct{ filling }

func (s *sized) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: s.free.Load()}, nil
}

func TestASnapshotLeavesTheLastRoomToTheLog(t *testing.T) {
	fs := &sized{filling{FS: vfs.NewMem()}}
	fs.free.Store(25 << 20)
	d := openTiny(t, fs)
	defer d.Close()
	s, data := writeState(t, d, 1, 100)
	fs.free.Store(24 << 20)
	if _, err := d.WriteSnapshot(t.Context(), s.Meta, bytes.NewReader(data)); !errors.Is(err, errNoRoom) {
		t.Errorf("the snapshot ended with %v", err)
	}
	mustBeLatest(t, d, s, data)
}

func TestTheReserveIsKeptForAStartOrASnapshotOnAFullDisk(t *testing.T) {
	fs := &sized{filling{FS: vfs.NewMem()}}
	fs.free.Store(500 << 20)
	d := openTiny(t, fs)
	mustReserve := func(want int64) {
		t.Helper()
		check(t, d.Close())
		d = openTiny(t, fs)
		if got := d.Space().Reserve; got != want {
			t.Errorf("the reserve is %d bytes, want %d", got, want)
		}
	}
	space := d.Space()
	d.KeepReserve(space)
	mustReserve(0)
	space.Log = 100 << 20
	d.KeepReserve(space)
	mustReserve(32 << 20)
	fs.free.Store(0)
	mustReserve(0)

	fs.free.Store(500 << 20)
	d.KeepReserve(space)
	mustReserve(32 << 20)
	fs.free.Store(0)
	d.WriteSnapshot(t.Context(), consensus.SnapshotMeta{}, bytes.NewReader(nil))
	fs.free.Store(500 << 20)
	mustReserve(0)
	check(t, d.Close())
}

func TestACopiedReserveIsMadeAgain(t *testing.T) {
	dir := t.TempDir()
	d, err := open(vfs.Default, dir, testID, nil, tinyTable)
	check(t, err)
	defer d.Close()
	check(t, d.root.write(reserveName, nil))
	space := d.Space()
	if space.Reserve != 0 {
		t.Errorf("an empty file counts as %d bytes", space.Reserve)
	}
	space.Log = space.Slack()
	if d.KeepReserve(space); runtime.GOOS == "linux" && d.Space().Reserve != space.Slack() {
		t.Errorf("the reserve is %d bytes", d.Space().Reserve)
	}
}

type unmeasurable struct {
	sized
	fails atomic.Bool
}

func (u *unmeasurable) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if u.fails.Load() {
		return vfs.DiskUsage{}, syscall.EIO
	}
	return u.sized.GetDiskUsage(path)
}

func TestAVolumeThatCannotBeMeasuredKeepsItsRoom(t *testing.T) {
	fs := &unmeasurable{sized: sized{filling{FS: vfs.NewMem()}}}
	fs.free.Store(100 << 20)
	d := openTiny(t, fs)
	defer d.Close()
	before := d.Space()
	fs.fails.Store(true)
	writeState(t, d, 1, 100_000)
	if after := d.Space(); after.Total != before.Total || after.Room() != before.Room() || after.Snapshot == 0 {
		t.Errorf("the disk was %+v, and is %+v", before, after)
	}
}
