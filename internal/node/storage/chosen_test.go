package storage

import (
	"bytes"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAChosenStateIsNoSnapshotUntilItIsAdopted(t *testing.T) {
	source, fs := openTiny(t, vfs.NewMem()), vfs.NewCrashableMem()
	defer source.Close()
	meta, data := state(9, 1000)
	meta.Order = 7
	check(t, source.WriteChosen(t.Context(), meta, bytes.NewReader(data)))
	d := openTiny(t, fs)
	old, oldData := writeState(t, d, 5, 100)
	fetch := func(order uint64) error {
		near, far := net.Pipe()
		served := make(chan error)
		go func() { served <- source.ServeChosen(far) }()
		defer func() { near.Close(); <-served }()
		return d.FetchChosen(t.Context(), near, order)
	}
	cutPower := func() {
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		check(t, d.Close())
		d = openTiny(t, fs)
	}
	if err := fetch(8); !errors.Is(err, ErrNoSnapshot) || d.Chosen() != (Snapshot{}) {
		t.Fatalf("took the state of another order: %v", err)
	}

	check(t, fetch(7))
	check(t, d.DiscardChosen(t.Context()))
	check(t, fetch(7))
	cutPower()
	if mustBeLatest(t, d, old, oldData); d.Chosen() != source.Chosen() {
		t.Fatalf("holds %+v", d.Chosen())
	}

	check(t, d.AdoptChosen(t.Context()))
	for range 2 {
		if mustBeLatest(t, d, source.Chosen(), data); d.Chosen() != (Snapshot{}) || len(files(t, fs, snapshotsDir)) != 1 {
			t.Fatalf("kept %+v and %v", d.Chosen(), files(t, fs, snapshotsDir))
		}
		cutPower()
	}
	check(t, d.Close())
}

func TestASnapshotClearsAwayACopyOfAChosenStateThatBrokeOff(t *testing.T) {
	fs := vfs.NewMem()
	d := openTiny(t, fs)
	defer d.Close()
	meta, _ := state(9, 1000)
	meta.Order = 7
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		writeMessage(far, offer{Snapshot: &Snapshot{meta, 1000, "0123456789abcdef"}})
	}()
	const chosenDir = testDir + "/" + chosenName
	if err := d.FetchChosen(t.Context(), near, 7); err == nil || len(files(t, fs, chosenDir)) != 1 {
		t.Fatalf("the copy left %v: %v", files(t, fs, chosenDir), err)
	}
	if writeState(t, d, 5, 100); len(files(t, fs, chosenDir)) != 0 {
		t.Fatalf("kept %v", files(t, fs, chosenDir))
	}
}

// Its holder attests again once it is gone, so it must not come back at the next start.
func TestAChosenStateThatCannotBeRemovedIsStillHeld(t *testing.T) {
	fs := vfs.NewMem()
	var readOnly atomic.Bool
	d := openTiny(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && strings.Contains(op.Path, chosenName) && readOnly.Load() {
			return errorfs.ErrInjected
		}
		return nil
	})))
	defer d.Close()
	meta, data := state(9, 1000)
	meta.Order = 7
	check(t, d.WriteChosen(t.Context(), meta, bytes.NewReader(data)))
	readOnly.Store(true)
	if err := d.DiscardChosen(t.Context()); err == nil || d.Chosen() == (Snapshot{}) {
		t.Fatalf("holds %+v, although its file is there: %v", d.Chosen(), err)
	}
	readOnly.Store(false)
	check(t, d.DiscardChosen(t.Context()))
	if left := files(t, fs, testDir+"/"+chosenName); len(left) != 0 || d.Chosen() != (Snapshot{}) {
		t.Fatalf("kept %+v and %v", d.Chosen(), left)
	}
}
